package promotion

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const unconfirmedSealText = "--planned needs a serving cell, but no voter confirms that it is sealed at revision %d; " +
	"if the voters are lost, repeat the command without --planned"

// checkMembers returns the promotion for the step FREEZE of members, all of which are standby members.
func (r *run) checkMembers(members []member) (*wire.Promotion, error) {
	plan := &wire.Promotion{}
	var first member
	for _, m := range members {
		plan.Members = append(plan.Members, &wire.PeerAddress{Name: m.Name, Address: m.Standby.GetPeerAddress()})
		if plan.CellId == 0 {
			first, plan.CellId = m, m.CellId
		} else if m.CellId != 0 && m.CellId != plan.CellId {
			return nil, refuse("%s belongs to cell %016x, but %s to cell %016x; correct --endpoints",
				first.Name, first.CellId, m.Name, m.CellId)
		}
	}
	// A member that loses its data during the promotion gets a snapshot from the others.
	hasBegun := slices.ContainsFunc(members, func(m member) bool {
		return m.AppliedIndex != 0 && m.Promotion.HasMembersOf(plan)
	})
	for _, m := range members {
		if m.AppliedIndex == 0 && !hasBegun {
			return nil, refuse("%s has not finished its first snapshot: %s", m.Name, m.Problem)
		}
	}
	for _, m := range members {
		if sealedBy := m.Standby.GetSealedBy(); r.IsPlanned && sealedBy != "" && plan.MapAddresses()[sealedBy] == "" {
			return nil, refuse("the cell is sealed for a move to %s, which --endpoints does not list", sealedBy)
		}
	}
	if omitted := listOmittedStandbys(members, plan); len(omitted) >= len(members) && !r.IsPlanned &&
		r.MinGeneration == 0 {
		return nil, refuse("--endpoints lists %d of the cell's %d standby members, expected more than half, because "+
			"%s could also be promoted; add --after-generation with the generation of their cell, or with %d if "+
			"you are sure that they will not be promoted",
			len(members), len(members)+len(omitted), strings.Join(omitted, ", "), first.Generation)
	}
	if err := r.checkGeneration(members, plan); err != nil {
		return nil, err
	}
	return plan, nil
}

// checkGeneration refuses a generation that could equal that of another promotion, or exceeds the limit.
func (r *run) checkGeneration(members []member, plan *wire.Promotion) error {
	newest := slices.MaxFunc(members, func(a, b member) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) })
	if newest.StateFormat < wire.StateFormat6 && !r.IsPlanned && r.MinGeneration == 0 {
		return refuse("the cell has state format %d, which does not record its standby members; add "+
			"--after-generation with the generation of the latest promoted cell, or with %d if there is none",
			newest.StateFormat, newest.Generation)
	}
	minGeneration := r.selectMinGeneration(newest, plan)
	_, _, err := generation.Choose(generation.Proposal{
		TimeUnixUs: uint64(max(time.Now().UnixMicro(), 0)), EarlierGeneration: newest.Generation,
		MinGeneration: minGeneration, IsRestored: true,
	})
	switch {
	case err == nil || minGeneration <= newest.Generation+1: // `init --floor` can lift the limit afterwards.
		return nil
	case r.MinGeneration != 0:
		return refuse("--after-generation is too high: %w", err)
	default:
		return refuse("too many standby members were removed to outrank all of them; add --after-generation with "+
			"the generation of the latest cell that exists: %w", err)
	}
}

// selectMinGeneration returns 0 unless the next generation is too low. source has the state that plan promotes.
//
// Members that were cut off do not know of their removal or of added members, so they can be promoted too. Their state
// is older, and thus has fewer removed and omitted members. Skipping a generation for each, from the third on, makes
// the promotion of the newer state outrank theirs.
func (r *run) selectMinGeneration(source member, plan *wire.Promotion) uint64 {
	otherCount := source.Standby.GetRemovalCount() + uint64(len(listOmittedStandbys([]member{source}, plan)))
	if r.MinGeneration != 0 || otherCount < wire.MinPromotionSize {
		return r.MinGeneration
	}
	return source.Generation + 2 + otherCount - wire.MinPromotionSize
}

