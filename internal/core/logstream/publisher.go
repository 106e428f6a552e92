package logstream

import (
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// SubscriptionInterval is the longest time between two subscriptions of one child.
	SubscriptionInterval = 100 * time.Millisecond
	// childTimeout is the silence after which a parent forgets a child.
	childTimeout  = 10 * SubscriptionInterval
	maxChildCount = 256

	// windowBytes bounds the unacknowledged entries of one child, so a slow child costs its parent no more memory.
	windowBytes  = 4 << 20
	maxPageBytes = 1 << 20
	// AcknowledgementBytes is the size of newly stored entries that a child acknowledges at once.
	AcknowledgementBytes = windowBytes / 8
)

// GetHeartbeatInterval returns the longest time between two statuses of a parent.
func GetHeartbeatInterval(settings timing.Settings) time.Duration {
	return 2 * settings.HeartbeatInterval
}

// Route is what a parent tells its children about its own way to the primary.
type Route struct {
	AcceptsChildren, IsSubscriber, IsFrozen bool
	// Primary is empty while there is no route.
	Primary     string
	Term, Epoch uint64
	// SealedRevision is peerwire.ParentStatus.SealedRevision.
	SealedRevision uint64
}

// Announcements are the values from the primary's heartbeats. They may reach a child one heartbeat late.
type Announcements struct {
	LeaseClock  time.Duration
	StateFormat uint32
	CreditBytes int
}

// Publisher serves the children of one start of a member. Every child gets the parent's status. Those that have chosen
// this parent also get its entries, and share their payloads.
type Publisher struct {
	log *Log
	// genesis is nil while the member belongs to no cell.
	genesis           *peerwire.Genesis
	send              func(peer string, message *peerwire.PeerMessage)
	heartbeatInterval time.Duration

	now, nextHeartbeatAt time.Duration
	route                Route
	statusSequence       uint64
	// children has an element for each start of a subscriber, so two processes with one name do not disturb each other.
	children []*child
}

type child struct {
	name         string
	subscription *peerwire.Subscription
	isOfCell     bool
	heardAt      time.Duration
	// isStatusDue lasts from a subscription until the next status.
	isStatusDue bool
	// confirmedIndex is that of the latest status.
	confirmedIndex uint64

	// sent is the last entry that was sent, at sentAt. Its term is 0 until the first page.
	sent          *peerwire.LogPosition
	sentAt        time.Duration
	inFlight      []sentPage
	inFlightBytes int
}

type sentPage struct {
	lastIndex uint64
	sizeBytes int
}

// NewPublisher returns the publisher of log. send transmits a message at most once, and does not modify it.
func NewPublisher(
	log *Log, genesis *peerwire.Genesis, heartbeatInterval time.Duration, send func(string, *peerwire.PeerMessage),
) *Publisher {
	return &Publisher{log: log, genesis: genesis, heartbeatInterval: heartbeatInterval, send: send}
}

// Advance sets the time.
func (p *Publisher) Advance(now time.Duration) { p.now = now }

// Subscribe takes a subscription from the member called name, which belongs to cellID.
func (p *Publisher) Subscribe(name string, cellID uint64, subscription *peerwire.Subscription) {
	index := slices.IndexFunc(p.children, func(c *child) bool {
		return c.name == name && c.subscription.Nonce == subscription.Nonce
	})
	if index < 0 {
		if p.genesis == nil || len(p.children) == maxChildCount {
			return
		}
		index, p.children = len(p.children), append(p.children, &child{name: name})
	}
	c := p.children[index]
	if subscription.Sequence <= c.subscription.GetSequence() {
		return
	}
	if subscription.StreamId != c.subscription.GetStreamId() {
		c.sent, c.inFlight, c.inFlightBytes = &peerwire.LogPosition{Index: subscription.ReceivedIndex}, nil, 0
	}
	if subscription.ReceivedIndex > c.sent.GetIndex() { // A page of an earlier stream has arrived after all.
		c.sent = &peerwire.LogPosition{Index: subscription.ReceivedIndex}
	}
	c.subscription, c.isOfCell, c.heardAt, c.isStatusDue = subscription, cellID == p.genesis.CellId, p.now, true
	for ; len(c.inFlight) > 0 && c.inFlight[0].lastIndex <= subscription.StoredIndex; c.inFlight = c.inFlight[1:] {
		c.inFlightBytes -= c.inFlight[0].sizeBytes
	}
}

