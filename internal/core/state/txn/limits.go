package txn

import (
	"cmp"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// RecordOverheadBytes is charged to the storage quota for each file and each retained result.
const RecordOverheadBytes = 64

// Limits holds the quotas that an operator can change.
type Limits struct {
	MaxStoredBytes, MaxSessions, MaxLockClaims, ResultRetentionSeconds uint64
}

var defaultLimits = Limits{
	MaxStoredBytes:         32 << 30,
	MaxSessions:            1_000_000,
	MaxLockClaims:          2_000_000,
	ResultRetentionSeconds: 24 * 60 * 60,
}

// Bounds holds the fixed limits, which must be equal on all replicas. Only tests change them.
type Bounds struct {
	// An entry begins no further step of one kind of expiry after MaxExpiryWorkPerEntry. See work.go.
	MaxExpiryWorkPerEntry, MaxWorkPerStep int
	// AnswersClosesAtOnce is SimulationBounds.AnswersClosesAtOnce.
	AnswersClosesAtOnce                              bool
	MaxClaimsPerSession, MaxEphemeralFilesPerSession uint32
	MaxResultsPerSession                             uint32
	// MaxRevisionEventBytes keeps the events of one revision within one frame.
	MaxRevisionEventBytes      int
	MaxOutputEventBytes        int
	WatchSegmentBytes          uint64
	LockHistoryGenerationBytes uint64
	LockHistoryRingSize        uint64
	// A bucket of the lock history has its turn whenever the journal has grown by LockHistoryTurnBytes.
	LockHistoryBucketCount, LockHistoryTurnBytes, LockHistoryRoundsPerCompaction uint64
	// MaxFileHistoryBytes, unless it is 0, applies to the entries that have no such limit.
	MaxFileHistoryBytes uint64
}

// DefaultBounds are the bounds of every real cell.
var DefaultBounds = Bounds{
	MaxExpiryWorkPerEntry:       2048,
	MaxWorkPerStep:              2048,
	MaxClaimsPerSession:         32768,
	MaxEphemeralFilesPerSession: 32768,
	MaxResultsPerSession:        wire.MaxOutstandingRequests,
	MaxRevisionEventBytes:       1 << 20,
	MaxOutputEventBytes:         64 << 20,
	WatchSegmentBytes:           32 << 20,
	LockHistoryGenerationBytes:  256 << 20,
	LockHistoryRingSize:         128,

	LockHistoryBucketCount:         1024,
	LockHistoryTurnBytes:           1024,
	LockHistoryRoundsPerCompaction: 64,
}

// GetUsage returns the limits of the cell and their use.
func (h *Header) GetUsage() *wire.Usage {
	return &wire.Usage{
		Limits: &wire.Limits{
			MaxStoredBytes: h.Limits.MaxStoredBytes, MaxSessions: h.Limits.MaxSessions,
			MaxLockClaims: h.Limits.MaxLockClaims, ResultRetentionSeconds: h.Limits.ResultRetentionSeconds,
		},
		StoredBytes: h.StoredBytes, FileCount: h.FileCount, SessionCount: h.SessionCount, LockClaimCount: h.ClaimCount,
	}
}

// SetLimits changes the limits that are not 0 in requested.
func (t *Txn) SetLimits(requested *wire.Limits) {
	current := &t.Header.Limits
	current.MaxStoredBytes = cmp.Or(requested.MaxStoredBytes, current.MaxStoredBytes)
	current.MaxSessions = cmp.Or(requested.MaxSessions, current.MaxSessions)
	current.MaxLockClaims = cmp.Or(requested.MaxLockClaims, current.MaxLockClaims)
	current.ResultRetentionSeconds = cmp.Or(requested.ResultRetentionSeconds, current.ResultRetentionSeconds)
}

// CheckStorageQuota returns an error if the state, grown by addedBytes, would exceed the quota.
func (t *Txn) CheckStorageQuota(addedBytes uint64) *wire.Error {
	return CheckQuota("max_stored_bytes", t.Header.StoredBytes+addedBytes, t.Header.Limits.MaxStoredBytes)
}

// CheckQuota returns QUOTA_EXCEEDED, with name in its message, if required exceeds limit.
func CheckQuota(name string, required, limit uint64) *wire.Error {
	if required > limit {
		return wire.NewError(wire.Code_QUOTA_EXCEEDED, "%s is %d, and the request requires %d", name, limit, required)
	}
	return nil
}
