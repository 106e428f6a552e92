package txn

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Position describes the state after one log entry.
type Position struct {
	Index, Term uint64
	// Format is below NewestFormatVersion until an entry has upgraded the state.
	Format uint32
	// Metadata is opaque to the state machine. It must not be modified.
	Metadata   []byte
	Revision   uint64
	LeaseClock time.Duration
	// GrantDelay is the remaining time for which a restored cell grants no lock.
	GrantDelay time.Duration
	// CounterOffset is what a cold start adds to the time. MaxCounter is the highest revision, sequencer or session ID.
	CounterOffset, MaxCounter uint64
	// Checksum is a running hash of the effects of all entries.
	Checksum uint64
	// NeedsClock is true while sessions, lock-delays, retained results or subscribers wait for the lease clock.
	NeedsClock bool
	// HasDueWork is true if the last entry left expirations to the next. ReadPosition does not set it.
	HasDueWork bool
	// ExpiredAt is 0, or the deadline of the first expired session whose removal has not begun.
	// IsRemovingLargeSession says that the removal of an expired session with many records has begun.
	ExpiredAt              time.Duration
	IsRemovingLargeSession bool
	// SubscriberCount is the number of registrations.
	SubscriberCount uint64
	// RecordedMembershipVersion is that of the last change of a member in the administrative history.
	RecordedMembershipVersion uint64
	// TimeUnixUs is the primary's clock in the latest entry that had one, from state format 6 on.
	TimeUnixUs int64
	// ReadPosition does not set SubscriberSummary.
	SubscriberSummary
}

// SubscriberSummary describes the registrations.
type SubscriberSummary struct {
	// StandbyCount is the part of Position.SubscriberCount that are standby members.
	StandbyCount uint64
	// OldestSubscriber supports no later state format than SubscriberFormat. It is empty without a subscriber.
	OldestSubscriber string
	SubscriberFormat uint32
	// SealedBy is the standby member that has sealed the cell, or empty.
	SealedBy string
}

// Header holds every scalar of the state. It is stored as Format, a varint, followed by the fields
// of that format and of the earlier ones, in this order.
type Header struct {
	Format uint32
	format2Fields
	format3Fields
	format4Fields
	format5Fields
	format6Fields
}

// format6Fields is zero before the upgrade to format 6.
type format6Fields struct {
	// SubscriberCount is the number of registrations, and RegistryVersion is registry.Listing.Version.
	SubscriberCount, RegistryVersion uint64
	// StandbyRemovalCount is registry.Listing.StandbyRemovalCount.
	StandbyRemovalCount uint64
	LockJournal         LockJournal
	FileHistory         FileHistory
}

// format5Fields is zero before the upgrade to format 5.
type format5Fields struct {
	// CounterOffset is the generation times generation.Step. Format 5 only knows multiples of 2^52.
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
	ResultOrder    ResultOrder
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

	Limits                                                       Limits
	StoredBytes, FileCount, SessionCount, ClaimCount, DelayCount uint64

	ResultQueues [ResultQueueCount]ResultQueue
	WatchHistory WatchHistory
	LockHistory  LockHistory
}

// NeedsClock returns Position.NeedsClock.
func (h *Header) NeedsClock() bool {
	needsClock := h.SessionCount > 0 || h.DelayCount > 0 || h.ResultRunCount > 0 || h.SubscriberCount > 0 ||
		h.LeaseClock < h.GrantsResumeAt
	for _, queue := range h.ResultQueues {
		needsClock = needsClock || queue.Head < queue.Tail
	}
	return needsClock
}

// GetPosition returns the position of the state that has h and metadata.
func (h *Header) GetPosition(metadata []byte) Position {
	return Position{
		Index: h.Index, Term: h.Term, Format: h.Format, Metadata: metadata, Revision: h.Revision,
		CounterOffset: h.CounterOffset, MaxCounter: h.getMaxCounter(), TimeUnixUs: h.FileHistory.TimeUnixUs,
		LeaseClock: h.LeaseClock, Checksum: h.Checksum, NeedsClock: h.NeedsClock(), SubscriberCount: h.SubscriberCount,
		RecordedMembershipVersion: h.FileHistory.RecordedMembershipVersion,
		GrantDelay:                max(h.GrantsResumeAt-h.LeaseClock, 0),
	}
}

