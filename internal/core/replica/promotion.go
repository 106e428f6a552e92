package replica

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/lineage"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// DetachState turns the state of a cell into the restored state from which its successor is formed. It can be repeated.
// effectiveDelay is as in state.DelayGrants.
func DetachState(
	store kv.Store, restore lineage.Restore, grantDelay time.Duration,
) (effectiveDelay time.Duration, err error) {
	if err := state.PrepareRestore(store); err != nil {
		return 0, err
	}
	effectiveDelay, err = state.DelayGrants(store, grantDelay)
	if err != nil {
		return 0, err
	}
	return effectiveDelay, state.SetMetadata(store, restore.EncodeConfiguration())
}

// AwaitsRestore reports whether identity is that of a standby member that has accepted the step RESTORE.
func AwaitsRestore(identity *peerwire.Identity) bool {
	return identity.GetIsSubscriber() && identity.GetPromotion().GetIndex() != 0
}

// RestoreInPlace gives the disk of such a member the content that a restore from a backup file of its state would.
// flushState makes the state durable. The identity changes last, so the next start repeats an interrupted call.
func RestoreInPlace(disk Disk, flushState func() error) error {
	identity := ReadIdentity(disk)
	promotion := identity.Promotion
	position, err := state.ReadPosition(disk.Store())
	if err == nil && position.Index != 0 && position.Index < promotion.Index {
		if err := ReplayLog(disk.Store(), disk, promotion.Index); err != nil {
			return err
		}
		position, err = state.ReadPosition(disk.Store())
	}
	if err != nil {
		return err
	}
	if position.Checksum != promotion.StateChecksum {
		return fmt.Errorf("%w: the state checksum at index %d is %016x, expected %016x at the promoted index %d",
			consensus.ErrDataLoss, position.Index, position.Checksum, promotion.StateChecksum, promotion.Index)
	}
	restore := lineage.Restore{
		LineageIDs: lineage.ListIDs(identity.Genesis), MinGeneration: promotion.MinGeneration,
		Promotion: promotion,
	}
	if _, err := DetachState(disk.Store(), restore, position.GrantDelay); err != nil {
		return err
	}
	if err := flushState(); err != nil {
		return err
	}
	if err := disk.Log().Append(&raftpb.HardState{}, nil); err != nil {
		return err
	}
	if err := disk.Log().Reset(0, 0); err != nil {
		return err
	}
	return saveIdentity(disk, &peerwire.Identity{Name: identity.Name, Promotion: promotion})
}

// HasLostWrites reports whether disk, which is that of a replaced voter, may have writes that successor lacks. It
// applies the rest of the log, so the voter must never serve again.
func HasLostWrites(disk Disk, successor *peerwire.Genesis) bool {
	if !successor.Promotion.GetIsPlanned() || ReplayLog(disk.Store(), disk, disk.Log().LastIndex()) != nil {
		return true
	}
	position, err := state.ReadPosition(disk.Store())
	return err != nil || position.Revision > successor.Promotion.Revision
}

// computeRestoredDigest returns consensus.StoredState.StateDigest. The metadata of a promoted state has the checksum of
// that state, which saves reading all of it.
func computeRestoredDigest(disk Disk, identity *peerwire.Identity, position state.Position) (uint64, error) {
	if identity.Promotion != nil {
		return xxhash.Sum64(position.Metadata), nil
	}
	return state.ComputeDigest(disk.Store())
}
