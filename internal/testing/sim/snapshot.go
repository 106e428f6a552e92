package sim

import (
	"time"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	maxSnapshotTransferTime = 400 * time.Millisecond
	snapshotOfferInterval   = 10 * time.Millisecond
	snapshotRetryDelay      = 250 * time.Millisecond
	maxHeartbeatDelay       = 500 * time.Millisecond
	// snapshotTimeout ends a transfer whose other side has stopped.
	snapshotTimeout = 2 * time.Second
	// snapshotStallTimeout ends the wait of a delivered snapshot, as in the server.
	snapshotStallTimeout = 2 * time.Minute
)

// snapshotTransfer is one snapshot stream. Each side ends its part at most once.
type snapshotTransfer struct {
	simulation                       *simulation
	sender, receiver                 *engine
	header                           *peerwire.PeerMessage
	hasSenderEnded, hasReceiverEnded bool
	// offeredAt is the time of the latest offer to the receiver's core, or 0 before the delivery.
	offeredAt time.Duration
}

func (e *engine) SendSnapshot(peer string, header *peerwire.PeerMessage) {
	s, destination := e.simulation, e.simulation.findHost(peer)
	t := &snapshotTransfer{simulation: s, sender: e, header: header}
	s.schedule(&e.tasks, s.minSnapshotTransferTime+snapshotTimeout, t.checkKeepalives)
	s.schedule(&e.tasks, s.network.drawDelay(), func() {
		if t.receiver = destination.getEngine(); t.receiver == nil || !t.isConnected() {
			t.finish(false)
			return
		}
		t.receiver.postToCore(t.acceptHeader)
	})
}

// checkKeepalives ends the sender's part, unless a running receiver waits with the delivered snapshot.
func (t *snapshotTransfer) checkKeepalives() {
	if s := t.simulation; t.offeredAt != 0 && s.now-t.offeredAt < snapshotTimeout && t.isConnected() {
		s.schedule(&t.sender.tasks, snapshotTimeout, t.checkKeepalives)
	} else {
		t.finish(false)
	}
}

func (t *snapshotTransfer) isConnected() bool {
	n, from, to := &t.simulation.network, t.sender.host, t.receiver.host
	return n.findRule(from, to, t.header) == nil && n.findRule(to, from, t.header) == nil && !t.simulation.drawBool(n.noise.loss)
}

func (t *snapshotTransfer) acceptHeader(core *replica.Core) {
	s := t.simulation
	if t.receiver.isReceivingSnapshot || !core.BeginSnapshot(t.header) {
		t.finish(false)
		return
	}
	t.receiver.isReceivingSnapshot = true
	s.schedule(&t.receiver.tasks, s.minSnapshotTransferTime+snapshotTimeout, func() {
		if t.offeredAt == 0 {
			t.abortReceiver()
		}
	})
	s.schedule(&t.receiver.tasks, snapshotStallTimeout, t.abortReceiver)
	s.schedule(&t.sender.tasks, s.network.drawDelay(), func() { t.sendState(t.sender.machine.Position().Index) })
}

func (t *snapshotTransfer) sendState(appliedIndex uint64) {
	s, e := t.simulation, t.sender
	if e.core.DefersSending(appliedIndex) {
		s.schedule(&e.tasks, snapshotOfferInterval, func() { t.sendState(appliedIndex) })
		return
	}
	flushed, err := state.ReadPosition(e.disk.store.CloneDurable())
	s.requireNoError(err)
	snapshot, err := e.disk.takeSnapshot(!e.core.SendsFlushedState(appliedIndex, flushed))
	s.requireNoError(err)
	t.scheduleOffer(s.minSnapshotTransferTime+s.drawSkewedDuration(maxSnapshotTransferTime, 8), snapshot)
}

func (t *snapshotTransfer) scheduleOffer(delay time.Duration, snapshot *disk) {
	t.simulation.schedule(&t.receiver.tasks, delay, func() {
		t.receiver.postToCore(func(core *replica.Core) { t.offerSnapshot(core, snapshot) })
	})
}