// RemoveChild reports that the process of the member called name has ended.
func (p *Publisher) RemoveChild(name string) {
	p.children = slices.DeleteFunc(p.children, func(c *child) bool { return c.name == name })
}

func (c *child) isStreaming() bool { return c.isOfCell && c.subscription.StreamId != 0 }

// HasChildren reports whether Flush has any work.
func (p *Publisher) HasChildren() bool { return len(p.children) > 0 }

// Load describes the clients of a part of the tree.
type Load struct {
	// LateConnectionCount is the part of ConnectionCount on gateways that are far behind their parents.
	ConnectionCount, LateConnectionCount uint32
	// BackloggedGatewayCount counts the gateways with a backlog of connections.
	BackloggedGatewayCount uint32
	// ApplyLagSumMs sums, over the connections, by how much the applier of their member is late.
	ApplyLagSumMs uint32
}

const (
	// An applier is late by the wait of its oldest entry, less toleratedApplyLag, which covers one slice of due work.
	toleratedApplyLag = 10 * time.Millisecond
	// maxCountedApplyLag keeps a few members that cannot keep up from stopping the due work of the whole cell.
	maxCountedApplyLag = 40 * time.Millisecond
)

// AddApplyLag counts a member with connectionCount connections, whose oldest unapplied entry has waited for lag.
func (l *Load) AddApplyLag(connectionCount uint32, lag time.Duration) {
	l.ApplyLagSumMs += connectionCount * uint32(min(max(lag-toleratedApplyLag, 0), maxCountedApplyLag).Milliseconds())
}

// GetMeanApplyLag returns by how much the applier of the average connection is late.
func (l *Load) GetMeanApplyLag() time.Duration {
	mean := time.Duration(l.ApplyLagSumMs) * time.Millisecond / time.Duration(max(l.ConnectionCount, 1))
	return min(mean, maxCountedApplyLag)
}

// Add adds the clients of another part of the tree.
func (l *Load) Add(other Load) {
	l.ConnectionCount += other.ConnectionCount
	l.LateConnectionCount += other.LateConnectionCount
	l.BackloggedGatewayCount += other.BackloggedGatewayCount
	l.ApplyLagSumMs += other.ApplyLagSumMs
}

// GetLoad returns the load of the subscribers that have chosen this parent.
func (p *Publisher) GetLoad() (load Load) {
	for _, c := range p.children {
		if s := c.subscription; c.isStreaming() {
			load.Add(Load{s.ConnectionCount, s.LateConnectionCount, s.BackloggedGatewayCount, s.ApplyLagSumMs})
		}
	}
	return load
}

// childSummary lets the contacts of a parent judge whether it has room for another child.
type childSummary struct {
	count          uint32
	transferTimeNs int64
}

func (p *Publisher) summarizeChildren() (summary childSummary) {
	for _, c := range p.children {
		if c.isStreaming() && !c.subscription.IsStandby {
			summary.count++
			summary.transferTimeNs = max(summary.transferTimeNs, c.subscription.TransferTimeNs)
		}
	}
	return summary
}

// Flush sends the new entries and the due statuses.
func (p *Publisher) Flush(route Route, announcements Announcements) {
	p.children = slices.DeleteFunc(p.children, func(c *child) bool { return p.now-c.heardAt > childTimeout })
	isHeartbeatDue := p.now >= p.nextHeartbeatAt || route != p.route
	if isHeartbeatDue {
		p.route, p.nextHeartbeatAt = route, p.now+p.heartbeatInterval
	}
	summary := p.summarizeChildren()
	for _, c := range p.children {
		if isHeartbeatDue || c.isStatusDue || c.isStreaming() && c.confirmedIndex != p.log.confirmed.GetIndex() {
			p.sendStatus(c, announcements, summary)
		}
		if c.isStreaming() {
			p.sendEntries(c)
		}
	}
}

