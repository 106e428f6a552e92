package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// minUnreachableTime is how long a voter must have been silent for a cold start to proceed without it.
const minUnreachableTime = 2 * time.Second

const outsideFaultModelPrefix = "ended outside the fault model: "

// faultModelExceeded is the value of the panic that ends a run whose faults exceed what the cell
// promises to survive. The conditions are those of docs/reference/guarantees.md.
type faultModelExceeded struct{}

func (s *simulation) endOutsideFaultModel(cause string) {
	s.tracef("check", "outside the fault model: %s", cause)
	s.countState(outsideFaultModelPrefix + cause)
	panic(faultModelExceeded{})
}

// contacts records when each peer last answered one start of a replica, on that replica's clock.
type contacts struct {
	nonce          uint64
	startedAt, now time.Duration
	answeredAt     map[*host]time.Duration
}

func newContacts(now time.Duration) contacts {
	return contacts{startedAt: now, answeredAt: map[*host]time.Duration{}}
}

func (c *contacts) recordSend(message *peerwire.PeerMessage) {
	if message.Status != nil {
		c.nonce = message.Status.Nonce
	}
}

func (c *contacts) recordReceipt(sender *host, message *peerwire.PeerMessage) {
	if status := message.Status; status != nil && status.EchoNonce == c.nonce && !status.DiskStalled {
		c.answeredAt[sender] = c.now
	}
}

func (c *contacts) isReachable(peer *host) bool {
	return c.now-max(c.answeredAt[peer], c.startedAt) < minUnreachableTime
}

// classifyVote is called when e decides to vote. The vote of a replica that cannot detect its rollback
// exceeds the fault model if another disk is rolled back too, and a majority of the voters has lost data or is
// unreachable from it.
func (s *simulation) classifyVote(e *engine) {
	if !e.disk.isRolledBack || e.core.IsCaughtUp() {
		return
	}
	s.countState("voted in a cold start on a rolled-back disk")
	isFaulty := func(h *host) bool { return h.hasLostData || !e.contacts.isReachable(h) }
	isSecondRollback := func(h *host) bool { return h != e.host && h.disk.isRolledBack && !h.disk.isCopied }
	if !e.disk.isCopied && slices.ContainsFunc(s.hosts, isSecondRollback) && slices.ContainsFunc(s.log.getRecentMemberships(), func(membership *peerwire.Membership) bool {
		return s.isMajority(membership, isFaulty)
	}) {
		s.endOutsideFaultModel("two undetectable rollbacks with an absent voter")
	}
}

// checkCopiedDiskIsCurrent is called before e clears the mark of a copy, which would otherwise turn it
// into an undetectable rollback.
func (s *simulation) checkCopiedDiskIsCurrent(e *engine) {
	if lastIndex := e.disk.log.CloneDurable().LastIndex(); lastIndex < e.disk.committedAtRollback {
		s.failf("copied disk trusted too early", "%s has synced index %d of %d", e.host, lastIndex, e.disk.committedAtRollback)
	}
}

func (s *simulation) isMajority(membership *peerwire.Membership, isCounted func(*host) bool) bool {
	balance := 0
	for _, member := range membership.Members {
		switch {
		case member.VoterId == 0:
		case isCounted(s.findHost(member.Name)):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// canLoseData reports whether a majority of the voters keeps its data if target loses its own.
func (s *simulation) canLoseData(target *host) bool {
	return target.isGateway || s.hasIntactMajority(target, nil)
}

// canRollBack is canLoseData for the membership that image holds too.
func (s *simulation) canRollBack(target *host, image *disk) bool {
	if target.isGateway || !s.canLoseData(target) {
		return target.isGateway
	}
	position, err := state.ReadPosition(image.store)
	s.requireNoError(err)
	stored := &peerwire.Configuration{}
	s.requireNoError(stored.UnmarshalVT(position.Metadata))
	return !s.isMajority(cmp.Or(stored.Membership, s.log.memberships[0]), func(h *host) bool { return h == target || h.hasLostData })
}

// hasIntactMajority reports whether the intact voters outnumber the others, after a data loss on
// damaged and whichever of the removals take effect, including that of removed. Either may be nil.
func (s *simulation) hasIntactMajority(damaged, removed *host) bool {
	balance := 0
	for _, h := range s.hosts {
		switch {
		case h.hasLostData || h == damaged:
			balance--
		case s.log.getSettledVoterID(h) != 0 && h != removed && !slices.Contains(s.removalTargets, h):
			balance++
		}
	}
	return balance > 0
}

// detectRepair ends the data loss of a replica that is a correct, caught-up voter or gateway-only member again.
func (s *simulation) detectRepair(e *engine) {
	s.maybeEndDispute(e)
	if e.host.hasLostData && e.hasDamage() {
		if !s.omitsPeriodicScrubs && s.drawBool(periodicScrubProbability) {
			e.RequestScrub(0)
		}
		return
	}
	if !e.host.hasLostData || !e.core.IsCaughtUp() || e.stagedSnapshot != nil {
		return
	}
	e.disk.isRolledBack = false
	isVoter := s.log.getSettledVoterID(e.host) == e.disk.getRaftID()
	member := consensus.FindMember(s.log.getMembership(), e.host.name)
	isGatewayOnly := member.GetGatewayOnly() && member.LearnerId == e.disk.getRaftID()
	if (isVoter || isGatewayOnly) && !e.divergesNext && e.disk.divergedIndex == 0 && !e.disk.isCopied {
		e.host.hasLostData = false
		if isGatewayOnly {
			s.countState("repaired a gateway-only member")
		}
		s.tracef(e.host.name, "repaired")
		s.reportTransition(e.host, "repaired after a data loss")
	}
}
