package recovery

import (
	"math"
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// NoIncarnation equals no nonce.
const NoIncarnation = math.MaxUint64

// Incarnations ensures that at most one process counts as a Raft ID.
//
// A verified disk proves that the previous start has ended. Any other disk may be the clone of one that is still in
// use, so its start is a new incarnation, which is named by its nonce and which later verified starts inherit.
// Its rejoin entry replaces the previous incarnation in two steps, like a removal and an addition: a candidate
// or primary ignores the previous one once its log holds the entry, and counts the new one once that has committed.
// A quorum with the previous incarnation intersects the quorum that committed the entry, so its primary holds the
// entry.
type Incarnations struct {
	configuration *raftconfig.Configuration
	// undelivered are the incarnations in the log that follow those of configuration, in log order.
	undelivered     []*peerwire.Admission
	addedAtSequence uint64
}

// NewIncarnations returns the table of a log that has undelivered after the entry of configuration. The caller keeps
// configuration at the last delivered entry.
func NewIncarnations(configuration *raftconfig.Configuration, undelivered []*peerwire.Admission) Incarnations {
	return Incarnations{configuration: configuration, undelivered: undelivered}
}

// GetRejoinPosition returns the entry that began incarnation, or the zero value if incarnation is nil.
func GetRejoinPosition(incarnation *peerwire.Admission) logposition.Position {
	return logposition.Get(incarnation.GetPosition())
}

// FindLatest returns the latest incarnation of raftID in the log, committed or not, or nil.
func (t *Incarnations) FindLatest(raftID uint64) *peerwire.Admission {
	return t.FindLatestExcept(raftID, NoIncarnation)
}

// FindLatestExcept is FindLatest without the incarnations that have excludedNonce.
func (t *Incarnations) FindLatestExcept(raftID, excludedNonce uint64) *peerwire.Admission {
	for _, list := range [][]*peerwire.Admission{t.undelivered, t.configuration.Incarnations} {
		for _, incarnation := range slices.Backward(list) {
			if incarnation.RaftId == raftID && incarnation.Nonce != excludedNonce {
				return incarnation
			}
		}
	}
	return nil
}

// IsNew reports whether the start of raftID with nonce and trust needs an entry that the log lacks.
func (t *Incarnations) IsNew(raftID, nonce uint64, trust peerwire.DiskTrust) bool {
	return trust != peerwire.DiskTrust_DISK_VERIFIED && t.FindLatest(raftID).GetNonce() != nonce
}

// IsSuccessor reports whether incarnation follows the latest one of its Raft ID in the log, and belongs neither to
// that one nor to the start with ownNonce.
func (t *Incarnations) IsSuccessor(incarnation *peerwire.Admission, ownNonce uint64) bool {
	latest := t.FindLatest(incarnation.RaftId)
	return incarnation.Nonce != latest.GetNonce() && incarnation.Nonce != ownNonce &&
		GetRejoinPosition(incarnation).Compare(GetRejoinPosition(latest)) > 0
}

// AddedAtSequence returns this replica's status sequence when an entry or a snapshot last added an incarnation.
func (t *Incarnations) AddedAtSequence() uint64 { return t.addedAtSequence }

// RecordTruncation is called before a log write replaces the entries from firstIndex on.
func (t *Incarnations) RecordTruncation(firstIndex uint64) {
	t.undelivered = slices.DeleteFunc(t.undelivered, func(incarnation *peerwire.Admission) bool {
		return incarnation.Position.Index >= firstIndex
	})
}

// RecordAppend is called with each incarnation of a log write.
func (t *Incarnations) RecordAppend(incarnation *peerwire.Admission, statusSequence uint64) {
	t.undelivered, t.addedAtSequence = append(t.undelivered, incarnation), statusSequence
}

// RecordSnapshot is called when a snapshot replaces the log and the configuration.
func (t *Incarnations) RecordSnapshot(statusSequence uint64) {
	t.undelivered, t.addedAtSequence = nil, statusSequence
}

// ApplyRejoin is called when the rejoin entry at index is delivered. It returns the new encoded configuration, or nil
// if the entry begins no incarnation.
func (t *Incarnations) ApplyRejoin(index uint64) []byte {
	if len(t.undelivered) == 0 || t.undelivered[0].Position.Index != index {
		return nil
	}
	t.configuration.SetIncarnation(t.undelivered[0])
	t.undelivered = t.undelivered[1:]
	return t.configuration.Encode()
}
