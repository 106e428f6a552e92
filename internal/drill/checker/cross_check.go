package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Porcupine's search is exponential in the number of concurrent operations. These limits select the
// paths on which it always finishes quickly.
const (
	minCrossCheckOperations          = 3
	maxCrossCheckOperations          = 1000
	maxCrossCheckConcurrency         = 10
	crossCheckOperationsPerPartition = 4096
	// referencedPredecessorCount is how many operations before the first impossible one a violation cites.
	referencedPredecessorCount = 3
)

// crossChecker gives the calls on small paths to Porcupine, which searches for a valid order using
// only their times and results. It guards against a mistake in the models that trust revisions.
type crossChecker struct {
	*analysis
	calls        []entry
	checkedCount int64
}

func (c *crossChecker) apply(e *entry) {
	isCall := e.kind.IsCall() && !e.flags.Has(history.FlagDiscarded)
	if isCall && c.checkedCount < crossCheckOperationsPerPartition && len(c.calls) <= maxCrossCheckOperations {
		c.calls = append(c.calls, *e)
	}
}

func (c *crossChecker) finishKey() {
	calls := c.calls
	c.calls = c.calls[:0]
	if len(calls) < minCrossCheckOperations || len(calls) > maxCrossCheckOperations {
		return
	}
	promise, specification := Linearizability, c.specifyRegister()
	if calls[0].key.domain == domainLock {
		promise, specification = MutualExclusion, c.specifyMutex(calls)
		calls = selectMutexCalls(calls)
	}
	if exceedsConcurrency(calls) {
		return
	}
	operations := make([]porcupine.Operation, len(calls))
	for index := range calls {
		operations[index] = porcupine.Operation{Input: &calls[index], Call: int64(calls[index].sent), Return: int64(getReturnTime(&calls[index]))}
	}
	c.checkedCount += int64(len(operations))
	if !porcupine.CheckOperations(specification, operations) {
		_, info := porcupine.CheckOperationsVerbose(specification, operations, 0)
		c.reportFailure(promise, calls, info.PartialLinearizations()[0])
	}
}

// reportFailure cites the first call that the longest valid order lacks, and the end of that order.
func (c *crossChecker) reportFailure(promise Promise, calls []entry, partialOrders [][]int) {
	longest := slices.MaxFunc(append(partialOrders, nil), func(a, b []int) int { return cmp.Compare(len(a), len(b)) })
	var impossible occurrence
	for index := range calls {
		if !slices.Contains(longest, index) {
			impossible.keepEarliest(occurrence{getReturnTime(&calls[index]), calls[index].source})
		}
	}
	sources := listSources(impossible.source)
	for _, index := range longest[max(0, len(longest)-referencedPredecessorCount):] {
		sources = append(sources, calls[index].source)
	}
	c.findings.addFinding(finding{
		promise: promise, time: impossible.time, sources: sources, isCrossCheck: true,
		message: fmt.Sprintf("Porcupine found no valid order of the %d operations on one path", len(calls)),
	})
}

// getReturnTime lets a call of unknown outcome take effect after all others, which is the same as never.
func getReturnTime(call *entry) time.Duration {
	if call.isUnknown() {
		return never
	}
	return call.completed
}

// exceedsConcurrency also sorts calls by send time.
func exceedsConcurrency(calls []entry) bool {
	slices.SortStableFunc(calls, func(a, b entry) int { return cmp.Compare(a.sent, b.sent) })
	var returnTimes []time.Duration
	for index := range calls {
		returnTimes = slices.DeleteFunc(returnTimes, func(instant time.Duration) bool { return instant < calls[index].sent })
		if returnTimes = append(returnTimes, getReturnTime(&calls[index])); len(returnTimes) > maxCrossCheckConcurrency {
			return true
		}
	}
	return false
}

// register is the state of a file. tag is its modify revision, used only for equality, or 0 if unknown.
type register struct {
	exists               bool
	checksum, tag, owner uint64
}

