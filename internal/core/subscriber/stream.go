package subscriber

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// minReportedLagChange is the change of the mean apply lag that does not wait for the next periodic subscription. The
// primary paces its due work by that lag.
const minReportedLagChange = 5 * time.Millisecond

// stream is the subscriber's side of its subscriptions.
type stream struct {
	nonce, sequence uint64
	// id starts at nonce, so that a page for an earlier start is not taken for a gap in this stream.
	id                 uint64
	nextSubscriptionAt time.Duration
	// contacts are the members that got the latest periodic subscription, and streamingParent was the parent then.
	contacts            []string
	streamingParent     string
	unacknowledgedBytes int
	load                logstream.Load
	// reportedApplyLag is the mean of the load that the parent last got.
	reportedApplyLag time.Duration
	// restartCount numbers the restarts of the log, which make the earlier writes obsolete.
	restartCount uint64
}

// restart asks the parent for the entries after the last received one.
func (s *stream) restart() { s.id, s.nextSubscriptionAt = s.id+1, 0 }

// SetLoad reports the clients of this subscriber's children, and the number of its own connections. The subscriber
// counts as one more, so that it has a weight without clients.
func (c *Core) SetLoad(load logstream.Load, ownConnectionCount uint32) {
	if c.options.IsStandby {
		return
	}
	load.ConnectionCount += ownConnectionCount + 1
	if c.isLate() {
		load.LateConnectionCount += ownConnectionCount + 1
	}
	if (load.LateConnectionCount == 0) != (c.stream.load.LateConnectionCount == 0) {
		c.stream.nextSubscriptionAt = 0
	}
	c.stream.load = load
}

func (c *Core) selectParent() {
	previous := c.parent.Name
	c.parent = c.parents.Select(c.now, c.log.Last().Index+1)
	if c.parent.Name != previous {
		c.options.Logger.Info("the parent has changed",
			"parent", c.parent.Name, "previous", previous, "reason", c.parent.ChangeReason)
		c.stream.restart()
	}
	if c.parent.Name != "" {
		c.followStatus(c.parent.Status)
	}
}

func (c *Core) receiveStatus(peer string, status *peerwire.ParentStatus) {
	isLatest := c.parents.RecordStatus(peer, status, c.now)
	if isLatest && status.Primary != "" {
		c.standby.heardPrimaryAt = c.now
	}
	if peer == c.parent.Name && status.SubscriptionSentAtNs != 0 {
		c.standby.roundTrip = c.now - time.Duration(status.SubscriptionSentAtNs)
	}
	switch {
	case !isLatest || !status.AcceptsChildren:
	case peer == c.parent.Name:
		c.parent.Status = status
		c.followStatus(status)
	case c.parents.HasRouteOfParent(peer) && status.Confirmed.GetIndex() <= c.log.Last().Index:
		c.receiveConfirmedState(status.Confirmed) // The results need not wait for the parent's applier.
	}
}

// followStatus takes a status of the parent, any number of times.
func (c *Core) followStatus(status *peerwire.ParentStatus) {
	if status.Configuration != nil {
		c.receiveConfiguration(status.Configuration, status.Confirmed.GetIndex())
	}
	// A parent without a primary may be a removed voter, whose directory names relays that are no longer candidates.
	if status.Directory != nil && (status.Primary != "" || c.log.Directory() == nil) {
		c.receiveDirectory(status.Directory)
	}
	c.checkHistory(status)
	c.followMembership(status.Confirmed)
	c.receiveConfirmedState(status.Confirmed)
}

func (c *Core) receivePage(page *peerwire.LogPage) {
	previous, last := logposition.Get(page.Previous), c.log.Last()
	if previous.Index > last.Index {
		if page.StreamId == c.stream.id {
			c.stream.restart()
		}
		return
	}
	if previous.Index+uint64(len(page.Entries)) <= last.Index {
		return
	}
	// A page of an earlier stream can overlap the log.
	knownCount := last.Index - previous.Index
	if knownCount > 0 {
		previous = logposition.Position{Term: page.Entries[knownCount-1].Term, Index: last.Index}
	}
	if previous != last {
		c.checkEntry(previous)
		return
	}
	entries := make([]logwire.CommittedEntry, 0, len(page.Entries))
	for offset, entry := range page.Entries[knownCount:] {
		index := last.Index + 1 + uint64(offset)
		entries = append(entries, logwire.CommittedEntry{Index: index, Term: entry.Term, Payload: entry.Payload})
	}
	c.log.Append(entries)
	c.effects.WriteLog(LogWrite{Entries: entries, restartCount: c.stream.restartCount})
}

