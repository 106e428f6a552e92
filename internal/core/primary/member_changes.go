package primary

import "github.com/rookline/lockcell/internal/protocol/logwire"

// ListUnrecordedMemberChanges returns the committed changes of members that the applied administrative history lacks.
// The state cannot take them from the configuration, which subscribers get at other entries than voters.
func (p *Proposer) ListUnrecordedMemberChanges() []*logwire.MemberChange {
	changes := p.node.ListMemberChanges()
	for len(changes) > 0 && changes[0].MembershipVersion <= p.position.RecordedMembershipVersion {
		changes = changes[1:]
	}
	return changes
}

// isMemberChangeDue makes the primary of an idle cell propose one entry for a change of a member.
func (p *Proposer) isMemberChangeDue() bool {
	changes := p.ListUnrecordedMemberChanges()
	return len(changes) > 0 && changes[len(changes)-1].MembershipVersion > p.term.proposedMembershipVersion
}
