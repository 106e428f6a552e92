package state

import (
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/groups"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// checkDiskPressure returns an error if the current entry says that the disks have no space for request.
func (m *Machine) checkDiskPressure(request *wire.Request) *wire.Error {
	if m.tx.IsRefusingWrites() && request.GetTransaction() != nil && txn.NeedsStorageQuota(request) ||
		m.tx.IsRefusingAcquires() && request.GetAcquire() != nil && !m.locks.IsRepeatedAcquire(request.GetAcquire()) {
		return txn.NewDiskPressureError()
	}
	// Each of the following requests adds to the watch history.
	switch change := request.GetChangeGroup(); {
	case !m.tx.IsRefusingGrowth():
		return nil
	case change.GetAction() == wire.ChangeGroup_CONFIGURE:
		return txn.NewDiskPressureError()
	case change != nil && !m.isRemoval(request):
		return m.tx.CheckSettingGrowth(groups.CountChangedSettings(change))
	case request.GetJoinGroup() != nil || request.GetReportShardFailure() != nil ||
		request.GetReportPreparations() != nil:
		// A worker retries OVERLOADED, and could not be granted a shard meanwhile.
		return wire.NewError(wire.Code_OVERLOADED, wire.DiskSpaceMessage)
	default:
		return nil
	}
}

// isRemoval reports whether request either removes a part of the state or has no effect. The state thus bounds the
// number of such requests that have one.
func (m *Machine) isRemoval(request *wire.Request) bool {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		return len(operation.Transaction.Operations) > 0 && !txn.NeedsStorageQuota(request)
	case *wire.Request_ChangeGroup:
		return operation.ChangeGroup.Action == wire.ChangeGroup_DELETE
	case *wire.Request_CancelAcquire:
		return !m.locks.IsCancellationEarly(operation.CancelAcquire)
	default:
		return request.Describe().Lane == wire.LaneReleases
	}
}

// HistoryKinds holds the first bytes of the keys that logwire.Entry.DropsHistories deletes.
const HistoryKinds = string(codec.KindLockHistory) + string(codec.KindLockJournal) + string(codec.KindWatchHistory)
