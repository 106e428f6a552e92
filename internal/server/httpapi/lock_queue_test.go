package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func formatClaim(sessionID string) string { return fmt.Sprintf(`{"session_id": %q}`, sessionID) }

func TestQueuePositionOutlastsPollsAndReplicas(t *testing.T) {
	lock := contendForLock(startCellForFaults(t))
	primary, poll := lock.connectToBackup(), "GET /v1/lock-queue/l?session_id="+lock.waiterID
	connectToReplica(t, primary).send("POST /v1/lock-queue/l", formatClaim(lock.waiterID)).requireStatus(http.StatusNoContent)
	lock.send("POST /v1/lock-queue/l", formatClaim(lock.createSession("later"))).requireStatus(http.StatusNoContent)

	lock.send(poll+"&wait_ms=20", "").requireStatus(http.StatusNoContent)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.Error(t, (<-lock.start(ctx, poll+"&wait_ms=25000", "")).err)
	lock.cell.RestartPrimary()

	waiting := lock.start(t.Context(), poll+"&wait_ms=25000", "")
	lock.release()
	holder := lock.getLock("/l").Holders[0]
	require.Equal(t, lock.waiterID, fmt.Sprint(holder.SessionID))
	require.Equal(t, fmt.Sprint(holder.Sequencer), (<-waiting).getField("sequencer"))
	require.Equal(t, fmt.Sprint(holder.Sequencer), lock.send(poll, "").getField("sequencer"))
}

func TestLeavingTheQueue(t *testing.T) {
	lock := newContendedLock(t)
	target := " /v1/lock-queue/l?session_id=" + lock.waiterID
	joinQueue := func(number int) *apiResponse {
		return lock.send("POST /v1/lock-queue/l", formatClaim(lock.waiterID), formatRequestID(lock.waiterID, number, 1))
	}
	joinQueue(1).requireStatus(http.StatusNoContent)
	lock.send("DELETE"+target, "").requireStatus(http.StatusNoContent)
	joinQueue(1).requireStatus(http.StatusNoContent)
	lock.send("GET"+target, "").requireError(http.StatusConflict, "cancelled")

	// A cancellation overtakes its acquire.
	lock.send("DELETE"+target+"&acquire_number=2&release=true", "").requireStatus(http.StatusNoContent)
	joinQueue(2).requireError(http.StatusConflict, "cancelled")

	// A late copy of that cancellation does not affect the next claim.
	joinQueue(3).requireStatus(http.StatusNoContent)
	lock.release()
	lock.send("DELETE"+target+"&acquire_number=2&release=true", "").requireStatus(http.StatusNoContent)
	sequencer := lock.send("DELETE"+target+"&acquire_number=3", "").getField("sequencer")
	lock.send("GET /v1/locks/l?sequencer="+sequencer, "").requireSuccess()

	lock.send("DELETE"+target+"&acquire_number=3&release=true", "").requireStatus(http.StatusNoContent)
	require.Empty(t, lock.getLock("/l").Holders)
}