func (c *crossChecker) specifyRegister() porcupine.Model {
	specification := porcupine.NondeterministicModel{
		Init: func() []any { return []any{register{}} },
		Step: func(state, input, _ any) (successors []any) {
			current, call := state.(register), input.(*entry)
			if next, isValid := current.applyCall(call); isValid {
				successors = append(successors, next)
			}
			if current.owner != 0 && c.sessions.get(current.owner).mayHaveEnded(getReturnTime(call), math.MaxUint64) {
				if next, isValid := (register{}).applyCall(call); isValid {
					successors = append(successors, next)
				}
			}
			return successors
		},
	}
	return specification.ToModel()
}

func (r register) applyCall(call *entry) (next register, isValid bool) {
	code := call.getCode()
	if call.kind == history.KindGet && code == 0 {
		isValid = r.exists && r.checksum == call.identity && (r.tag == 0 || r.tag == call.position)
		r.tag = call.position
		return r, isValid
	}
	maySucceed := predictResult(call, r.exists, cmp.Or(r.tag, call.argument)) == 0
	switch {
	case code == wire.Code_NOT_FOUND:
		return r, !r.exists
	case code == wire.Code_REVISION_MISMATCH:
		return r, predictResult(call, r.exists, r.tag) == code
	case code == wire.Code_STALE_SEQUENCER || !maySucceed:
		return r, code != 0
	case call.kind == history.KindDelete:
		return register{}, true
	case call.isUnknown():
		return register{exists: true, checksum: call.identity, owner: call.session}, true
	default:
		return register{exists: true, checksum: call.identity, tag: call.revision, owner: call.session}, true
	}
}

// selectMutexCalls reduces the calls on an exclusive lock to grants, releases and uses of sequencers.
// A grant lasts from its session's last acquire to the first reply that shows it.
func selectMutexCalls(calls []entry) (selected []entry) {
	acquireSent := map[uint64]time.Duration{}
	isGranted := map[uint64]bool{}
	for _, call := range calls {
		switch {
		case call.isShared() || call.kind == history.KindAcquire && call.isUnknown():
			return nil
		case call.rank == rankQueued:
			acquireSent[call.session] = call.sent
		case call.isUnknown() || call.identity == 0:
		case call.kind == history.KindRelease && call.code == 0 || call.rank == rankAccepted:
			if !isGranted[call.identity] {
				return nil // the sequencer came from a watch or a discarded reply
			}
			selected = append(selected, call)
		case call.rank <= rankObserved && !isGranted[call.identity]:
			if call.rank == rankObserved {
				call.sent = min(call.sent, acquireSent[call.session])
			}
			call.kind, call.rank = history.KindAcquire, rankMutation
			isGranted[call.identity], selected = true, append(selected, call)
		case call.rank == rankRejected:
			selected = append(selected, call)
		}
	}
	return selected
}

// mutex is the state of an exclusive lock. The zero value is a free lock.
type mutex struct{ session, sequencer uint64 }

func (c *crossChecker) specifyMutex(calls []entry) porcupine.Model {
	mayBeFree := func(state mutex, instant time.Duration) bool {
		return state == mutex{} || c.sessions.get(state.session).mayHaveEnded(instant, math.MaxUint64) ||
			slices.ContainsFunc(calls, func(call entry) bool {
				return call.session == state.session && call.sent <= instant &&
					(call.kind == history.KindCancelAcquire || call.kind == history.KindRelease && call.isUnknown())
			})
	}
	return porcupine.Model{
		Init: func() any { return mutex{} },
		Step: func(state, input, _ any) (bool, any) {
			switch current, call := state.(mutex), input.(*entry); {
			case call.kind == history.KindAcquire:
				return mayBeFree(current, call.completed), mutex{call.session, call.identity}
			case current.sequencer != call.identity:
				return call.rank == rankRejected, current
			case call.rank == rankRejected:
				return mayBeFree(current, call.completed), mutex{}
			case call.kind == history.KindRelease:
				return true, mutex{}
			default:
				return true, current
			}
		},
	}
}
