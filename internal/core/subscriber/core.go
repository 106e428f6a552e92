// Package subscriber is a member that follows the committed log from outside the Raft configuration. It has no vote,
// admission or incarnation, and never syncs an entry, so the primary does no work for it. It takes the entries, the
// confirmed checksums and the route to the primary from a parent that package topology selects.
//
// Core performs no I/O and reads no clock. The functions in disk.go do blocking I/O through interfaces.
package subscriber

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/consensus/logcache"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/core/lag"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/topology"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// Effects receives the I/O that a Core requests. No method may block or call back into the Core.
type Effects interface {
	// Send transmits message at most once.
	Send(peer string, message *peerwire.PeerMessage)
	// SetPeers replaces the addresses of the other members.
	SetPeers(addressByName map[string]string)
	// SetView is for the member's router.
	SetView(view router.View)
	// Publish lets clients see the state up to publication.Position.
	Publish(publication apply.Publication)
	// Apply queues committed entries for apply.Batches. The caller completes them in order, with Core.FinishApply.
	Apply(batch *logwire.CommittedBatch)
	// WriteLog queues a write for the function WriteLog. The caller completes them in order, with Core.FinishWrite.
	WriteLog(write LogWrite)
	// ReadLog reads entries from the disk, and then calls FinishRead of Core.Log.
	ReadLog(request logcache.Request)
	// FetchSnapshot asks the member called source for its state. The caller verifies the records and passes the result
	// to Core.OfferSnapshot, or else calls Core.FailSnapshot.
	FetchSnapshot(source string, request *peerwire.SnapshotRequest)
}

// Options are the operator's settings for one subscriber.
type Options struct {
	Name, Zone string
	// The addresses are those at which other members and clients reach this one.
	PeerAddress, ClientAddress, HTTPAddress string
	// Voters maps names to peer addresses, until a parent has sent the membership.
	Voters map[string]string
	// IsMember says that the process is a gateway-only member. It requires Identity.membership.
	IsMember bool
	// IsFormerMember is stored as Identity.is_former_member.
	IsFormerMember bool
	// IsStandby says that the subscriber serves no client and has no child.
	IsStandby bool
	// IsRestricted says that the process has a gateway certificate. Only then does it use others that have one.
	IsRestricted bool
	Timing       timing.Settings
	// MaxSpoolBytes bounds the stored entries that are not applied, as during the transfer of a snapshot.
	MaxSpoolBytes uint64
	Random        *rand.Rand
	Logger        *slog.Logger
}

// Core is one start of a subscriber. It is not safe for concurrent use. The caller repeats: Advance, any number of
// inputs, Flush. It does so again by NextWakeup at the latest.
type Core struct {
	options    Options
	effects    Effects
	identity   *peerwire.Identity
	now        time.Duration
	stopReason error
	// minGeneration is that of the latest cell that this process has belonged to.
	minGeneration uint64
	foreignCell   foreignCell

	members      members
	own          ownMember
	standby      standby
	registration registration
	parents      topology.Selector
	parent       topology.Parent
	stream       stream
	log          *logstream.Log
	spool        spool
	load         snapshotLoad

	delivery delivery
	applied  apply.Tracker
	// pendingStates are the parent's confirmed states above the applied index, in order.
	pendingStates []*peerwire.ConfirmedState
	lag           lag.Monitor
	// hasCaughtUp says that the state has been current since it was opened or installed.
	hasCaughtUp bool
	view        router.View
}

// Advance sets the time.
func (c *Core) Advance(now time.Duration) { c.now = now }

// Step processes a message from the member called peer.
func (c *Core) Step(peer string, message *peerwire.PeerMessage) {
	switch status := message.ParentStatus; {
	case c.stopReason != nil:
	case status.GetSubscriberNonce() == c.stream.nonce && status.Genesis != nil:
		c.ReceiveGenesis(peer, status.Genesis)
	case message.CellId != c.identity.Genesis.GetCellId():
		if c.options.IsStandby && message.CellId != 0 && message.FromId != 0 {
			c.sendSubscription(peer) // A cell counts this process as a voter. The answer says which.
		}
	case status.GetSubscriberNonce() == c.stream.nonce && c.IsFrozen():
		c.receiveFrozenStatus(peer, status)
	case status.GetSubscriberNonce() == c.stream.nonce:
		c.receiveStatus(peer, status)
	case message.Status.GetMembership() != nil:
		c.receiveReportedMembership(message.Status.Membership)
	case message.MemberProbe != nil:
		c.answerProbe(peer, message.MemberProbe)
	case message.LogPage != nil && (peer == c.parent.Name || c.parents.HasRouteOfParent(peer)):
		// The pages that a former parent has sent bridge the round trip to the new one.
		c.receivePage(message.LogPage)
	}
}

// ReportPeerDown reports that the process of the member called peer has ended.
func (c *Core) ReportPeerDown(peer string) { c.parents.ReportDown(peer, c.now) }

// ReportPartialAppend reports that a page of entries from peer is arriving.
func (c *Core) ReportPartialAppend(peer string) { c.parents.RecordPartialPage(peer, c.now) }

// ReportReconnect reports that messages to or from peer may have been lost.
func (c *Core) ReportReconnect(peer string) {
	if peer == c.parent.Name {
		c.stream.restart()
	}
}

// SetDamage reports the current result of state.Machine.Damage. A subscriber's state is never the last copy.
func (c *Core) SetDamage(cause error) {
	if cause != nil {
		c.stop(fmt.Errorf("%w: the stored state is damaged: %w", consensus.ErrDataLoss, cause))
	}
}

// Flush runs due timers and emits all pending effects.
func (c *Core) Flush() {
	if c.stopReason == nil && c.IsFrozen() {
		c.selectSource()
	} else if c.stopReason == nil {
		c.selectParent()
		c.maybeBecomeVoter()
	}
	if c.stopReason == nil {
		c.maybeLoadSnapshot()
		c.deliverEntries()
		c.sendSubscriptions()
		c.measureLag()
	}
	c.updateView()
	c.maybeRegister()
}

// NextWakeup returns the time at which Flush is due without further input.
func (c *Core) NextWakeup() time.Duration {
	return min(c.stream.nextSubscriptionAt, c.now+c.parents.MaxDelay)
}

// StopReason is not nil once the core has stopped. It wraps consensus.ErrDataLoss, or is a *consensus.AdoptionError.
func (c *Core) StopReason() error { return c.stopReason }

func (c *Core) stop(reason error) {
	if c.stopReason == nil {
		c.stopReason = reason
	}
}

// Genesis returns nil until the subscriber belongs to a cell.
func (c *Core) Genesis() *peerwire.Genesis { return c.identity.Genesis }

// Log returns the entries that the subscriber has received, which it can pass to children.
func (c *Core) Log() *logstream.Log { return c.log }

// FindChecksum returns the state checksum after one of the latest applied entries.
func (c *Core) FindChecksum(index uint64) (checksum uint64, found bool) {
	return c.applied.FindChecksum(index)
}
