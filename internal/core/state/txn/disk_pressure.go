package txn

import (
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// MaxExtraSettingCount limits Header.ExtraSettingCount while growth is refused.
const MaxExtraSettingCount = 256

// IsRefusingWrites reports whether the current entry says that the disks have no space for a file.
func (t *Txn) IsRefusingWrites() bool {
	return t.DiskPressure >= logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES
}

// IsRefusingAcquires reports whether the current entry says that the disks have no space for a claim.
func (t *Txn) IsRefusingAcquires() bool {
	return t.DiskPressure >= logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES
}

// IsRefusingGrowth reports whether the current entry allows only removals, and other requests within fixed allowances.
func (t *Txn) IsRefusingGrowth() bool {
	return t.DiskPressure >= logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH && t.HasFormat5()
}

// CheckSettingGrowth returns an error if growth is refused, and settingCount further settings exceed their allowance.
func (t *Txn) CheckSettingGrowth(settingCount uint64) *wire.Error {
	if t.IsRefusingGrowth() && t.Header.ExtraSettingCount+settingCount > MaxExtraSettingCount {
		return NewDiskPressureError()
	}
	return nil
}

// RecordSettingGrowth charges settingCount settings to their allowance, if growth is refused.
func (t *Txn) RecordSettingGrowth(settingCount uint64) {
	if t.IsRefusingGrowth() {
		t.Header.ExtraSettingCount += settingCount
	}
}

// ResetGrowthAllowances makes the current state the base of the allowances.
func (t *Txn) ResetGrowthAllowances() {
	if t.HasFormat5() {
		t.Header.BaseSessionCount, t.Header.ExtraSettingCount = t.Header.SessionCount, 0
	}
}

// NewDiskPressureError refuses a request for which the disks have no space.
func NewDiskPressureError() *wire.Error {
	return wire.NewError(wire.Code_QUOTA_EXCEEDED, wire.DiskSpaceMessage)
}
