package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrUnrelated means that backups have no cell ID or member in common, so their terms are not comparable.
var ErrUnrelated = errors.New("the backups are not from one cell")

// ErrDisputed means that two replicas have different states at one log position, so only an operator can choose.
var ErrDisputed = errors.New("the state is disputed")

// isRelatedTo reports whether both backups are from one cell. A member's Raft ID is random, and a restore replaces it.
func (s Summary) isRelatedTo(other Summary) bool {
	return slices.ContainsFunc(s.voterIDs, func(raftID uint64) bool { return slices.Contains(other.voterIDs, raftID) })
}

// hasCellIDOf reports whether both lineages begin with the same cell ID. A file of version 1 has no lineage.
func (s Summary) hasCellIDOf(other Summary) bool {
	return len(s.lineageIDs) > 0 && len(other.lineageIDs) > 0 && s.lineageIDs[0] == other.lineageIDs[0]
}

// compareLogs orders related backups as an election orders logs. A longer log of an earlier term is that of a
// deposed primary: its last entries were never acknowledged, and it lacks those of its successor.
func compareLogs(a, b Summary) int {
	return cmp.Or(cmp.Compare(a.LogTerm, b.LogTerm), cmp.Compare(a.LogIndex, b.LogIndex))
}

// ChooseMostCurrent returns the index of the backup to restore, among those of the survivors of one cell.
// The chosen backup does not depend on the order of summaries, which must not be empty.
func ChooseMostCurrent(summaries []Summary) (int, error) {
	chosen := slices.MaxFunc(summaries, func(a, b Summary) int { return cmp.Or(compareLogs(a, b), cmp.Compare(a.Checksum, b.Checksum)) })
	for _, summary := range summaries {
		if !summary.isRelatedTo(chosen) && !summary.hasCellIDOf(chosen) {
			return 0, fmt.Errorf("%w: those with revisions %d and %d have no member in common", ErrUnrelated, summary.Revision, chosen.Revision)
		}
		if compareLogs(summary, chosen) == 0 && summary.stateChecksum != chosen.stateChecksum {
			return 0, fmt.Errorf("%w: two backup files differ at log index %d; omit that of the faulty replica", ErrDisputed, chosen.LogIndex)
		}
	}
	return slices.IndexFunc(summaries, func(summary Summary) bool { return summary.Checksum == chosen.Checksum }), nil
}

// checkReplacement returns an error if previous is more current than next.
func checkReplacement(previous, next Summary) error {
	switch isRelated := previous.isRelatedTo(next); {
	case isRelated && compareLogs(previous, next) > 0:
		return fmt.Errorf("it has term %d and log index %d, and the new backup only term %d and log index %d",
			previous.LogTerm, previous.LogIndex, next.LogTerm, next.LogIndex)
	case !isRelated && previous.Revision > next.Revision:
		return fmt.Errorf("it has revision %d, and the new backup only %d", previous.Revision, next.Revision)
	default:
		return nil
	}
}
