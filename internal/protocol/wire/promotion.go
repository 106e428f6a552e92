package wire

import (
	"cmp"
	"slices"
	"time"
)

const (
	// PromotionSilence is how long a standby member must not have heard of a primary before an unplanned promotion.
	PromotionSilence = 5 * time.Second
	// MinPromotionSize is the least number of members of a promotion.
	MinPromotionSize = 3
	// UnformedPromotionText is the problem of a member between the step RESTORE and the formation of its cell.
	UnformedPromotionText = "the member is promoted, but its cell is not formed: repeat `lockcell promote`"
	// maxReplacedVoterCount exceeds the size of any membership.
	maxReplacedVoterCount = 256
)

// IsPromotionSize reports whether a promotion may have memberCount members.
func IsPromotionSize(memberCount int) bool {
	return memberCount == MinPromotionSize || memberCount == 5
}

// Replaces reports whether s, which may be nil, is the status of a promoted descendant of the cell cellID.
func (s *GatewayStatus) Replaces(cellID uint64) bool {
	return s.GetIsPromoted() && slices.Contains(s.AncestorIds, cellID)
}

// HasMembersOf reports whether p and other replace the same cell by the same members. Either may be nil.
func (p *Promotion) HasMembersOf(other *Promotion) bool {
	isEqual := func(a, b *PeerAddress) bool { return a.Name == b.Name && a.Address == b.Address }
	return p.GetCellId() == other.GetCellId() && slices.EqualFunc(p.GetMembers(), other.GetMembers(), isEqual)
}

// MapAddresses returns the peer address of each member by its name.
func (p *Promotion) MapAddresses() map[string]string {
	addressByName := map[string]string{}
	for _, member := range p.GetMembers() {
		addressByName[member.Name] = member.Address
	}
	return addressByName
}

func (p *Promote) validate() *Error {
	promotion := p.GetPromotion()
	switch count := len(promotion.MapAddresses()); {
	case p.Step < Promote_SEAL || p.Step > Promote_RESTORE:
		return newInvalidError("step is %d, expected SEAL, FREEZE or RESTORE", p.Step)
	case !IsPromotionSize(count) || count != len(promotion.Members):
		return newInvalidError("members has %d different names, expected 3 or 5 and no repetition", count)
	case (p.Step == Promote_RESTORE) != (promotion.Index != 0):
		return newInvalidError("index is %d in step %v, expected one only in RESTORE", promotion.Index, p.Step)
	}
	for _, member := range slices.Concat(promotion.Members, promotion.ReplacedVoters) {
		addition := &Administer{Action: Administer_ADD_MEMBER, Name: member.GetName(), PeerAddress: member.GetAddress()}
		if failure := cmp.Or(addition.validate(), rejectUnknownFields("member", member.unknownFields)); failure != nil {
			return failure
		}
	}
	return cmp.Or(
		rejectUnknownFields("promote", p.unknownFields),
		rejectUnknownFields("promotion", promotion.unknownFields),
		requireNonzero("cell_id", promotion.CellId),
		requireAtMost("replaced_voters", uint64(len(promotion.ReplacedVoters)), maxReplacedVoterCount),
		requireAtMost("grant_delay_ms", uint64(promotion.GrantDelayMs),
			uint64((MaxSessionLease+MaxLockDelay).Milliseconds())),
	)
}
