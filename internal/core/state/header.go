package state

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// Position describes the state after one log entry.
type Position struct {
	Index, Term uint64
	// Format is below FormatVersion until an entry has upgraded the state.
	Format uint32
	// Metadata is opaque to the state machine. It must not be modified.
	Metadata   []byte
	Revision   uint64
	LeaseClock time.Duration
	// CounterOffset is what a cold start or a restore adds to the time.
	CounterOffset uint64
	// Checksum is a running hash of the effects of all entries.
	Checksum uint64
	// NeedsClock is true while sessions, lock-delays or retained results wait for the lease clock.
	NeedsClock bool
	// HasDueWork is true if the last entry left expirations to the next. ReadPosition does not set it.
	HasDueWork bool
}

// header holds every scalar of the state. It is stored as Format, a varint, followed by the fields
// of that format and of the earlier ones, in this order.
type header struct {
	Format uint32
	format2Fields
	format3Fields
	format4Fields
	format5Fields
	format6Fields
}

// format6Fields is zero before the upgrade to format 6.
type format6Fields struct{}

// format5Fields is zero before the upgrade to format 5.
type format5Fields struct {
	// CounterOffset bounds how far an operator's floor has put the counters ahead of the Unix time in microseconds.
	CounterOffset uint64
	// BaseSessionCount is SessionCount after the last entry that did not refuse growth, or at a later upgrade.
	BaseSessionCount uint64
	// ExtraSettingCount counts the new access rules and quotas, and the changes of placement, since then.
	ExtraSettingCount uint64
}

// format4Fields is zero before the upgrade to format 4.
type format4Fields struct{}

// format3Fields is zero before the upgrade to format 3.
type format3Fields struct {
	ResultOrder    resultOrder
	ResultRunCount uint64
}

type format2Fields struct {
	Index, Term, Checksum uint64
	IsInitialized         bool
	// IsRestored is true from PrepareRestore until the new cell's first entry.
	IsRestored bool

	// The newest value issued of each counter. LockSerial numbers claims and lock-delays.
	Revision, Sequencer, SessionID, LockSerial uint64

	LeaseClock time.Duration
	// The lease extensions with epochs in [OldestExtension, ExtensionCount) are stored.
	OldestExtension, ExtensionCount uint64
	// The longest lease and lock-delay ever requested are a lower bound of GrantsResumeAt after a restore.
	LongestLease, LongestLockDelay, GrantsResumeAt time.Duration

	Limits                                                       limits
	StoredBytes, FileCount, SessionCount, ClaimCount, DelayCount uint64

	ResultQueues [resultQueueCount]resultQueue
	WatchHistory watchHistory
	LockHistory  lockHistory
}

func (h *header) getPosition(metadata []byte) Position {
	needsClock := h.SessionCount > 0 || h.DelayCount > 0 || h.ResultRunCount > 0 || h.LeaseClock < h.GrantsResumeAt
	for _, queue := range h.ResultQueues {
		needsClock = needsClock || queue.Head < queue.Tail
	}
	return Position{
		Index: h.Index, Term: h.Term, Format: h.Format, Metadata: metadata, Revision: h.Revision, CounterOffset: h.CounterOffset,
		LeaseClock: h.LeaseClock, Checksum: h.Checksum, NeedsClock: needsClock,
	}
}

func (h *header) updateChecksum(effectHash uint64) {
	for _, value := range [...]uint64{
		effectHash, h.Revision, h.Sequencer, h.SessionID, uint64(h.LeaseClock), h.StoredBytes,
		h.Limits.MaxStoredBytes, h.Limits.MaxSessions, h.Limits.MaxLockClaims, h.Limits.ResultRetentionSeconds,
	} {
		h.Checksum = mixHash(h.Checksum, value)
	}
}

// getStoredFields returns pointers to the groups of fields that h.Format has.
func (h *header) getStoredFields() []any {
	groups := []any{&h.format2Fields, &h.format3Fields, &h.format4Fields, &h.format5Fields, &h.format6Fields}
	return groups[:h.Format-oldestFormatVersion+1]
}

func appendHeader(buffer []byte, h *header, metadata []byte) []byte {
	buffer = appendNumbers(buffer, uint64(h.Format))
	for _, fields := range h.getStoredFields() {
		var err error
		if buffer, err = binary.Append(buffer, binary.LittleEndian, fields); err != nil {
			panic(fmt.Sprintf("header has a field without a fixed size: %v", err))
		}
	}
	return append(buffer, metadata...)
}

// readHeader returns the stored header, or that of an empty state.
func readHeader(reader kv.Reader) (h header, metadata []byte, err error) {
	value, err := readValue(reader, headerKey)
	if err != nil {
		return h, nil, err
	}
	return decodeHeader(value)
}

// decodeHeader takes nil for an empty state. metadata points into value.
func decodeHeader(value []byte) (h header, metadata []byte, err error) {
	h.Format, h.Limits = oldestFormatVersion, defaultLimits
	if value == nil {
		return h, nil, nil
	}
	record := decoder{data: value}
	version := record.readNumber()
	if !IsSupportedFormat(version) {
		return h, nil, newUnsupportedFormatError(version)
	}
	h.Format = uint32(version)
	for _, fields := range h.getStoredFields() {
		length, err := binary.Decode(record.data, binary.LittleEndian, fields)
		if err != nil {
			return h, nil, fmt.Errorf("%w: state header: %w", kv.ErrCorrupt, err)
		}
		record.data = record.data[length:]
	}
	if len(record.data) > 0 {
		metadata = record.data
	}
	return h, metadata, nil
}

// ReadPosition returns the position of a stored state. An empty store has index 0.
func ReadPosition(reader kv.Reader) (Position, error) {
	h, metadata, err := readHeader(reader)
	return h.getPosition(metadata), err
}

// ComputeDigest hashes every key and value. Replicas that run one version of the program have equal
// digests at equal indexes.
func ComputeDigest(reader kv.Reader) (uint64, error) {
	var digest uint64
	err := scanRange(reader, nil, nil, func(key, value []byte) (bool, error) {
		digest = mixHash(mixHash(digest, xxhash.Sum64(key)), xxhash.Sum64(value))
		return true, nil
	})
	return digest, err
}
