package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// openLargeSession returns a session that has recordCount ephemeral files and locks below directory.
func (h *harness) openLargeSession(directory string, recordCount int, lockDelayMs uint32) uint64 {
	id := h.openSession(directory[:min(len(directory), wire.MaxNameBytes)])
	var requests []*wire.Request
	for index := range recordCount {
		path := fmt.Sprint(directory, "/", index)
		put := newPutRequest(path, nil)
		put.GetTransaction().Operations[0].EphemeralSessionId = id
		acquire := newRequest(&wire.Acquire{Path: path, SessionId: id, LockDelayMs: lockDelayMs})
		acquire.Id = &wire.RequestId{SessionId: id, Number: uint64(index + 1)}
		requests = append(requests, put, acquire)
	}
	h.requireSuccess(requests...)
	return id
}

// queueSharedWaiters queues waiterCount new sessions for the lock at path.
func (h *harness) queueSharedWaiters(path string, waiterCount int) {
	var requests []*wire.Request
	for index := range uint64(waiterCount) {
		requests = append(requests, newRequest(&wire.CreateSession{Nonce: fmt.Appendf(nil, "%016d", index)}),
			newRequest(&wire.Acquire{
				Path: path, SessionId: h.tx.Header.SessionID + 1 + index, Mode: wire.LockMode_SHARED, Wait: true,
			}))
	}
	h.requireSuccess(requests...)
}

// retainResults stores ResultCount results of keyed writes for retention.
func (h *harness) retainResults(resultCount int, retention time.Duration) {
	requests := []*wire.Request{newRequest(
		&wire.SetLimits{Limits: &wire.Limits{ResultRetentionSeconds: uint64(retention.Seconds())}})}
	for index := range resultCount {
		put := newPutRequest("/keyed", nil)
		put.Id = &wire.RequestId{Key: fmt.Sprint(h.tx.Header.Index, "-", index)}
		requests = append(requests, put)
	}
	h.requireSuccess(requests...)
}

// TestFormat2KeepsItsEffects applies a log that exceeds every bound of format 3. The expected values are
// from commit 6bbbd85.
func TestFormat2KeepsItsEffects(t *testing.T) {
	h := newFormat2Harness(t)
	closedID := h.openLargeSession("/closed", 1100, 0)
	h.openLargeSession("/expired", 1100, 1000)
	h.queueSharedWaiters("/closed/7", 1500)
	h.retainResults(1100, time.Hour)
	h.retainResults(1100, wire.MinResultRetention)
	h.reopen()
	h.requireSuccess(newRequest(&wire.CloseSession{SessionId: closedID}))
	h.applyLogEntry(&logwire.Entry{ExtendLeases: true})
	for range 9 {
		h.advanceClock(8 * time.Minute)
	}
	require.Equal(t, [...]uint64{0x89c3859b1a454bd8, 0xc1a1e4127b52f8e},
		[...]uint64{h.Position().Checksum, h.getDigest()})
}

// A retry can reach a replica on which commit 6bbbd85 has stored the rejection, so its text is the same too.
func TestFormat2LockDelayLastsUntilItsDueWork(t *testing.T) {
	h := newFormat2Harness(t)
	h.openLargeSession("/expired", 1, 1000)
	h.advanceClock(wire.DefaultSessionLease)
	entry := newLogEntry(nil, newRequest(&wire.Acquire{Path: "/expired/0", SessionId: h.openSession("successor")}))
	entry.ClockAdvanceNs = int64(time.Second)
	require.Equal(t, `lock "/expired/0" is in the lock-delay of an expired holder`,
		h.applyLogEntry(entry)[0].GetError().GetMessage())
}