func (h *Header) updateChecksum(effectHash uint64) {
	for _, value := range [...]uint64{
		effectHash, h.Revision, h.Sequencer, h.SessionID, uint64(h.LeaseClock), h.StoredBytes,
		h.Limits.MaxStoredBytes, h.Limits.MaxSessions, h.Limits.MaxLockClaims, h.Limits.ResultRetentionSeconds,
	} {
		h.Checksum = codec.MixHash(h.Checksum, value)
	}
}

// getStoredFields returns pointers to the groups of fields that h.Format has.
func (h *Header) getStoredFields() []any {
	groups := []any{&h.format2Fields, &h.format3Fields, &h.format4Fields, &h.format5Fields, &h.format6Fields}
	return groups[:h.Format-OldestFormatVersion+1]
}

func appendHeader(buffer []byte, h *Header, metadata []byte) []byte {
	buffer = codec.AppendNumbers(buffer, uint64(h.Format))
	for _, fields := range h.getStoredFields() {
		var err error
		buffer, err = binary.Append(buffer, binary.LittleEndian, fields)
		if err != nil {
			panic(fmt.Sprintf("header has a field without a fixed size: %v", err))
		}
	}
	return append(buffer, metadata...)
}

// ReadHeader returns the stored header, or that of an empty state.
func ReadHeader(reader kv.Reader) (h Header, metadata []byte, err error) {
	value, err := codec.ReadValue(reader, HeaderKey)
	if err != nil {
		return h, nil, err
	}
	return decodeHeader(value)
}

// decodeHeader takes nil for an empty state. metadata points into value.
func decodeHeader(value []byte) (h Header, metadata []byte, err error) {
	h.Format, h.Limits = OldestFormatVersion, defaultLimits
	if value == nil {
		return h, nil, nil
	}
	record := codec.NewDecoder(value)
	version := record.ReadNumber()
	if !IsSupportedFormat(version) {
		return h, nil, newUnsupportedFormatError(version)
	}
	h.Format = uint32(version)
	for _, fields := range h.getStoredFields() {
		length, err := binary.Decode(record.GetRest(), binary.LittleEndian, fields)
		if err != nil {
			return h, nil, fmt.Errorf("%w: state header: %w", kv.ErrCorrupt, err)
		}
		record.ReadPrefix(uint64(length))
	}
	if record.HasMore() {
		metadata = record.GetRest()
	}
	return h, metadata, nil
}

// HeaderKey is the key of the stored Header.
var HeaderKey = []byte{codec.KindHeader}

// LockHistory describes the current generation of the history of grants and releases. The previous
// generation is retained too.
type LockHistory struct {
	Generation, GenerationBytes uint64
}

// LockJournal describes the buckets of the lock history, which package lockhistory explains. It is zero until the first
// event.
type LockJournal struct {
	BucketCount, HashSeed uint64
	// The journal holds the records with indexes in [Head, Tail).
	Head, Tail uint64
	// TurnCount is the number of turns of all buckets, and BytesSinceTurn the growth of the journal since the last.
	TurnCount, BytesSinceTurn uint64
	// These are the first rounds of the previous and of the current generation.
	PreviousStartRound, GenerationStartRound uint64
}

// FileHistory holds the scalars of package filehistory.
type FileHistory struct {
	// TimeUnixUs is the time of the current changes. It decreases only when ClockStepCount increases.
	TimeUnixUs     int64
	ClockStepCount uint64
	// Revision is the cell's after the last entry, and was issued at RevisionTimeUnixUs.
	Revision           uint64
	RevisionTimeUnixUs int64
	// Clock measures the ages of changes.
	Clock time.Duration
	// The first two count all that have ever existed.
	SegmentCount, AdministrationCount, ReadPeriodCount uint64
	RecordedMembershipVersion                          uint64
}

// ResultQueue holds the stored elements with indexes in [Head, Tail).
type ResultQueue struct {
	Head, Tail uint64
	// CheckAfter is a lower bound of the time at which the element at Head expires.
	CheckAfter time.Duration
}

// IsDue reports whether the element at Head may have expired before now.
func (q ResultQueue) IsDue(now time.Duration) bool { return q.Head < q.Tail && q.CheckAfter < now }

// ResultOrder keeps callerQueue in order of expiry. Where a shorter retention breaks that order, the
// preceding elements become a run: a queue of their own, stored in a record of KindResultRun.
type ResultOrder struct {
	// The elements below CheckedEnd are in order, and the last of them expires at LastExpiry. Only a queue
	// from before the upgrade to format 3 has further elements.
	CheckedEnd uint64
	LastExpiry time.Duration
}

// ResultQueueCount is the number of queues of retained results.
const ResultQueueCount = 3
