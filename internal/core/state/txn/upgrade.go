package txn

import (
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// NewestFormatVersion is the version of the keys and records in the store, and of the rules that change them.
	NewestFormatVersion = wire.StateFormatVersion
	// OldestFormatVersion is the first format that this program still opens.
	OldestFormatVersion = wire.OldestStateFormat
)

// ErrUnsupportedFormat reports a store or an entry that another version of the program wrote.
var ErrUnsupportedFormat = errors.New("unsupported state format")

// IsSupportedFormat reports whether Open accepts a state of format version.
func IsSupportedFormat(version uint64) bool {
	return version >= OldestFormatVersion && version <= NewestFormatVersion
}

func newUnsupportedFormatError(version uint64) error {
	return fmt.Errorf("%w: version %d, expected %d to %d", ErrUnsupportedFormat, version, OldestFormatVersion,
		NewestFormatVersion)
}

// HasFormat3 reports whether the state has a digest, and removes sessions and advances queues in bounded steps.
func (t *Txn) HasFormat3() bool { return t.Header.Format > OldestFormatVersion }

// HasFormat4 reports whether the rules of format 4 apply. Until then, replicas of the previous release apply the same
// log, so an entry must ignore the fields that they do not know, and write exactly the records that they write.
func (t *Txn) HasFormat4() bool { return t.Header.Format >= wire.StateFormat4 }

// HasFormat5 is like HasFormat4, for the rules that release 3a6293b lacks.
func (t *Txn) HasFormat5() bool { return t.Header.Format >= wire.StateFormat5 }

// HasFormat6 is like HasFormat4, for the rules that release 65b3af6 lacks.
func (t *Txn) HasFormat6() bool { return t.Header.Format >= wire.StateFormat6 }

// UpgradeFormat converts the state to format version, unless it already has that format or a later one.
//
// Replicas stop at different applied indexes, so Open cannot do this: an entry that one replica applied
// with the previous program must have the same effects on a replica that applies it with this one.
func (t *Txn) UpgradeFormat(version uint32) {
	switch {
	case version <= t.Header.Format:
	case version > NewestFormatVersion:
		t.Writes.RecordError(newUnsupportedFormatError(uint64(version)))
	default:
		if !t.HasFormat5() && version >= wire.StateFormat5 && t.TimeUnixUs > 0 {
			t.Header.raiseCounterOffset(0, uint64(t.TimeUnixUs))
		}
		t.Header.Format = version
		t.ResetGrowthAllowances()
		t.Writes.HashEffect(DigestKey, t.Writes.digest.hashComparableKinds())
	}
}
