package state

import (
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// FormatVersion is the version of the keys and records in the store, and of the rules that change them.
	FormatVersion       = wire.StateFormatVersion
	oldestFormatVersion = wire.OldestStateFormat
)

// ErrUnsupportedFormat reports a store or an entry that another version of the program wrote.
var ErrUnsupportedFormat = errors.New("unsupported state format")

// IsSupportedFormat reports whether Open accepts a state of format version.
func IsSupportedFormat(version uint64) bool {
	return version >= oldestFormatVersion && version <= FormatVersion
}

func newUnsupportedFormatError(version uint64) error {
	return fmt.Errorf("%w: version %d, expected %d to %d", ErrUnsupportedFormat, version, oldestFormatVersion, FormatVersion)
}

// hasFormat4 reports whether the rules of format 4 apply. Until then, replicas of the previous release apply the same
// log, so an entry must ignore the fields that they do not know, and write exactly the records that they write.
func (m *Machine) hasFormat4() bool { return m.header.Format >= wire.StateFormat4 }

// hasFormat5 is like hasFormat4, for the rules that release 3a6293b lacks.
func (m *Machine) hasFormat5() bool { return m.header.Format >= wire.StateFormat5 }

// upgradeFormat converts the state to format version, unless it already has that format or a later one.
//
// Replicas stop at different applied indexes, so Open cannot do this: an entry that one replica applied
// with the previous program must have the same effects on a replica that applies it with this one.
func (m *Machine) upgradeFormat(version uint32) {
	switch {
	case version <= m.header.Format:
	case version > FormatVersion:
		m.writes.recordError(newUnsupportedFormatError(uint64(version)))
	default:
		if !m.hasFormat5() && version >= wire.StateFormat5 && m.timeUnixUs > 0 {
			m.header.raiseCounterOffset(0, uint64(m.timeUnixUs))
		}
		m.header.Format = version
		m.resetGrowthAllowances()
		m.writes.hashEffect(digestKey, m.writes.digest.hashComparableKinds())
	}
}
