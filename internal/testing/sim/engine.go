package sim

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/subscriber"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maintenanceInterval is shorter than the server's, so that short faults need snapshots too.
const maintenanceInterval = 100 * time.Millisecond

// engine is one start of a replica. Its log writer and applier run as separate tasks, as the server's
// goroutines do. It implements node.VoterWorkers.
type engine struct {
	simulation *simulation
	host       *host
	process    *process
	disk       *disk
	tasks      taskGroup

	replica *node.Replica
	// One of core and subscriber is nil.
	core                       *replica.Core
	subscriber                 *subscriber.Core
	nextMaintenance, nextFlush time.Duration

	logInbox           []*raftpb.Message
	subscriberLogInbox []subscriber.LogWrite
	isWriting          bool
	latestIdentity     []byte

	machine    *state.Machine
	applyInbox []*logwire.CommittedBatch
	// divergesNext makes the applier apply the next entry incorrectly.
	divergesNext bool
	// witnessedAt is when a correct voter first reported the checksum of an entry that e applied incorrectly.
	witnessedAt time.Duration
	// For disputeDuration, fewer than two correct voters have applied disputeIndex.
	disputeDuration time.Duration
	disputeIndex    uint64

	latestScrubNumber   uint64
	isReceivingSnapshot bool
	stagedSnapshot      *disk
	contacts            contacts
}

func openEngine(p *process) (*engine, error) {
	s, h := p.simulation, p.host
	e := &engine{simulation: s, host: h, process: p, disk: h.disk, tasks: taskGroup{parent: &p.tasks}, contacts: newContacts(h.readClock())}
	e.nextFlush = s.now + s.drawDuration(0, 2*s.flushInterval)
	options := replica.Options{
		Options: consensus.Options{
			Name: h.name, Zone: h.getZoneName(), PrimaryPriority: h.primaryPriority, Peers: h.peers, Timing: h.timing,
			Random: rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64())), Logger: slog.New(transitionHandler{h}),
			// Each machine has another wall clock, which steps at every boot.
			GetWallTime: func(reading time.Duration) time.Time { return time.Unix(0, int64(reading)) },
		},
		Continuity: &h.continuity, Confirmations: replica.Confirmations{DisputedState: h.confirmsDisputedState},
	}
	h.confirmsDisputedState = false
	if s.usesFiles && h.disk.directory == nil {
		s.openFiles(h.disk)
	}
	h.disk.lastIndexAtStart, h.disk.cachesWholeLog = h.disk.log.LastIndex(), s.cachesWholeLog
	open := func() (node.Attach, error) { return node.OpenVoter(h.disk, options, e, h.readClock) }
	if h.isGateway || replica.ReadIdentity(h.disk).GetMembership() != nil {
		open = func() (node.Attach, error) { return gatewayEngine{e}.open(options.Options) }
	}
	opened, err := open()
	if err != nil {
		return nil, err
	}
	e.replica, e.core, e.machine = opened.Replica, opened.Replica.Core, opened.Machine
	e.subscriber = opened.Replica.Subscriber
	return e, nil
}

// isPrimary accepts a nil e.
func (e *engine) isPrimary() bool { return e != nil && e.core != nil && e.core.IsPrimary() }

func (e *engine) postToCore(run func(*replica.Core)) {
	e.process.post(node.CoreFunc{Replica: e.replica, Run: run})
}

func (e *engine) finishRound(now time.Duration) {
	e.simulation.log.checkPrimary(e)
	if now >= e.nextMaintenance {
		e.nextMaintenance = now + maintenanceInterval
		e.maintainDisk()
		e.core.SetCPUSlowdown(e.host.cpuSlowdown)
		e.core.SetDeliveryRatio(e.host.deliveryRatio)
		connectionCount := e.host.extraConnectionCount + e.simulation.clientWeight*len(e.process.connections)
		e.process.node.SetConnectionCount(e.simulation.random.Uint32N(3) + uint32(connectionCount))
		e.simulation.detectRepair(e)
	}
}

func (e *engine) Stop(cause error) { e.process.stopCause = cause }

// scheduleIO calls run after latency, once neither device nor the engine is paused.
func (e *engine) scheduleIO(device *taskGroup, latency time.Duration, run func()) {
	s := e.simulation
	s.schedule(device, s.drawDuration(0, 2*latency), func() { s.schedule(&e.tasks, s.drawWakeupLatency(), run) })
}