// restartLog drops the log, and continues it after last.
func (c *Core) restartLog(last logposition.Position) {
	c.stream.restartCount++
	c.spool = spool{}
	c.stream.restart()
	c.log.Restart(last)
	c.effects.WriteLog(LogWrite{RestartAfter: &last, restartCount: c.stream.restartCount})
}

// FinishWrite reports that writes from Effects.WriteLog are complete.
func (c *Core) FinishWrite(writes []LogWrite) {
	for _, write := range writes {
		if write.restartCount == c.stream.restartCount {
			c.log.SetStoredIndex(write.getLastIndex())
			sizeBytes := logstream.MeasureEntries(write.Entries...)
			c.stream.unacknowledgedBytes += sizeBytes
			c.spool.add(write.getLastIndex(), uint64(sizeBytes))
		}
	}
}

// visitContacts passes the members that get a subscription. While the cell seems lost these include its standby
// members, which answer with the successor once they are promoted.
func (c *Core) visitContacts(visit func(name string)) {
	if c.IsFrozen() {
		c.visitPromotedPeers(visit)
		for _, name := range c.standby.voterNames {
			visit(name)
		}
		return
	}
	c.parents.VisitContacts(visit)
	if c.now-c.standby.heardPrimaryAt < successorSearchDelay {
		return
	}
	c.visitStandbys(func(name, _ string) { visit(name) })
}

func (c *Core) sendSubscriptions() {
	s := &c.stream
	isDue := c.now >= s.nextSubscriptionAt
	c.visitContacts(func(name string) { isDue = isDue || !slices.Contains(s.contacts, name) })
	if !isDue {
		hasLagChanged := (s.load.GetMeanApplyLag() - s.reportedApplyLag).Abs() >= minReportedLagChange
		isUrgent := s.unacknowledgedBytes >= logstream.AcknowledgementBytes || hasLagChanged
		if isUrgent && c.parent.Name != "" {
			c.sendSubscription(c.parent.Name)
		}
		return
	}
	s.nextSubscriptionAt, s.contacts = c.now+logstream.SubscriptionInterval, s.contacts[:0]
	c.visitContacts(func(name string) {
		s.contacts = append(s.contacts, name)
		c.sendSubscription(name)
	})
	// A former parent would otherwise stream until its timeout. It is no contact if it has become the primary.
	if s.streamingParent != "" && !slices.Contains(s.contacts, s.streamingParent) {
		c.sendSubscription(s.streamingParent)
	}
	s.streamingParent = c.parent.Name
}

func (c *Core) sendSubscription(name string) {
	s := &c.stream
	s.sequence++
	_, configurationChecksum := c.log.Configuration()
	subscription := &peerwire.Subscription{
		Nonce: s.nonce, Sequence: s.sequence, SentAtNs: int64(c.now), ConfigurationChecksum: configurationChecksum,
		DirectoryChecksum: c.log.Directory().GetChecksum(), IsStandby: c.options.IsStandby,
		Generation: c.identity.Genesis.GetGeneration(), IsMember: c.options.IsMember && !c.isExcluded(),
	}
	if name == c.parent.Name {
		s.unacknowledgedBytes, s.reportedApplyLag = 0, s.load.GetMeanApplyLag()
	}
	if name == c.parent.Name && !c.isExcluded() {
		subscription.StreamId, subscription.ReceivedIndex = s.id, c.log.Last().Index
		c.spool.removeUpTo(c.applied.Position().Index)
		if c.spool.sizeBytes <= c.options.MaxSpoolBytes {
			subscription.StoredIndex = c.log.StoredIndex()
		}
		subscription.TransferTimeNs = int64(c.parents.GetTransferTime(c.now))
		subscription.ConnectionCount = s.load.ConnectionCount
		subscription.LateConnectionCount = s.load.LateConnectionCount
		subscription.BackloggedGatewayCount = s.load.BackloggedGatewayCount
		subscription.ApplyLagSumMs = s.load.ApplyLagSumMs
	}
	c.effects.Send(name, &peerwire.PeerMessage{CellId: c.identity.Genesis.GetCellId(), Subscription: subscription})
}
