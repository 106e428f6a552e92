package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type eventReader struct {
	t     *testing.T
	lines *bufio.Scanner
}

// eventBlock is one block of server-sent events.
type eventBlock struct {
	id, name, comment string
	data              map[string]any
}

// openWatch returns once the watch has started.
func (c *apiClient) openWatch(target string, headers ...string) *eventReader {
	c.t.Helper()
	response, err := c.client.Do(c.newRequest(c.t.Context(), "GET /v1/watch"+target, nil, headers...)) //nolint:bodyclose // the test's context closes it
	require.NoError(c.t, err)
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	require.Equal(c.t, "text/event-stream", response.Header.Get("Content-Type"))
	reader := &eventReader{t: c.t, lines: bufio.NewScanner(response.Body)}
	require.NotEmpty(c.t, reader.readBlock().id)
	return reader
}

func (r *eventReader) readBlock() eventBlock {
	r.t.Helper()
	var block eventBlock
	for r.lines.Scan() {
		switch field, value, hasField := strings.Cut(r.lines.Text(), ": "); {
		case !hasField:
			return block
		case field == "id":
			block.id = value
		case field == "event":
			block.name = value
		case field == "data":
			require.NoError(r.t, json.Unmarshal([]byte(value), &block.data))
		default:
			block.comment = value
		}
	}
	r.t.Fatalf("the event stream ended: %v", r.lines.Err())
	return block
}

func (r *eventReader) readEvent() eventBlock {
	r.t.Helper()
	block := r.readBlock()
	for block.data == nil {
		block = r.readBlock()
	}
	if block.name != "error" {
		require.NoError(r.t, getDescription().Components.Schemas["Event"].Value.VisitJSON(block.data))
	}
	return block
}

func TestWatchResumesAfterWholeRevisions(t *testing.T) {
	cell, api := startCellForFaults(t)
	start := api.send("GET /v1/directories/d", "").getField("revision")
	api.send("PUT /v1/files/dd", "").requireSuccess()
	revision := api.send("POST /v1/transactions",
		`{"operations": [{"type": "put", "path": "/d/a", "content": ""}, {"type": "put", "path": "/d/b", "content": ""}]}`).getField("revision")

	events := api.openWatch("/d?recursive=true&after_revision=" + start)
	first, second := events.readEvent(), events.readEvent()
	require.Equal(t, map[string]any{"type": "file_created", "path": "/d/a", "revision": revision, "cause": "requested"}, first.data)
	require.Empty(t, first.id)
	require.Equal(t, revision, second.id)

	cell.RestartPrimary()
	api.send("DELETE /v1/files/d/a", "").requireSuccess()
	for _, replica := range cell.Replicas {
		resumed := connectToReplica(t, replica).openWatch("/d?recursive=true&after_revision="+start, "Last-Event-ID: "+second.id)
		require.Equal(t, "file_deleted", resumed.readEvent().data["type"])
	}
	replayed := connectToReplica(t, cell.Replicas[0]).openWatch("/d?recursive=true&after_revision=" + start)
	for _, expectedType := range []string{"file_created", "file_created", "file_deleted"} {
		require.Equal(t, expectedType, replayed.readEvent().data["type"])
	}
	failure := api.send("GET /v1/watch/d?after_revision=1", "").requireError(http.StatusGone, "history_compacted")
	oldest := api.openWatch(fmt.Sprint("/d?recursive=true&after_revision=", uint64(failure.OldestRevision)))
	require.NotZero(t, failure.OldestRevision)
	require.Equal(t, "file_created", oldest.readEvent().data["type"])
}

func TestLockWatchSendsEventsAndHeartbeats(t *testing.T) {
	t.Parallel()
	api := startSingleReplica(t) // A slow election would end the stream.
	events := api.openWatch("/l?locks=true")
	sequencer := api.acquireLock("/l", api.createSession(""))
	require.Equal(t, sequencer, events.readEvent().data["sequencer"])
	for block := events.readBlock(); block.comment != "heartbeat"; block = events.readBlock() {
		require.Nil(t, block.data)
	}
}