func (e *engine) maintainDisk() {
	s := e.simulation
	limits, isRecoveryDurable := e.core.TruncationLimits(), e.core.IsRecoveryDurable()
	e.scheduleIO(&e.host.logWriter, s.writeLatency, func() {
		e.flushAndTruncate(limits, e.core.KeepsFlushedState())
		if isRecoveryDurable && e.disk.isCopied {
			s.checkCopiedDiskIsCurrent(e)
			e.disk.isCopied, e.disk.isOutdated = false, false
		}
	})
}

func (e *engine) flushAndTruncate(limits consensus.TruncationLimits, keepsFlushedState bool) {
	s := e.simulation
	if s.now >= e.nextFlush {
		e.nextFlush = s.now + s.drawDuration(0, 2*s.flushInterval)
		if !keepsFlushedState || s.logRetentionBytes == 0 { // The server forces a flush beyond the retention.
			s.requireNoError(e.disk.flushState())
		}
	}
	retention := replica.Retention{MinBytes: s.logRetentionBytes, StateBytes: s.stateBytes, MaxBytes: math.MaxUint64}
	s.requireNoError(replica.TruncateLog(e.disk, limits, retention))
}

func (e *engine) SaveIdentity(identity []byte) {
	e.latestIdentity = identity
	e.scheduleIO(&e.host.logWriter, e.simulation.writeLatency+e.host.extraWriteLatency, func() {
		if err := e.disk.SaveIdentity(e.latestIdentity); err != nil {
			e.process.stopEngine(err)
		}
	})
}

func (e *engine) Persist(messages []*raftpb.Message) {
	for _, message := range messages {
		for _, response := range message.Responses {
			if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() {
				e.simulation.classifyVote(e)
			}
		}
	}
	e.logInbox = append(e.logInbox, messages...)
	e.wakeLogWriter()
}

func (e *engine) wakeLogWriter() {
	if e.isWriting || len(e.logInbox) == 0 {
		return
	}
	e.isWriting = true
	// The write takes effect at some time before the writer learns that it has.
	latency := (e.simulation.writeLatency + e.host.extraWriteLatency) / 2
	e.scheduleIO(&e.host.logWriter, latency, func() {
		messages := e.logInbox
		e.logInbox = nil
		if err := replica.Persist(e.core.Log(), messages, e.installSnapshot); err != nil {
			e.process.stopEngine(err)
			return
		}
		e.scheduleIO(&e.host.logWriter, latency, func() {
			e.process.post(node.Persisted{Replica: e.replica, Messages: messages})
			e.isWriting = false
			e.wakeLogWriter()
		})
	})
}

func (e *engine) Apply(batches []*logwire.CommittedBatch) {
	for _, batch := range batches {
		e.simulation.log.checkDelivery(e, batch.Entries)
	}
	e.enqueueBatches(batches)
}

func (e *engine) enqueueBatches(batches []*logwire.CommittedBatch) {
	if e.applyInbox = append(e.applyInbox, batches...); len(e.applyInbox) == len(batches) {
		e.scheduleIO(&e.host.applier, e.simulation.applyLatency, e.applyQueued)
	}
}

func (e *engine) applyQueued() {
	batches, p := e.applyInbox, e.process
	if len(batches) == 0 {
		return
	}
	e.applyInbox = nil
	first := &batches[0].Entries[0]
	if appliedIndex := e.machine.Position().Index; first.Index != appliedIndex+1 {
		e.simulation.failf("entry skipped", "%s applies index %d after %d", e.host, first.Index, appliedIndex)
	}
	if e.divergesNext && first.Payload != nil {
		e.corruptEntry(first)
	}
	output, err := apply.Batches(e.machine, batches, p.gatewayNonce)
	e.simulation.requireNoError(err)
	e.simulation.log.checkState(e, output.Position)
	p.applier.addWork(e.simulation.now, time.Duration(output.Events.GetCount())*e.host.eventApplyTime)
	p.finishAfterWork(&p.applier, e.simulation.countTimedCommands(batches), func() {
		p.post(node.Applied{Replica: e.replica, Batches: batches, Output: output})
	})
}

// corruptEntry adds a few nanoseconds, another number on each voter, to the lease clock. All gateways add the same
// number, as they would if their release had a bug.
func (e *engine) corruptEntry(entry *logwire.CommittedEntry) {
	body := &logwire.Entry{}
	e.simulation.requireNoError(body.UnmarshalVT(entry.Payload))
	body.ClockAdvanceNs += int64(cmp.Or(1+slices.Index(e.simulation.hosts, e.host), 100))
	entry.Payload = wire.AppendMessage(nil, body)
	e.divergesNext, e.disk.divergedIndex = false, entry.Index
	e.simulation.tracef(e.host.name, "diverged at index %d", entry.Index)
}
