package sim

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/subscriber"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	stateSnapshotFromGateway = "a gateway sent a snapshot"
	stateGatewayRepaired     = "repaired a gateway"
)

// gatewayEngine is the engine of a subscriber. It implements node.SubscriberWorkers.
type gatewayEngine struct{ *engine }

// open takes the options that a voter on the same host would have. The operator lists every host as a voter.
func (e gatewayEngine) open(voter consensus.Options) (node.Attach, error) {
	s := e.simulation
	options := subscriber.Options{
		Name: voter.Name, Zone: e.host.getZoneName(), Voters: s.hosts[len(s.hosts)-1].peers, Timing: voter.Timing,
		PeerAddress: voter.Name + ":7601", ClientAddress: voter.Name,
		MaxSpoolBytes: cmp.Or(s.maxSpoolBytes, math.MaxUint64),
		Random:        voter.Random, Logger: voter.Logger,
	}
	if !e.host.isGateway {
		options.IsMember, options.Voters, options.PeerAddress = true, voter.Peers, voter.Peers[voter.Name]
	}
	return node.OpenSubscriber(e.disk, options, e, e.host.readClock)
}

// postToSubscriber runs run in a later round, unless the engine has stopped by then.
func (e *engine) postToSubscriber(run func()) {
	e.process.post(node.ReplicaFunc{Replica: e.replica, Run: run})
}

func (e gatewayEngine) finishRound(now time.Duration) {
	if now < e.nextMaintenance {
		return
	}
	s, h, limits := e.simulation, e.host, e.subscriber.TruncationLimits()
	e.nextMaintenance = now + maintenanceInterval
	e.scheduleIO(&h.logWriter, s.writeLatency, func() { e.flushAndTruncate(limits, false) })
	e.process.node.SetConnectionCount(uint32(s.clientWeight * len(e.process.connections)))
	switch {
	case !h.hasLostData:
	case e.hasDamage():
		e.RequestScrub(0)
	case h.isReady() && !e.divergesNext && e.disk.divergedIndex == 0 && !h.hasLostHistory && e.stagedSnapshot == nil:
		h.hasLostData = false
		s.countState(stateGatewayRepaired)
	}
}

// Apply checks that a subscriber applies only entries that a voter has committed.
func (e gatewayEngine) Apply(batches []*logwire.CommittedBatch) {
	s := e.simulation
	for _, batch := range batches {
		for _, entry := range batch.Entries {
			if e.host.hasLostHistory {
				continue
			}
			if entry.Index > s.log.getLastIndex() || entry.Term != s.log.getEntry(entry.Index).Term ||
				!bytes.Equal(entry.Payload, s.log.getEntry(entry.Index).Payload) {
				s.failf("uncommitted entry applied", "%s applies entry %d of term %d", e.host, entry.Index, entry.Term)
			}
		}
	}
	e.enqueueBatches(batches)
}

func (e gatewayEngine) WriteLog(writes []subscriber.LogWrite) {
	e.subscriberLogInbox = append(e.subscriberLogInbox, writes...)
	if len(e.subscriberLogInbox) > len(writes) {
		return
	}
	e.scheduleIO(&e.host.logWriter, e.simulation.applyLatency+e.host.extraWriteLatency, func() {
		queued := e.subscriberLogInbox
		e.subscriberLogInbox = nil
		if err := subscriber.WriteLog(e.disk.Log(), queued); err != nil {
			e.process.stopEngine(err)
			return
		}
		e.postToSubscriber(func() { e.subscriber.FinishWrite(queued) })
	})
}

// FetchSnapshot fails after snapshotTimeout if the source is paused or unreachable, and at once if it refuses.
func (e gatewayEngine) FetchSnapshot(name string, request *peerwire.SnapshotRequest) {
	s, source := e.simulation, e.simulation.findHost(name)
	hasEnded := false
	finish := func(delay time.Duration, snapshot *disk) {
		s.schedule(&e.tasks, delay, func() {
			if !hasEnded {
				hasEnded = true
				e.postToSubscriber(func() { e.offerSnapshot(snapshot) })
			}
		})
	}
	finish(s.minSnapshotTransferTime+snapshotTimeout, nil)
	isConnected := func() bool {
		message := &peerwire.PeerMessage{}
		return s.network.findRule(e.host, source, message) == nil && s.network.findRule(source, e.host, message) == nil
	}
	sender := source.getEngine()
	if sender == nil {
		finish(s.network.drawDelay(), nil)
		return
	}
	s.schedule(&sender.tasks, s.network.drawDelay(), func() {
		if !isConnected() || !sender.process.node.CanSendSnapshot(request) {
			finish(s.network.drawDelay(), nil)
			return
		}
		snapshot, err := sender.disk.takeSnapshot(true)
		s.requireNoError(err)
		s.schedule(&sender.tasks, s.minSnapshotTransferTime+s.drawSkewedDuration(maxSnapshotTransferTime, 8), func() {
			if source.isGateway {
				s.countState(stateSnapshotFromGateway)
			}
			finish(0, snapshot)
		})
	})
}

// offerSnapshot takes nil after a failed transfer.
func (e gatewayEngine) offerSnapshot(snapshot *disk) {
	s := e.simulation
	if snapshot == nil || verifyRecords(snapshot.store) != nil {
		e.subscriber.FailSnapshot()
		return
	}
	position, err := state.ReadPosition(snapshot.store)
	s.requireNoError(err)
	if !e.subscriber.OfferSnapshot(position) {
		e.subscriber.FailSnapshot()
		return
	}
	if snapshot.divergedIndex != 0 {
		s.countState("a gateway installed a diverged snapshot")
		e.host.hasLostData = true
	}
	e.stagedSnapshot = snapshot
	e.scheduleIO(&e.host.applier, s.writeLatency, func() {
		if err := e.installSnapshot(); err != nil {
			e.process.stopEngine(err)
		}
	})
}
