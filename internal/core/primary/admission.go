package primary

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/budget"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// The sum of the gateways' credit is what the log carries in creditTime, and at least creditFactor budgets. Credit
	// also covers the way through the tree and the gateway's own apply, and charges each command an overhead.
	creditTime   = time.Second
	creditFactor = 8
	// The gateways' credit bounds the queues while entries commit. maxQueuedBytes, for each class, is for a sole voter
	// with a stalled disk, which cannot resign.
	maxQueuedBytes = 64 << 20
	// maxRangeCount bounds admission.receivedByLane, to which each start of a gateway adds.
	maxRangeCount = 4096
)

// Each class of batches has a queue.
const (
	classPriority = iota
	classSmall
	classLarge
	classCount
)

// admission holds the encoded command batches that wait for an entry. Nothing can pass an entry in the log, so the
// cell's one budget keeps the log short, and an overload waits here. Batches with priority need no budget.
type admission struct {
	queues [classCount]batchQueue
	budget budget.Budget
	// isTreeLate holds back the large writes, because credit always allows each gateway one.
	isTreeLate bool
	backlogs   applyBacklogs
	// entries are those that no voter has applied, in order. Each has a reservation in budget.
	entries []admittedEntry
	// waitingCountByNonce has the number of queued batches without priority, for each gateway that has any.
	waitingCountByNonce map[uint64]int
	// receivedByLane has the latest contiguous commands of each lane that are queued, or in the log of this term.
	receivedByLane map[laneKey]tokenRange
}

type batchQueue struct {
	batches     []queuedBatch
	queuedBytes int
	// admittedBytes is the part of admission.entries that came from this queue.
	admittedBytes int
}

type queuedBatch struct {
	encoded []byte
	// gatewayNonce is 0 in classPriority.
	gatewayNonce uint64
}

type laneKey struct {
	gatewayNonce uint64
	isLarge      bool
}

type tokenRange struct{ epoch, previousToken, lastToken uint64 }

// selection is the number and the size of the first batches of each class.
type selection [classCount]struct{ count, sizeBytes int }

func (s *selection) sumBytes() int {
	return s[classPriority].sizeBytes + s[classSmall].sizeBytes + s[classLarge].sizeBytes
}

type admittedEntry struct {
	index     uint64
	selection selection
}

func newAdmission(estimate budget.Estimate) admission {
	return admission{
		budget: budget.New(estimate), waitingCountByNonce: map[uint64]int{}, receivedByLane: map[laneKey]tokenRange{},
		backlogs: applyBacklogs{positionByID: map[uint64]applyPosition{}},
	}
}

// enqueue takes a batch with priority if commands is nil.
func (a *admission) enqueue(encoded []byte, commands *peerwire.CommandRange) {
	queue := &a.queues[classSmall]
	switch {
	case commands == nil, defect.IsEnabled(defect.OmitLogBudget):
		queue, commands = &a.queues[classPriority], nil
	case commands.IsLarge:
		queue = &a.queues[classLarge]
	}
	if queue.queuedBytes >= maxQueuedBytes {
		return
	}
	if commands != nil {
		isNew := a.recordRange(commands)
		if !isNew {
			return
		}
		a.waitingCountByNonce[commands.GatewayNonce]++
	}
	queue.batches = append(queue.batches, queuedBatch{encoded, commands.GetGatewayNonce()})
	queue.queuedBytes += len(encoded)
}

// recordRange returns false if all of commands have arrived before. A gateway resends its commands after each change
// of its route, and under overload their first copies usually still wait here.
func (a *admission) recordRange(commands *peerwire.CommandRange) (isNew bool) {
	key := laneKey{commands.GatewayNonce, commands.IsLarge}
	received, isKnown := a.receivedByLane[key]
	if isKnown && received.epoch == commands.Epoch && !defect.IsEnabled(defect.AdmitResentCommands) &&
		received.previousToken <= commands.PreviousToken && commands.PreviousToken <= received.lastToken {
		isNew = commands.LastToken > received.lastToken
		received.lastToken = max(received.lastToken, commands.LastToken)
		a.receivedByLane[key] = received
		return isNew
	}
	if len(a.receivedByLane) == maxRangeCount {
		clear(a.receivedByLane)
	}
	a.receivedByLane[key] = tokenRange{commands.Epoch, commands.PreviousToken, commands.LastToken}
	return true
}

