package state

import "github.com/rookline/lockcell/internal/protocol/wire"

// checkDiskPressure returns an error if the current entry says that the disks have no space for request. Sessions can
// always be created, because a client needs one to delete files.
func (m *Machine) checkDiskPressure(request *wire.Request) *wire.Error {
	if m.diskPressure >= wire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES && request.GetTransaction() != nil && needsStorageQuota(request) ||
		m.isRefusingAcquires() && request.GetAcquire() != nil {
		return newDiskPressureError()
	}
	return nil
}

func (m *Machine) isRefusingAcquires() bool {
	return m.diskPressure >= wire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES
}

func newDiskPressureError() *wire.Error {
	return wire.NewError(wire.Code_QUOTA_EXCEEDED, "too many replicas lack disk space; delete files, or free or add space on their disks")
}
