package state

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const populateBatchSize = 1000

func formatShardPath(index int) string { return fmt.Sprint("/dispatch/shards/", index) }

// populateFleet creates sessionCount sessions, of which every two hold and wait for one lock.
// sessionCount is a multiple of populateBatchSize.
func populateFleet(h *harness, sessionCount int) { populateFleetAs(h, sessionCount, nil, nil) }

// populateFleetAs is populateFleet for sessions that belong to caller and have secret. It returns the first session ID.
func populateFleetAs(h *harness, sessionCount int, caller *logwire.Caller, secret []byte) uint64 {
	firstID := h.tx.Header.SessionID + 1
	for start := 0; start < sessionCount; start += populateBatchSize {
		var requests []*wire.Request
		for index := start; index < start+populateBatchSize; index++ {
			id := firstID + uint64(index)
			acquire := newRequest(&wire.Acquire{
				Path: formatShardPath(index / 2), SessionId: id, Wait: true, Value: []byte("worker.example:9000"),
			})
			acquire.Id = &wire.RequestId{SessionId: id, Number: 1}
			requests = append(requests, newRequest(&wire.CreateSession{
				Name: fmt.Sprint("worker-", index), Nonce: fmt.Appendf(nil, "%016d", index),
			}), acquire)
		}
		for _, request := range requests {
			request.SessionSecret = secret
		}
		for _, response := range h.applyLogEntry(newLogEntry(caller, requests...)) {
			require.Nil(h.t, response.Error)
		}
		h.events = nil
	}
	return firstID
}
