package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// From state format 6 on, a gateway-only member is a subscriber. Its element of the membership stays, without a Raft
// ID. That tells a process which was started without --role what to be, and keeps the operator's commands unchanged.
// See journal/decisions/gateway-only-conversion.md.

const (
	memberProbeInterval = 500 * time.Millisecond
	// memberReportLifetime tolerates the loss of two probes or reports.
	memberReportLifetime = 3 * memberProbeInterval
	// maxConversionTime is how long the next conversion waits for the member of the previous one.
	maxConversionTime = 5 * time.Second
)

// subscribingMembers is what the primary knows about the members that are subscribers.
type subscribingMembers struct {
	reportByName map[string]memberReport
	nextProbeAt  time.Duration
	// convertedName is the member of the latest conversion, which the next one awaits until conversionDeadline.
	convertedName      string
	conversionDeadline time.Duration
}

type memberReport struct {
	*peerwire.MemberReport
	expiresAt time.Duration
}

// SetStateFormat reports the format of the applied state.
func (n *Node) SetStateFormat(format uint32) { n.permitsSubscribers = format >= wire.StateFormat6 }

// findMemberReport returns the recent report of the member called name, or nil. It requires a primary.
func (n *Node) findMemberReport(name string) *peerwire.MemberReport {
	if report := n.leadership.subscribers.reportByName[name]; n.now < report.expiresAt {
		return report.MemberReport
	}
	return nil
}

func (n *Node) receiveMemberReport(name string, report *peerwire.MemberReport) {
	if l := n.leadership; l != nil && FindMember(n.configuration.Membership, name).GetIsSubscriber() {
		l.subscribers.reportByName[name] = memberReport{report, n.now + memberReportLifetime}
	}
}

// probeSubscribers also sends the membership to a member that has not reported its version. That can be a learner or
// an empty process which does not know its role, or a subscriber which knows no current voter.
func (n *Node) probeSubscribers() {
	subscribers, membership := &n.leadership.subscribers, n.configuration.Membership
	if n.now < subscribers.nextProbeAt {
		return
	}
	subscribers.nextProbeAt = n.now + memberProbeInterval
	for _, member := range membership.Members {
		receiver := n.directory.GetPeer(member.Name)
		if !member.IsSubscriber || receiver == nil {
			continue
		}
		probe := &peerwire.MemberProbe{PeerAddress: receiver.Address, CommitIndex: n.progress.commitIndex}
		n.send(receiver, &peerwire.PeerMessage{MemberProbe: probe})
		if n.findMemberReport(member.Name).GetMembershipVersion() < membership.Version {
			n.sendStatus(receiver, false)
		}
	}
}

// maybeConvertMember turns one gateway-only learner into a subscriber. A member serves no request while it reopens its
// state, so the members take turns, and each client keeps one of its two connections.
func (n *Node) maybeConvertMember(member *peerwire.Member) {
	subscribers := &n.leadership.subscribers
	if n.now < subscribers.conversionDeadline && !n.findMemberReport(subscribers.convertedName).GetIsReady() {
		return
	}
	n.options.Logger.Info("making a gateway-only member a subscriber", "peer", member.Name)
	subscribers.convertedName, subscribers.conversionDeadline = member.Name, 0
	if n.isReachable(member.LearnerId) {
		subscribers.conversionDeadline = n.now + maxConversionTime
	}
	converted := proto.CloneOf(member)
	converted.LearnerId, converted.IsSubscriber = 0, true
	n.proposeMember(converted, newChange(raftpb.ConfChangeRemoveNode, member.LearnerId))
}

// maybeBecomeSubscriber stops the node if the newest membership says so. The data directory keeps its state and its
// log, so saving the identity is the only step, and a crash before it merely repeats this one.
func (n *Node) maybeBecomeSubscriber() {
	membership := n.directory.Membership()
	if n.stopReason != nil || n.rejoin.IsUninitialized() || !FindMember(membership, n.options.Name).GetIsSubscriber() {
		return
	}
	n.options.Logger.Info("becoming a subscriber", "membership_version", membership.Version)
	n.stopReason = &AdoptionError{&peerwire.Identity{
		Name: n.identity.Name, Genesis: n.identity.Genesis, IsSubscriber: true, Membership: membership,
	}}
}

// ReportSubscription gives an uninitialized replica the evidence of an earlier cell that a subscriber has outlived.
func (n *Node) ReportSubscription(name string, subscription *peerwire.Subscription) {
	if n.rejoin.IsUninitialized() {
		n.founder.RecordSubscription(name, subscription, n.now, n.now+memberReportLifetime)
	}
}
