package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestRenewalRecordLastsWhileItIsTheLatestOfASession(t *testing.T) {
	h := newHarness(t, 0)
	frequentID, rareID := h.openSession("frequent"), h.openSession("rare")
	getRemaining := func(id uint64) time.Duration {
		return time.Duration(h.Read(newRequest(&wire.GetSession{SessionId: id}),
			nil).GetSession().GetRemainingMs()) * time.Millisecond
	}
	h.advanceClock(time.Second)
	h.requireSuccess(newRequest(&wire.RenewSessions{SessionIds: []uint64{frequentID, rareID}}))
	for number := range uint64(5) {
		h.advanceClock(time.Second)
		h.requireSuccess(newRequest(&wire.RenewSessions{SessionIds: []uint64{frequentID}, Number: min(number+1, 4)}))
		h.reopen()
		require.Equal(t, 2, h.countKeys(codec.KindRenewals))
	}
	require.Equal(t, wire.DefaultSessionLease-time.Second, getRemaining(frequentID),
		"the repeated number must not renew")
	require.Equal(t, wire.DefaultSessionLease-5*time.Second, getRemaining(rareID))

	// The new session's ID exceeds the one to which the record's IDs are relative.
	h.requireSuccess(newRequest(&wire.RenewSessions{SessionIds: []uint64{frequentID}}),
		newRequest(&wire.CreateSession{}),
		newRequest(&wire.RenewSessions{SessionIds: []uint64{rareID + 1}}),
		newRequest(&wire.CloseSession{SessionId: rareID}))
	for _, id := range []uint64{frequentID, rareID + 1} {
		h.reopen()
		require.Equal(t, 1, h.countKeys(codec.KindRenewals))
		h.requireSuccess(newRequest(&wire.CloseSession{SessionId: id}))
	}
	require.Zero(t, h.countKeys(codec.KindRenewals))
	require.NoError(t, h.VerifyRecords(ignoreRecord))
}