func (t *snapshotTransfer) offerSnapshot(core *replica.Core, snapshot *disk) {
	position, err := state.ReadPosition(snapshot.store)
	t.simulation.requireNoError(err)
	if t.offeredAt == 0 && verifyRecords(snapshot.store) != nil {
		t.simulation.countState(stateDamagedSnapshot)
		t.sender.RequestScrub(0)
		t.abortReceiver()
	}
	t.offeredAt = t.simulation.now
	decision := replica.SnapshotRefused
	if !t.hasReceiverEnded {
		decision = core.OfferSnapshot(position)
	}
	if decision == replica.SnapshotDeferred {
		t.scheduleOffer(snapshotOfferInterval, snapshot)
		return
	}
	if decision == replica.SnapshotRefused {
		t.simulation.countState("discarded a received snapshot")
		t.abortReceiver()
		return
	}
	if core.Term() != t.header.Raft.Term {
		t.simulation.countState("accepted a snapshot of an earlier term")
	}
	t.classifySnapshot(position)
	t.hasReceiverEnded, t.receiver.stagedSnapshot = true, snapshot
	t.finish(t.isConnected())
}

// classifySnapshot is called when the receiver accepts the state at position. A diverged one exceeds the fault model if
// its sender has heard from no correct voter with those entries: nothing then distinguishes it from a correct one.
func (t *snapshotTransfer) classifySnapshot(position state.Position) {
	s := t.simulation
	if position.Checksum == s.log.getEntry(position.Index).checksum {
		return
	}
	if sender := t.sender.host.getEngine(); sender != nil && sender.witnessedAt != 0 && s.now-sender.witnessedAt > maxHeartbeatDelay {
		s.failf("diverged snapshot installed", "%s accepts the state of %s, which a correct voter disputes", t.receiver.host, t.sender.host)
	}
	s.endOutsideFaultModel("the only running copy of the state has diverged")
}

// recordWitness is called with each message that the core of e receives.
func (e *engine) recordWitness(sender *host, message *peerwire.PeerMessage) {
	if e.witnessedAt == 0 && e.disk.divergedIndex != 0 && message.ChecksumReport.GetLastIndex() >= e.disk.divergedIndex &&
		!sender.hasLostData && e.core.IsVoter(sender.disk.getRaftID()) {
		e.witnessedAt = e.simulation.now
	}
}

func (t *snapshotTransfer) abortReceiver() {
	if !t.hasReceiverEnded {
		t.hasReceiverEnded, t.receiver.isReceivingSnapshot = true, false
		t.finish(false)
	}
}

func (t *snapshotTransfer) finish(succeeded bool) {
	if t.hasSenderEnded {
		return
	}
	t.hasSenderEnded = true
	delay := t.simulation.network.drawDelay()
	if !succeeded {
		delay += snapshotRetryDelay
	}
	t.simulation.schedule(&t.sender.tasks, delay, func() {
		t.sender.postToCore(func(core *replica.Core) { core.FinishSnapshot(t.header, succeeded) })
	})
}

func (e *engine) installSnapshot() error {
	e.applyQueued()
	return e.disk.write(func() (err error) {
		e.simulation.requireNoError(e.disk.installSnapshot(e.stagedSnapshot))
		if e.disk.directory != nil {
			e.simulation.countState(stateSnapshotExtracted)
		}
		e.stagedSnapshot, e.isReceivingSnapshot = nil, false
		if e.machine, err = state.Open(e.disk.Store()); err != nil {
			return err
		}
		position := e.machine.Position()
		e.simulation.log.checkState(e, position)
		e.process.prepareMachine(e.machine)
		e.process.post(node.Installed{Replica: e.replica, Machine: e.machine})
		if e.disk.writesUntilFailure == 1 {
			e.simulation.countState("failed between snapshot installation and log reset")
		}
		return nil
	})
}