// NextWakeup returns the time at which Flush is due without further input.
func (p *Publisher) NextWakeup() time.Duration {
	if len(p.children) == 0 {
		return math.MaxInt64
	}
	return p.nextHeartbeatAt
}

func (p *Publisher) sendEntries(c *child) {
	for c.inFlightBytes < windowBytes {
		if c.sent.Term == 0 {
			c.sent = &peerwire.LogPosition{Index: c.sent.Index, Term: p.log.FindTerm(c.sent.Index)}
		}
		if c.sent.Term == 0 {
			break // The child is ahead of this member, or needs a snapshot.
		}
		entries := p.log.Read(c.sent.Index+1, maxPageBytes)
		if len(entries) == 0 {
			break
		}
		p.sendPage(c, entries)
	}
	if len(c.inFlight) > 0 && p.now-c.sentAt > 2*SubscriptionInterval {
		p.sendPage(c, nil)
	}
}

func (p *Publisher) sendPage(c *child, entries []logwire.CommittedEntry) {
	page := &peerwire.LogPage{StreamId: c.subscription.StreamId, Previous: c.sent}
	for _, entry := range entries {
		page.Entries = append(page.Entries, &peerwire.StreamEntry{Term: entry.Term, Payload: entry.Payload})
	}
	p.send(c.name, &peerwire.PeerMessage{CellId: p.genesis.CellId, IsForChild: true, LogPage: page})
	c.sentAt = p.now
	if len(entries) > 0 {
		last, sizeBytes := entries[len(entries)-1], MeasureEntries(entries...)
		c.sent = &peerwire.LogPosition{Index: last.Index, Term: last.Term}
		c.inFlight, c.inFlightBytes = append(c.inFlight, sentPage{last.Index, sizeBytes}), c.inFlightBytes+sizeBytes
	}
}

func (p *Publisher) sendStatus(c *child, announcements Announcements, summary childSummary) {
	p.statusSequence++
	status := &peerwire.ParentStatus{
		SubscriberNonce:      c.subscription.Nonce,
		SubscriptionSequence: c.subscription.Sequence,
		Sequence:             p.statusSequence,
	}
	if c.isStatusDue {
		status.SubscriptionSentAtNs = c.subscription.SentAtNs
	}
	c.isStatusDue, c.confirmedIndex = false, p.log.confirmed.GetIndex()
	if c.isOfCell {
		status.AcceptsChildren, status.FirstIndex = p.route.AcceptsChildren, p.log.FirstIndex()
		status.Confirmed, status.IsSubscriber = p.log.confirmed, p.route.IsSubscriber
		status.Primary, status.Term, status.RouteEpoch = p.route.Primary, p.route.Term, p.route.Epoch
		status.LeaseClockNs, status.StateFormat = int64(announcements.LeaseClock), announcements.StateFormat
		status.CreditBytes, status.ChildCount = uint32(announcements.CreditBytes), summary.count
		status.ChildTransferTimeNs, status.IsFrozen = summary.transferTimeNs, p.route.IsFrozen
		status.SealedRevision = p.route.SealedRevision
		if c.subscription.ConfigurationChecksum != p.log.configurationChecksum {
			status.Configuration = p.log.configuration
		}
		// An empty subscriber needs the directory with its first status, to ask a gateway for the snapshot.
		known := c.subscription.DirectoryChecksum
		if known != p.log.directory.GetChecksum() && (c.isStreaming() || known == 0) {
			status.Directory = p.log.directory
		}
	} else {
		status.Genesis = p.genesis
	}
	p.send(c.name, &peerwire.PeerMessage{CellId: p.genesis.CellId, IsForChild: true, ParentStatus: status})
}
