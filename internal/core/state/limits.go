package state

import (
	"cmp"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// recordOverheadBytes is charged to the storage quota for each file and each retained result.
const recordOverheadBytes = 64

// limits holds the quotas that an operator can change.
type limits struct {
	MaxStoredBytes, MaxSessions, MaxLockClaims, ResultRetentionSeconds uint64
}

var defaultLimits = limits{
	MaxStoredBytes:         32 << 30,
	MaxSessions:            1_000_000,
	MaxLockClaims:          2_000_000,
	ResultRetentionSeconds: 24 * 60 * 60,
}

// bounds holds the fixed limits, which must be equal on all replicas. Only tests change them.
type bounds struct {
	// An entry begins no further step of one kind of due work after maxExpiryWorkPerEntry. See work.go.
	maxExpiryWorkPerEntry, maxWorkPerStep int
	// answersClosesAtOnce is SimulationBounds.AnswersClosesAtOnce.
	answersClosesAtOnce                              bool
	maxClaimsPerSession, maxEphemeralFilesPerSession uint32
	maxResultsPerSession                             uint32
	// maxRevisionEventBytes keeps the events of one revision within one frame.
	maxRevisionEventBytes      int
	maxOutputEventBytes        int
	watchSegmentBytes          uint64
	lockHistoryGenerationBytes uint64
	lockHistoryRingSize        uint64
}

var defaultBounds = bounds{
	maxExpiryWorkPerEntry:       2048,
	maxWorkPerStep:              2048,
	maxClaimsPerSession:         32768,
	maxEphemeralFilesPerSession: 32768,
	maxResultsPerSession:        wire.MaxOutstandingRequests,
	maxRevisionEventBytes:       1 << 20,
	maxOutputEventBytes:         64 << 20,
	watchSegmentBytes:           32 << 20,
	lockHistoryGenerationBytes:  256 << 20,
	lockHistoryRingSize:         128,
}

// Usage returns the quotas and their use as of Position.
func (m *Machine) Usage() *wire.Usage { return m.committed.Load().header.getUsage() }

func (h *header) getUsage() *wire.Usage {
	return &wire.Usage{
		Limits: &wire.Limits{
			MaxStoredBytes: h.Limits.MaxStoredBytes, MaxSessions: h.Limits.MaxSessions,
			MaxLockClaims: h.Limits.MaxLockClaims, ResultRetentionSeconds: h.Limits.ResultRetentionSeconds,
		},
		StoredBytes: h.StoredBytes, FileCount: h.FileCount, SessionCount: h.SessionCount, LockClaimCount: h.ClaimCount,
	}
}

func (m *Machine) setLimits(requested *wire.Limits) {
	current := &m.header.Limits
	current.MaxStoredBytes = cmp.Or(requested.MaxStoredBytes, current.MaxStoredBytes)
	current.MaxSessions = cmp.Or(requested.MaxSessions, current.MaxSessions)
	current.MaxLockClaims = cmp.Or(requested.MaxLockClaims, current.MaxLockClaims)
	current.ResultRetentionSeconds = cmp.Or(requested.ResultRetentionSeconds, current.ResultRetentionSeconds)
}

// checkStorageQuota returns an error if the state, grown by addedBytes, would exceed the quota.
func (m *Machine) checkStorageQuota(addedBytes uint64) *wire.Error {
	return checkQuota("max_stored_bytes", m.header.StoredBytes+addedBytes, m.header.Limits.MaxStoredBytes)
}

func checkQuota(name string, required, limit uint64) *wire.Error {
	if required > limit {
		return wire.NewError(wire.Code_QUOTA_EXCEEDED, "%s is %d, and the request requires %d", name, limit, required)
	}
	return nil
}
