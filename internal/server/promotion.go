package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/lineage"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/subscriber"
	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// announcementInterval separates the announcements of a promoted cell to one replaced voter.
const announcementInterval = 500 * time.Millisecond

// getPromotion returns wire.ReplicaStatus.Promotion. Only a voter's cell counts.
func getPromotion(identity *peerwire.Identity) *wire.Promotion {
	if identity.GetIsSubscriber() {
		return identity.Promotion
	}
	return cmp.Or(identity.GetPromotion(), identity.GetGenesis().GetPromotion())
}

// findPromotedPeers returns what replaces Peers on a standby member that has become a voter, and otherwise nil.
func (c *Config) findPromotedPeers(identity *peerwire.Identity) map[string]string {
	promotion := getPromotion(identity)
	if c.Role != RoleStandby || promotion == nil || identity.IsSubscriber {
		return nil
	}
	peers := promotion.MapAddresses()
	peers[c.Name] = c.Peers[c.Name]
	return peers
}

func (s *server) promote(request *wire.Promote) *wire.Response {
	current := s.engine.Load()
	if current != nil && current.replica.Subscriber == nil {
		return wire.NewErrorResponse(wire.Code_FAILED_PRECONDITION, "%q is no standby member", s.config.Name)
	}
	// The seal that permits a planned move must survive a power loss, once the member no longer follows the voters.
	if current != nil && request.Step == wire.Promote_FREEZE {
		if err := current.directory.FlushState(); err != nil {
			return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%q cannot flush its state: %v", s.config.Name, err)
		}
	}
	failure, isRunning := callReplica(current, func() *wire.Error { return current.replica.Subscriber.Promote(request) })
	if !isRunning {
		return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "standby member %q is restarting", s.config.Name)
	}
	return &wire.Response{Error: failure}
}

// startAnnouncements makes the primary of a promoted cell tell the replaced voters. That never ends, because such a
// voter can return at any time, also from an old disk.
func (e *engine) startAnnouncements() {
	genesis := replica.ReadIdentity(e.directory).GetGenesis()
	if e.replica.Core == nil {
		return
	}
	isPrimary := func(n *node.Node) bool { return n.Core() == e.replica.Core && n.Core().IsPrimary() }
	for _, voter := range genesis.GetPromotion().GetReplacedVoters() {
		e.workers.Go(func() {
			for e.ctx.Err() == nil {
				if e.server.waitUntil(e.ctx, time.Hour, isPrimary) {
					e.announceSuccessor(voter, genesis)
					_ = clock.Sleep(e.ctx, announcementInterval)
				}
			}
		})
	}
}

// announceSuccessor ignores errors, because the voter is usually gone.
func (e *engine) announceSuccessor(voter *wire.PeerAddress, genesis *peerwire.Genesis) {
	connection, err := e.server.mesh.DialStream(e.ctx, voter.Name, voter.Address)
	if err == nil {
		_ = connection.SetWriteDeadline(time.Now().Add(snapshotIdleTimeout))
		_ = framing.Write(connection, &peerwire.PeerMessage{Successor: genesis})
		_ = connection.Close()
	}
}

// receiveSuccessor takes the announcement of a promoted cell.
func (e *engine) receiveSuccessor(successor *peerwire.Genesis) {
	identity := replica.ReadIdentity(e.directory)
	if core := e.replica.Subscriber; core != nil {
		e.server.inbox.Put(node.ReplicaFunc{Replica: e.replica, Run: func() { core.ReceiveGenesis("a voter", successor) }})
	} else if lineage.IsSuccessor(successor, identity.GetGenesis()) {
		identity.Successor = successor
		e.stop(&consensus.AdoptionError{Identity: identity})
	}
}

// recordReplacement takes the cause of an engine's stop. A gateway-only member continues as a gateway after a
// promotion, because the membership of the successor has only its voters.
func (s *server) recordReplacement(cause error) {
	replacement, ok := errors.AsType[*subscriber.ReplacementError](cause)
	if ok && replacement.Successor.Promotion != nil && !s.config.startsAsSubscriber() {
		s.isFormerMember.Store(true)
	}
}

// leaveReplacedCell runs instead of the engine of a replaced voter, whose data directory is closed. With --role
// standby it sets the data aside, so that the next engine follows the successor. Otherwise it waits until ctx ends.
func (s *server) leaveReplacedCell(
	ctx context.Context, options datadir.Options, successor *peerwire.Genesis, hasLostWrites bool,
) error {
	callNode(s, func(n *node.Node) bool {
		s.directory.current.Store(nil)
		n.Step(node.Replaced{Successor: successor})
		return true
	})
	cause := fmt.Sprintf("the cell was replaced by its promoted standby members, as generation %d", successor.Generation)
	if s.config.Role == RoleStandby {
		class := consensus.ErrLogConflict
		if !hasLostWrites {
			class = consensus.ErrDataLoss // The successor has every write, so the data need not be kept for good.
		}
		return s.setDataAside(options, fmt.Errorf("%w: %s", class, cause))
	}
	s.logger.Error("this voter has stopped for good", "cause", cause)
	s.engineProblem.Store(cause + "; stop this voter, or restart it with --role standby and the new voters in --peers")
	s.isReplaced.Store(true)
	<-ctx.Done()
	return nil
}

// collectStandbyMetrics reports all standby members on the primary, and a standby member's own view on that member.
func collectStandbyMetrics(sink metricSink, status *wire.ReplicaStatus) {
	addLag := func(name string, lagMs uint64) {
		sink.add(prometheus.GaugeValue, "standby_lag_seconds", "Age of the newest state that the standby member has.",
			(time.Duration(lagMs) * time.Millisecond).Seconds(), prometheus.Labels{"member": name})
	}
	if status.Standby != nil {
		addLag(status.Name, status.Standby.LagMs)
	}
	for _, member := range status.Members {
		if member.IsStandby && status.Role == wire.RolePrimary {
			addLag(member.Name, uint64(member.LagMs))
		}
	}
}
