package state

import (
	"strings"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// While growth is refused, these limits and those of allowanceAccount bound everything that removes nothing.
const (
	// maxExtraSessionCount sessions may exist beyond header.BaseSessionCount.
	maxExtraSessionCount = 256
	// maxExtraSettingCount limits header.ExtraSettingCount.
	maxExtraSettingCount = 256
	// exhaustedDiskSessionResultCount is enough for an acquire and its cancellation.
	exhaustedDiskSessionResultCount = 2
	exhaustedDiskErrorTextBytes     = 128
)

// checkDiskPressure returns an error if the current entry says that the disks have no space for request.
func (m *Machine) checkDiskPressure(request *wire.Request) *wire.Error {
	if m.diskPressure >= logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES && request.GetTransaction() != nil && needsStorageQuota(request) ||
		m.isRefusingAcquires() && request.GetAcquire() != nil && !m.isRepeatedAcquire(request.GetAcquire()) {
		return newDiskPressureError()
	}
	// Each of the following requests adds to the watch history.
	switch change := request.GetChangeGroup(); {
	case !m.isRefusingGrowth():
		return nil
	case change.GetAction() == wire.ChangeGroup_CONFIGURE:
		return newDiskPressureError()
	case change != nil && !m.isRemoval(request):
		return m.checkSettingGrowth(countChangedSettings(change))
	case request.GetJoinGroup() != nil || request.GetReportShardFailure() != nil || request.GetReportPreparations() != nil:
		// A worker retries OVERLOADED, and could not be granted a shard meanwhile.
		return wire.NewError(wire.Code_OVERLOADED, wire.DiskSpaceMessage)
	default:
		return nil
	}
}

// isRepeatedAcquire reports whether the session of request already has a claim on the lock, so that none is added.
func (m *Machine) isRepeatedAcquire(request *wire.Acquire) bool {
	owner, _ := m.sessions.find(request.SessionId)
	if owner == none || !m.hasFormat5() {
		return false
	}
	_, existing := m.locks.findClaim(m.locks.find(request.Path), owner)
	return existing != nil
}

func (m *Machine) isRefusingAcquires() bool {
	return m.diskPressure >= logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES
}

func (m *Machine) isRefusingGrowth() bool {
	return m.diskPressure >= logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH && m.hasFormat5()
}

func countChangedSettings(change *wire.ChangeGroup) uint64 { return uint64(max(len(change.Costs), 1)) }

func (m *Machine) checkSettingGrowth(settingCount uint64) *wire.Error {
	if m.isRefusingGrowth() && m.header.ExtraSettingCount+settingCount > maxExtraSettingCount {
		return newDiskPressureError()
	}
	return nil
}

func (m *Machine) recordSettingGrowth(settingCount uint64) {
	if m.isRefusingGrowth() {
		m.header.ExtraSettingCount += settingCount
	}
}

// checkSessionGrowth always admits the replacement of a session that has ended. A client that is refused deletes files
// without one, as at max_sessions.
func (m *Machine) checkSessionGrowth() *wire.Error {
	if m.isRefusingGrowth() && m.header.SessionCount >= m.header.BaseSessionCount+maxExtraSessionCount {
		return newDiskPressureError()
	}
	return nil
}

func (m *Machine) resetGrowthAllowances() {
	if m.hasFormat5() {
		m.header.BaseSessionCount, m.header.ExtraSettingCount = m.header.SessionCount, 0
	}
}

// isRemoval reports whether request either removes a part of the state or has no effect. The state thus bounds the number
// of such requests that have one.
func (m *Machine) isRemoval(request *wire.Request) bool {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		return len(operation.Transaction.Operations) > 0 && !needsStorageQuota(request)
	case *wire.Request_ChangeGroup:
		return operation.ChangeGroup.Action == wire.ChangeGroup_DELETE
	case *wire.Request_CancelAcquire:
		owner, _ := m.sessions.find(operation.CancelAcquire.SessionId)
		if owner == none {
			return true
		}
		_, c := m.locks.findClaim(m.locks.find(operation.CancelAcquire.Path), owner)
		return !isEarlyCancellation(operation.CancelAcquire, c)
	default:
		return request.Describe().Lane == wire.LaneReleases
	}
}

// HistoryKinds holds the first bytes of the keys that logwire.Entry.DropsHistories deletes.
const HistoryKinds = string(kindLockHistory) + string(kindWatchHistory)

func (m *Machine) dropHistories() {
	m.dropWatchHistory()
	m.writes.digest.rotateHistory(kindLockHistory) // The newest generation is dropped too.
	m.header.LockHistory = lockHistory{Generation: m.header.LockHistory.Generation + 1}
	m.writes.deleteRange([]byte{kindLockHistory}, buildNumberKey(nil, kindLockHistory, m.header.LockHistory.Generation))
}

// shortenError bounds the size of a result that replaces an acknowledged one. err may be nil.
func shortenError(err *wire.Error) *wire.Error {
	if len(err.GetMessage()) <= exhaustedDiskErrorTextBytes {
		return err
	}
	shortened := wire.NewError(err.Code, "%s...", strings.ToValidUTF8(err.Message[:exhaustedDiskErrorTextBytes], ""))
	shortened.Sequencer = err.Sequencer
	return shortened
}

func newDiskPressureError() *wire.Error {
	return wire.NewError(wire.Code_QUOTA_EXCEEDED, wire.DiskSpaceMessage)
}

func newResultSpaceError() *wire.Error {
	return wire.NewError(wire.Code_OVERLOADED, wire.ResultSpaceMessage)
}