// listOmittedStandbys returns the names of the standby members that any of members knows, and that plan lacks.
func listOmittedStandbys(members []member, plan *wire.Promotion) (names []string) {
	promoted := plan.MapAddresses()
	for _, m := range members {
		for _, listed := range m.Members {
			if listed.IsStandby && promoted[listed.Name] == "" {
				names = append(names, listed.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// freeze stops the members in following once the cell is sealed or silent. It returns the reason for the next wait.
func (r *run) freeze(ctx context.Context, members, following []member, plan *wire.Promotion) error {
	isSealed := slices.ContainsFunc(members, func(m member) bool { return m.Standby.GetIsSealed() })
	if r.IsPlanned && !isSealed {
		for _, m := range following {
			if !m.Ready {
				return r.reportObstacle("--planned needs a serving cell, and %s is not ready: %s", m.Name, m.Problem)
			}
			if m.StateFormat < wire.StateFormat6 {
				return refuse("--planned needs state format %d, but the cell has format %d; finish its upgrade",
					wire.StateFormat6, m.StateFormat)
			}
		}
		return r.sendStep(ctx, following[:1], wire.Promote_SEAL, plan)
	}
	for _, m := range following {
		silence := time.Duration(m.Standby.GetPrimarySilenceMs()) * time.Millisecond
		switch {
		case m.Standby.GetIsSealed() || m.Promotion != nil || m.isSilent():
		case isSealed:
			return fmt.Errorf("%s has not applied the seal yet", m.Name)
		case m.Primary != "" && time.Since(r.startedAt) > obstacleTimeout:
			return refuse("%s still reaches the serving primary %s; to replace a running cell, add --planned",
				m.Name, m.Primary)
		default:
			return fmt.Errorf("%s has been without a primary for %v of the required %v",
				m.Name, silence, wire.PromotionSilence)
		}
	}
	return r.sendStep(ctx, following, wire.Promote_FREEZE, plan)
}

func (m member) isSilent() bool {
	return time.Duration(m.Standby.GetPrimarySilenceMs())*time.Millisecond >= wire.PromotionSilence
}

// checkReplacedCell precedes the step RESTORE, because the cell may have continued since an earlier run froze the
// members. A frozen member that learns of that follows the cell again.
func (r *run) checkReplacedCell(members []member) (isSealed bool, err error) {
	sealedBy := members[0].Standby.SealedBy
	hasSeal := slices.ContainsFunc(members, func(m member) bool { return m.Name == sealedBy })
	isConfirmed := slices.ContainsFunc(members, func(m member) bool { return m.Standby.IsSealConfirmed })
	switch index := slices.IndexFunc(members, func(m member) bool { return !r.wasSilent[m.Name] }); {
	case isConfirmed && hasSeal:
		return true, nil
	case isConfirmed:
		return false, refuse("the cell is sealed for a move to %s, which --endpoints does not list", sealedBy)
	case r.IsPlanned:
		return false, r.reportObstacle(unconfirmedSealText, members[0].Revision)
	case index >= 0:
		return false, fmt.Errorf("%s has not been without a primary for %v yet",
			members[index].Name, wire.PromotionSilence)
	}
	return false, nil
}

// askReplacedVoters replaces checkReplacedCell after the step RESTORE, when the members no longer reach the
// voters.
func (r *run) askReplacedVoters(ctx context.Context, plan *wire.Promotion) error {
	var voters []member
	for _, voter := range plan.ReplacedVoters {
		if voter.ClientAddress != "" {
			voters = append(voters, member{endpoint: voter.ClientAddress})
		}
	}
	_ = r.callAll(ctx, voters, newStatusRequest(), obstacleTimeout) // They are usually lost.
	isSeal := func(condition *wire.HealthCondition) bool { return condition.Name == "cell_sealed" }
	for _, voter := range voters {
		switch {
		case voter.GetCellId() != plan.CellId || !voter.Ready:
		case voter.Role != wire.RolePrimary && voter.AppliedIndex < plan.Index: // It may not have applied the seal.
		case voter.Revision != plan.Revision || !slices.ContainsFunc(voter.Conditions, isSeal):
			return refuse("the cell has continued under the primary %s since %s were prepared at revision %d; "+
				"restart those with empty data directories", voter.Primary, FormatNames(plan), plan.Revision)
		case voter.Role == wire.RolePrimary:
			r.sealConfirmedAt = time.Now()
		}
	}
	if time.Since(r.sealConfirmedAt) > sealConfirmationTime {
		r.sealConfirmedAt = time.Time{}
		if r.IsPlanned {
			return r.reportObstacle(unconfirmedSealText, plan.Revision)
		}
	}
	return nil
}

// checkAgreement returns nil once the frozen members have one state. Their equal checksums confirm that state.
func checkAgreement(members []member) error {
	first := members[0]
	for _, m := range members {
		switch {
		case !m.Standby.GetIsSettled() || m.AppliedIndex != first.AppliedIndex:
			return fmt.Errorf("the members are exchanging their last entries: %s has index %d, and %s index %d",
				first.Name, first.AppliedIndex, m.Name, m.AppliedIndex)
		case m.StateChecksum != first.StateChecksum:
			return fmt.Errorf("%s and %s have different states at index %d; if this persists, restart the one whose "+
				"checksum in `lockcell status --json` is in the minority with an empty data directory",
				first.Name, m.Name, m.AppliedIndex)
		}
	}
	return nil
}

// describeFinalState completes plan for the step RESTORE.
func (r *run) describeFinalState(plan *wire.Promotion, members []member) {
	first := members[0]
	plan.Index, plan.StateChecksum, plan.Revision = first.AppliedIndex, first.StateChecksum, first.Revision
	plan.TimeUnixUs, plan.MinGeneration = first.Standby.AppliedTimeUnixUs, r.selectMinGeneration(first, plan)
	plan.GrantDelayMs = uint32(r.GrantDelay.Milliseconds())
	voterByName := map[string]*wire.PeerAddress{}
	for _, m := range members {
		for _, listed := range m.Members {
			if !listed.GatewayOnly && !listed.IsStandby {
				voterByName[listed.Name] = &wire.PeerAddress{
					Name: listed.Name, Address: listed.PeerAddress, ClientAddress: r.clientAddressByName[listed.Name],
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(voterByName)) {
		plan.ReplacedVoters = append(plan.ReplacedVoters, voterByName[name])
	}
}
