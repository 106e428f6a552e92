package subscriber

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/lag"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/topology"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// snapshotDelay is how long a subscriber with a state looks for a parent that retains its next entry.
	snapshotDelay = time.Second
	// snapshotRetryDelay is the wait after every source has failed once.
	snapshotRetryDelay = 250 * time.Millisecond
)

// snapshotLoad replaces a state that is empty or older than the parents' logs.
//
// The subscriber first restarts its log at the parent's latest entry, and then asks for a snapshot that is at least as
// new. The log thus spools the entries during the transfer, however long that takes and whoever the primary is. The
// source can be any current member, because the installed state is published only once a voter's checksum matches it.
type snapshotLoad struct {
	// servedAt is the latest time at which the subscriber had no reason for a snapshot.
	servedAt time.Duration
	// isActive lasts from the restart of the log until the installation, and isFetching for each transfer.
	isActive, isFetching bool
	minIndex             uint64
	attemptCount         int
	nextAttemptAt        time.Duration
}

func (c *Core) maybeLoadSnapshot() {
	load, status := &c.load, c.parent.Status
	isEmpty := c.log.Last().Index == 0
	switch lacksEntries := isEmpty || status.GetFirstIndex() > c.log.Last().Index+1; {
	case !lacksEntries || !c.isParentServing() || c.parent.IsSilent || status.Confirmed == nil || c.isExcluded():
		load.servedAt = c.now
	case isEmpty || c.now-load.servedAt >= snapshotDelay:
		c.options.Logger.Info("a snapshot is needed", "last_index", c.log.Last().Index, "parent", c.parent.Name)
		load.isActive, load.minIndex, load.servedAt = true, status.Confirmed.Index, c.now
		c.restartLog(logposition.Get(status.Confirmed))
	}
	if !load.isActive || load.isFetching || c.now < load.nextAttemptAt {
		return
	}
	sources := c.listSnapshotSources()
	source := sources[load.attemptCount%len(sources)].Name
	load.isFetching = true
	load.attemptCount++
	request := &peerwire.SnapshotRequest{CellId: c.identity.Genesis.CellId, MinIndex: load.minIndex}
	c.effects.FetchSnapshot(source, request)
}

func (c *Core) listSnapshotSources() []topology.Member {
	if c.IsFrozen() {
		return []topology.Member{{Name: c.parent.Name}}
	}
	return topology.ListSnapshotSources(c.describeSelf(), c.members.all)
}

// FailSnapshot reports that the source of Effects.FetchSnapshot has refused, or that the transfer has failed.
func (c *Core) FailSnapshot() {
	c.load.isFetching = false
	if c.load.attemptCount%len(c.listSnapshotSources()) == 0 {
		c.load.nextAttemptAt = c.now + snapshotRetryDelay
	}
}

// OfferSnapshot offers the state at position that Effects.FetchSnapshot has delivered. If it returns true, the caller
// installs that state after the queued entries and calls ResetState. Otherwise it calls FailSnapshot.
func (c *Core) OfferSnapshot(position state.Position) bool {
	if c.stopReason != nil || position.Index <= c.delivery.lastIndex {
		return false
	}
	c.options.Logger.Info("installing a snapshot", "index", position.Index)
	return true
}

// ResetState reports that a snapshot has replaced the state.
func (c *Core) ResetState(position state.Position) {
	c.load = snapshotLoad{servedAt: c.now}
	c.resetState(position)
	if c.log.FindTerm(position.Index) != position.Term {
		c.restartLog(logposition.Position{Term: position.Term, Index: position.Index})
	}
	c.comparePendingStates()
}

func (c *Core) resetState(position state.Position) {
	c.applied.Reset(position, c.now)
	c.delivery = delivery{lastIndex: position.Index, configuration: position.Metadata}
	c.lag, c.hasCaughtUp = lag.Monitor{}, false
}