// getShareBytes divides the budget among the gateways whose writes wait for it.
func (a *admission) getShareBytes() int {
	totalBytes := max(creditFactor*a.budget.GetLimitBytes(), a.budget.GetCapacityBytes(creditTime))
	return totalBytes / max(len(a.waitingCountByNonce), 1)
}

func (a *admission) sumQueuedBytes() int {
	return a.queues[classPriority].queuedBytes + a.queues[classSmall].queuedBytes + a.queues[classLarge].queuedBytes
}

// getRoomBytes gives small and large writes a limit each, so that neither starves the other. One large write can
// exceed the budget, and the small ones may then use as much.
func (a *admission) getRoomBytes(now time.Duration, class int) int {
	switch {
	case class == classPriority:
		return maxEntryBytes
	case len(a.queues[class].batches) == 0, a.budget.IsBlocked(now):
		return 0
	case class == classSmall:
		return max(a.budget.GetLimitBytes(), a.queues[classLarge].admittedBytes) - a.queues[class].admittedBytes
	default:
		return a.getLargeLimitBytes() - a.queues[class].admittedBytes
	}
}

// selectBatches returns the batches of the next entry. Large writes get an entry of their own, which follows that of
// the others, so those commit without waiting for its transmission.
func (a *admission) selectBatches(now time.Duration) (selected selection) {
	for class := range classCount {
		if class == classLarge && selected.sumBytes() > 0 {
			break
		}
		roomBytes, taken := min(a.getRoomBytes(now, class), maxEntryBytes-selected.sumBytes()), &selected[class]
		for batches := a.queues[class].batches; taken.count < len(batches) && taken.sizeBytes < roomBytes; {
			taken.count, taken.sizeBytes = taken.count+1, taken.sizeBytes+len(batches[taken.count].encoded)
		}
	}
	return selected
}

// recordProposal removes the selected batches, which are in the entry at index.
func (a *admission) recordProposal(now time.Duration, index uint64, selected selection) {
	for class, taken := range selected {
		queue := &a.queues[class]
		for _, batch := range queue.batches[:taken.count] {
			if a.waitingCountByNonce[batch.gatewayNonce] > 1 {
				a.waitingCountByNonce[batch.gatewayNonce]--
			} else {
				delete(a.waitingCountByNonce, batch.gatewayNonce)
			}
		}
		queue.batches = slices.Delete(queue.batches, 0, taken.count)
		queue.queuedBytes, queue.admittedBytes = queue.queuedBytes-taken.sizeBytes, queue.admittedBytes+taken.sizeBytes
	}
	hasBacklog := len(a.waitingCountByNonce) > 0
	a.budget.Reserve(now, selected[classSmall].sizeBytes+selected[classLarge].sizeBytes, hasBacklog)
	a.entries = append(a.entries, admittedEntry{index, selected})
	if sizeBytes := selected[classLarge].sizeBytes; sizeBytes > 0 {
		a.backlogs.entries = append(a.backlogs.entries, largeEntry{index, sizeBytes, now})
	}
}

// recordProgress returns the budget of the entries up to appliedIndex.
func (a *admission) recordProgress(now time.Duration, appliedIndex uint64) {
	count := 0
	for ; count < len(a.entries) && a.entries[count].index <= appliedIndex; count++ {
		a.budget.CompleteOldest(now)
		for class, taken := range a.entries[count].selection {
			a.queues[class].admittedBytes -= taken.sizeBytes
		}
	}
	a.entries = slices.Delete(a.entries, 0, count)
	a.backlogs.expireEntries(now)
}

// getFastestAppliedIndex does not depend on any one applier, so the budget stalls only if no request can be answered.
func (p *Proposer) getFastestAppliedIndex() uint64 {
	fastestIndex := p.position.Index
	for _, index := range p.term.pacer.appliedIndexByID {
		fastestIndex = max(fastestIndex, index)
	}
	return min(fastestIndex, p.node.CommitIndex())
}
