package recovery

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// HasTrustedQuorum reports whether the answers of some voters can elect a primary although a disk is
// old. getTrust returns DISK_OUTDATED for a voter that has not answered. Each set of n voters needs one of:
//
//   - a majority of verified or confirmed disks, as in Raft;
//   - n - majority + 2 disks that are no detected clones. These share two voters with every majority,
//     so one of them remembers each vote and each committed entry;
//   - all n.
func HasTrustedQuorum(voters raftconfig.VoterSets, getTrust func(raftID uint64) peerwire.DiskTrust) bool {
	return !slices.ContainsFunc(voters, func(set []uint64) bool {
		countUpTo := func(limit peerwire.DiskTrust) int {
			return raftconfig.CountPresent(set, func(raftID uint64) bool { return getTrust(raftID) <= limit })
		}
		majority := len(set)/2 + 1
		unverifiedQuorum := len(set) - majority + 2
		if defect.IsEnabled(defect.ElectUnverifiedMajority) {
			unverifiedQuorum = majority
		}
		return countUpTo(peerwire.DiskTrust_DISK_CONFIRMED) < majority &&
			countUpTo(peerwire.DiskTrust_DISK_UNVERIFIED) < unverifiedQuorum &&
			countUpTo(peerwire.DiskTrust_DISK_COPIED) < len(set)
	})
}

// Answer is a granted vote or an acknowledgement, with the trust in its sender's disk at that time.
type Answer struct {
	Message *raftpb.Message
	Trust   peerwire.DiskTrust
	// Incarnation and Superseded are set only in a vote.
	Incarnation uint64
	Superseded  []*peerwire.Fence
}

// Tally holds the latest answer of each replica in one term, until they are a trusted quorum. The
// library would act on any majority.
type Tally []Answer

// FindSender returns the index of the answer of raftID, or -1.
func (t Tally) FindSender(raftID uint64) int {
	return slices.IndexFunc(t, func(held Answer) bool { return held.Message.GetFrom() == raftID })
}

// Contains reports whether raftID has answered.
func (t Tally) Contains(raftID uint64) bool { return t.FindSender(raftID) >= 0 }

// GetTrust is the argument of HasTrustedQuorum.
func (t Tally) GetTrust(raftID uint64) peerwire.DiskTrust {
	if index := t.FindSender(raftID); index >= 0 {
		return t[index].Trust
	}
	return peerwire.DiskTrust_DISK_OUTDATED
}

// IsVerified reports whether raftID has answered with a verified disk.
func (t Tally) IsVerified(raftID uint64) bool {
	return t.GetTrust(raftID) == peerwire.DiskTrust_DISK_VERIFIED
}

// AddAnswer replaces any earlier answer of the same sender.
func (t *Tally) AddAnswer(latest Answer) {
	if index := t.FindSender(latest.Message.GetFrom()); index >= 0 {
		(*t)[index] = latest
	} else if len(*t) <= raftconfig.MaxMemberCount {
		*t = append(*t, latest)
	}
}

// DiscountSupersededVotes makes the vote of a process that another vote reports as superseded count only in a
// unanimous election. It returns the Raft ID of the last vote that it has changed, or 0.
func (t Tally) DiscountSupersededVotes(incarnations *Incarnations) (discountedID uint64) {
	for _, vote := range t {
		for _, record := range vote.Superseded {
			latest := GetRejoinPosition(incarnations.FindLatest(record.RaftId))
			if t.IsVerified(record.RaftId) && latest.Compare(logposition.Get(record.GetSuperseded())) <= 0 {
				t[t.FindSender(record.RaftId)].Trust = peerwire.DiskTrust_DISK_COPIED
				discountedID = record.RaftId
			}
		}
	}
	return discountedID
}
