package sim

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maintenanceInterval is shorter than the server's, so that short faults need snapshots too.
const maintenanceInterval = 100 * time.Millisecond

// engine is one start of a replica. Its core, log writer and applier run as separate tasks, as the
// server's goroutines do. It implements replica.Effects.
type engine struct {
	simulation *simulation
	host       *host
	process    *process
	disk       *disk
	tasks      taskGroup

	core                    *replica.Core
	coreInbox               []func(*replica.Core)
	isCoreRunnable          bool
	wakeup, nextMaintenance time.Duration

	logInbox  []*raftpb.Message
	isWriting bool

	machine    *state.Machine
	applyInbox []*consensus.ApplyBatch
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
	options := replica.Options{
		Options: consensus.Options{
			Name: h.name, Peers: h.peers, Timing: h.timing,
			Random: rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64())), Logger: slog.New(transitionHandler{h}),
			// Each machine has another wall clock, which steps at every boot.
			GetWallTime: func(reading time.Duration) time.Time { return time.Unix(0, int64(reading)) },
		},
		Continuity: &h.continuity,
	}
	h.disk.lastIndexAtStart, h.disk.cachesWholeLog = h.disk.log.LastIndex(), s.cachesWholeLog
	var err error
	e.core, e.machine, err = replica.Open(h.disk, options, e, h.readClock)
	return e, err
}

func (e *engine) postToCore(event func(*replica.Core)) {
	e.coreInbox = append(e.coreInbox, event)
	e.wakeCore()
}

func (e *engine) wakeCore() {
	if !e.isCoreRunnable {
		e.isCoreRunnable = true
		e.simulation.schedule(&e.tasks, e.simulation.drawWakeupLatency(), e.runCore)
	}
}

func (e *engine) runCore() {
	events, now := e.coreInbox, e.host.readClock()
	e.coreInbox, e.isCoreRunnable = nil, true
	if stall := e.simulation.drawGoroutineStall(); stall > 0 {
		e.simulation.countState("core stalled after reading the clock")
		e.simulation.schedule(&e.tasks, stall, func() { e.stepCore(events, now) })
	} else {
		e.stepCore(events, now)
	}
}

func (e *engine) stepCore(events []func(*replica.Core), now time.Duration) {
	e.core.Advance(now)
	e.core.SetDamage(e.machine.Damage())
	e.contacts.now = now
	for _, event := range events {
		event(e.core)
	}
	e.core.Flush()
	if cause := e.core.StopReason(); cause != nil {
		e.process.stopEngine(cause)
		return
	}
	e.simulation.log.checkPrimary(e)
	if now >= e.nextMaintenance {
		e.nextMaintenance = now + maintenanceInterval
		e.maintainDisk()
		e.core.SetConnectionCount(e.simulation.random.Uint32N(3))
		e.simulation.detectRepair(e)
	}
	if e.isCoreRunnable = false; len(e.coreInbox) > 0 {
		e.wakeCore()
	}
	e.resetTimer(e.core.NextWakeup())
}

func (e *engine) resetTimer(wakeup time.Duration) {
	if wakeup == e.wakeup {
		return
	}
	e.wakeup = wakeup
	e.simulation.schedule(&e.tasks, e.host.clock.getDelayUntil(e.simulation.now, wakeup), func() {
		if e.wakeup != wakeup {
			return
		}
		if e.wakeup = 0; !e.isCoreRunnable {
			e.runCore()
		}
	})
}

// scheduleIO calls run after latency, once neither device nor the engine is paused.
func (e *engine) scheduleIO(device *taskGroup, latency time.Duration, run func()) {
	s := e.simulation
	s.schedule(device, s.drawDuration(0, 2*latency), func() { s.schedule(&e.tasks, s.drawWakeupLatency(), run) })
}

func (e *engine) maintainDisk() {
	s := e.simulation
	limits, isRecoveryDurable := e.core.GetTruncationLimits(), e.core.IsRecoveryDurable()
	e.scheduleIO(&e.host.logWriter, s.writeLatency, func() {
		if s.drawBool(float64(maintenanceInterval) / float64(s.flushInterval)) {
			e.disk.store.Flush()
		}
		retention := replica.Retention{MinBytes: s.logRetentionBytes, StateBytes: s.stateBytes, MaxBytes: math.MaxUint64}
		s.requireNoError(replica.TruncateLog(e.disk, limits, retention))
		if isRecoveryDurable && e.disk.isCopied {
			s.checkCopiedDiskIsCurrent(e)
			e.disk.isCopied, e.disk.isOutdated = false, false
		}
	})
}

func (e *engine) Persist(message *raftpb.Message) {
	for _, response := range message.Responses {
		if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() {
			e.simulation.classifyVote(e)
		}
	}
	e.logInbox = append(e.logInbox, message)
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
			e.postToCore(func(core *replica.Core) { core.FinishPersist(messages) })
			e.isWriting = false
			e.wakeLogWriter()
		})
	})
}

func (e *engine) Apply(batch *consensus.ApplyBatch) {
	e.simulation.log.checkDelivery(e, batch.Entries)
	if e.applyInbox = append(e.applyInbox, batch); len(e.applyInbox) == 1 {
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
	output, err := replica.ApplyBatches(e.machine, batches, p.gatewayNonce)
	e.simulation.requireNoError(err)
	e.simulation.log.checkState(e, output.Position)
	e.postToCore(func(core *replica.Core) { core.FinishApply(batches, output) })
}

// corruptEntry adds a few nanoseconds, another number on each host, to the lease clock.
func (e *engine) corruptEntry(entry *consensus.CommittedEntry) {
	body := &wire.Entry{}
	e.simulation.requireNoError(body.UnmarshalVT(entry.Payload))
	body.ClockAdvanceNs += int64(1 + slices.Index(e.simulation.hosts, e.host))
	entry.Payload = wire.AppendMessage(nil, body)
	e.divergesNext, e.disk.divergedIndex = false, entry.Index
	e.simulation.tracef(e.host.name, "diverged at index %d", entry.Index)
}

func (e *engine) Send(peer string, message *wire.PeerMessage) {
	e.contacts.recordSend(message)
	e.process.sendToPeer(peer, message)
}

func (e *engine) SetPeers(addressByName map[string]string) { e.process.addressByName = addressByName }

func (e *engine) SetView(view router.View) {
	e.process.postToRouter(func() { e.process.router.SetView(view) })
}
