// Package recovery holds the rules and tables that keep a replica with an old or cloned disk from breaking consensus:
// when a started replica may rejoin, which process counts as a member, and which answers are a quorum. It touches only
// its own tables and the incarnations of the configuration. It sends nothing, and never calls the Raft library.
//
// model/recovery.pml and model/incarnation.pml check these rules.
package recovery

import (
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// Rejoin follows one start of a replica back into consensus. A replica whose disk was rolled back has forgotten votes
// and acknowledged entries, and cannot always tell. After every start it therefore stays out of consensus until a
// rejoin entry that was proposed after its start commits without it: that entry follows everything it ever
// acknowledged, and outdates every candidate for which it ever voted. The replica is then admitted, and it votes once
// it holds that entry. The one exception is a cold start; see package electorate.
type Rejoin struct {
	phase peerwire.Phase
	// diskTrust applies until the replica has caught up.
	diskTrust peerwire.DiskTrust
	// target is what must be delivered to catch up: the rejoin entry's index, or any entry of the term of a cold start.
	target        logposition.Position
	delivered     logposition.Position
	caughtUpIndex uint64
	// coldStartTerm is the latest term in which this start voted or campaigned before it caught up.
	coldStartTerm uint64
	minTerm       uint64
}

// NewRejoin returns the state at the start of a replica, which stays uninitialized unless it belongs to a cell.
func NewRejoin(belongsToCell bool, diskTrust peerwire.DiskTrust) Rejoin {
	r := Rejoin{diskTrust: diskTrust}
	if belongsToCell {
		r.phase = peerwire.Phase_PHASE_RECOVERING
		if defect.IsEnabled(defect.SkipAdmission) {
			r.phase = peerwire.Phase_PHASE_CAUGHT_UP
		}
	}
	return r
}

// Phase returns the phase that the replica reports to its peers.
func (r *Rejoin) Phase() peerwire.Phase { return r.phase }

// IsUninitialized reports whether the replica belongs to no cell.
func (r *Rejoin) IsUninitialized() bool { return r.phase == peerwire.Phase_PHASE_UNINITIALIZED }

// IsAdmitted reports whether the replica may acknowledge entries.
func (r *Rejoin) IsAdmitted() bool { return r.phase >= peerwire.Phase_PHASE_ADMITTED }

// IsCaughtUp reports whether the replica may vote and serve local reads.
func (r *Rejoin) IsCaughtUp() bool { return r.phase == peerwire.Phase_PHASE_CAUGHT_UP }

// IsEntryCommitted reports whether the cell has committed a rejoin entry for this start.
func (r *Rejoin) IsEntryCommitted() bool { return r.target.Index != 0 }

// IsDurable reports whether the disk has caught up too, so that the next start may trust it.
func (r *Rejoin) IsDurable(appliedIndex uint64) bool {
	return r.IsCaughtUp() && appliedIndex >= r.caughtUpIndex
}

// GetDiskTrust returns how far the disk is known to hold all that the replica has acknowledged.
func (r *Rejoin) GetDiskTrust() peerwire.DiskTrust {
	if r.IsCaughtUp() {
		return peerwire.DiskTrust_DISK_VERIFIED
	}
	return r.diskTrust
}

// OverrideDiskTrust records an operator's statement that the disk is current.
func (r *Rejoin) OverrideDiskTrust() { r.diskTrust = peerwire.DiskTrust_DISK_CONFIRMED }

// DescribeDisk says why a disk that is neither verified nor confirmed is in doubt.
func (r *Rejoin) DescribeDisk() string {
	switch r.GetDiskTrust() {
	case peerwire.DiskTrust_DISK_OUTDATED:
		return "the data directory is older than what the replica has acknowledged"
	case peerwire.DiskTrust_DISK_COPIED:
		return "the data directory was copied (--confirm-copied-data declares that it is the latest)"
	default:
		return "the disk is unverified, as after a reboot"
	}
}

// Admit sets the position at which the replica will have caught up. It requires PHASE_RECOVERING.
func (r *Rejoin) Admit(target logposition.Position) {
	r.phase, r.target = peerwire.Phase_PHASE_ADMITTED, target
}

// RecordDelivery records that the log up to position is committed and durable here.
func (r *Rejoin) RecordDelivery(position logposition.Position) { r.delivered = position }

// Delivered returns the last entry that was delivered in this start, or the zero value.
func (r *Rejoin) Delivered() logposition.Position { return r.delivered }

// CanFinish reports whether the replica is admitted, and has delivered the target of Admit.
func (r *Rejoin) CanFinish() bool {
	return r.phase == peerwire.Phase_PHASE_ADMITTED &&
		r.delivered.Term >= r.target.Term && r.delivered.Index >= r.target.Index
}

// Finish records that the replica has caught up. It requires CanFinish.
func (r *Rejoin) Finish() {
	r.phase, r.caughtUpIndex = peerwire.Phase_PHASE_CAUGHT_UP, r.delivered.Index
}

// RecordVote records that the replica has released a vote in term, for itself or another.
func (r *Rejoin) RecordVote(term uint64) {
	if !r.IsCaughtUp() {
		r.coldStartTerm = term
	}
}

// IsColdStartTerm reports whether term is the latest in which the replica voted before it caught up.
func (r *Rejoin) IsColdStartTerm(term uint64) bool { return term == r.coldStartTerm && term != 0 }

// RaiseMinTerm is called with the term in each peer's first answer to this start.
func (r *Rejoin) RaiseMinTerm(term uint64) { r.minTerm = max(r.minTerm, term) }

// MinTerm returns the highest argument of RaiseMinTerm. An earlier start may have voted in any term up to it.
func (r *Rejoin) MinTerm() uint64 { return r.minTerm }
