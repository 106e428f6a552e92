package primary

import (
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// formatReportLifetime is many heartbeat intervals. A silent member may have been emptied, to return to an earlier
// release.
const formatReportLifetime = time.Second

type formatReport struct {
	format     uint32
	receivedAt time.Duration
}

// formatUpgrade is what a primary knows about the upgrade of the state format.
type formatUpgrade struct {
	// supportedByName holds the latest report of each member in this term.
	supportedByName map[string]formatReport
	proposedFormat  uint32
}

// getUpgradeFormat returns the value of logwire.Entry.StateFormat: the newest format that all members support, or 0 if
// the state has it. Every entry requests the upgrade until the primary has applied one.
func (p *Proposer) getUpgradeFormat() uint32 {
	if p.position.Format == state.FormatVersion {
		return 0
	}
	format := uint32(state.FormatVersion)
	// A voter that is being removed is no member, but the end of the joint configuration may still need it.
	if len(p.node.Membership().GetOutgoingVoterIds()) > 0 {
		format = wire.CommonStateFormat
	}
	for _, member := range p.node.Membership().GetMembers() {
		format = min(format, p.getSupportedFormat(member.Name))
	}
	if p.position.OldestSubscriber != "" {
		format = min(format, p.position.SubscriberFormat)
	}
	if format <= p.position.Format {
		return 0
	}
	return format
}

func (p *Proposer) getSupportedFormat(memberName string) uint32 {
	if memberName == p.options.Name {
		return state.FormatVersion
	}
	if report := p.term.upgrade.supportedByName[memberName]; p.now-report.receivedAt < formatReportLifetime {
		return max(report.format, wire.CommonStateFormat)
	}
	return wire.CommonStateFormat
}

// AddUpgradeCondition adds a warning, so that a rolling upgrade can wait for a healthy cell after each member. It also
// names the members that cannot read the state, because they have returned to the previous release after the upgrade.
func (p *Proposer) AddUpgradeCondition(status *wire.ReplicaStatus) {
	if p.term == nil {
		return
	}
	if p.position.Format == state.FormatVersion {
		p.addOutdatedMemberCondition(status)
		return
	}
	var names []string
	for _, member := range p.node.Membership().GetMembers() {
		if p.getSupportedFormat(member.Name) < state.FormatVersion {
			names = append(names, member.Name)
		}
	}
	if p.position.OldestSubscriber != "" && p.position.SubscriberFormat < state.FormatVersion {
		names = append(names, p.position.OldestSubscriber)
	}
	if len(names) > 0 {
		status.AddCellCondition(
			wire.ConditionSeverity_WARNING,
			"upgrade_pending",
			"the state keeps format %d, and requests that need a later one are refused, "+
				"until these members run this release: %s",
			p.position.Format,
			strings.Join(names, ", "),
		)
	}
}

func (p *Proposer) addOutdatedMemberCondition(status *wire.ReplicaStatus) {
	var names []string
	for _, member := range p.node.Membership().GetMembers() {
		if report, ok := p.term.upgrade.supportedByName[member.Name]; ok && report.format < p.position.Format {
			names = append(names, member.Name)
		}
	}
	if len(names) > 0 {
		status.AddCondition(wire.ConditionSeverity_WARNING, "member_outdated",
			"these members cannot read state format %d; start them with this release: %s",
			p.position.Format, strings.Join(names, ", "))
	}
}

// RecordSubscriberFormat takes a status from a member that is a subscriber. Such a process of the previous release
// gets no heartbeat to answer, and only member_outdated explains why it never joins.
func (p *Proposer) RecordSubscriberFormat(name string, status *peerwire.PeerStatus) {
	if p.term != nil && consensus.FindMember(p.node.Membership(), name).GetIsSubscriber() {
		p.term.upgrade.supportedByName[name] = formatReport{status.SupportedStateFormat, p.now}
	}
}

// isUpgradeDue makes the primary of an idle cell propose one entry for the upgrade.
func (p *Proposer) isUpgradeDue() bool { return p.getUpgradeFormat() > p.term.upgrade.proposedFormat }
