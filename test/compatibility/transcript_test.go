package compatibility

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// sendRequest returns the response of replica, without the values that depend on the time.
func sendRequest(t *testing.T, replica *localcell.Replica, request *wire.Request) *wire.Response {
	t.Helper()
	response, err := replica.Call(celltest.NewContext(t), request)
	require.NoError(t, err)
	response.Credit = nil // It belongs to the connection.
	if rejection := response.GetError(); rejection != nil {
		rejection.Message = ""
	}
	switch result := response.Result.(type) {
	case *wire.Response_Session:
		result.Session.RemainingMs = min(result.Session.RemainingMs, 1)
		result.Session.EphemeralFileCount, result.Session.AwaitedLockCount = 0, 0 // No transcript has these fields.
	case *wire.Response_Lock:
		result.Lock.DelayRemainingMs = min(result.Lock.DelayRemainingMs, 1)
	case *wire.Response_Usage:
		result.Usage.ReadIndex = 0
	case *wire.Response_LockHistory:
		for _, event := range result.LockHistory.Events {
			if event.Cause == wire.Event_CELL_RESTORED {
				event.TimeUnixUs = 0
			}
		}
	}
	return response
}

// writeTranscript stores each of requests and the response of replica as two lines of JSON.
func writeTranscript(t *testing.T, path string, replica *localcell.Replica, requests []*wire.Request) {
	t.Helper()
	var transcript bytes.Buffer
	for _, request := range requests {
		for _, message := range []proto.Message{request, sendRequest(t, replica, request)} {
			encoded, err := protojson.Marshal(message)
			require.NoError(t, err)
			require.NoError(t, json.NewEncoder(&transcript).Encode(json.RawMessage(encoded)))
		}
	}
	require.NoError(t, os.WriteFile(path, transcript.Bytes(), 0o600))
}

// requireTranscript requires that replica responds as recorded by writeTranscript.
func requireTranscript(t *testing.T, path string, replica *localcell.Replica) {
	t.Helper()
	requireShiftedTranscript(t, path, replica, 0)
}

var numberPattern = regexp.MustCompile(`"\d+"`)

// requireShiftedTranscript expects every counter that the cell has issued since its restore to be higher by shift.
func requireShiftedTranscript(t *testing.T, path string, replica *localcell.Replica, shift uint64) {
	t.Helper()
	addShift := func(quoted string) string {
		if number, _ := strconv.ParseUint(strings.Trim(quoted, `"`), 10, 64); number > restoredFloor && number < restoredFloor+1000 {
			return fmt.Sprintf(`"%d"`, number+shift)
		}
		return quoted
	}
	transcript, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotEmpty(t, transcript)
	for lines := range slices.Chunk(slices.Collect(bytes.Lines(transcript)), 2) {
		request, expected := &wire.Request{}, &wire.Response{}
		require.NoError(t, protojson.Unmarshal(lines[0], request))
		require.NoError(t, protojson.Unmarshal(lines[1], expected))
		shifted := numberPattern.ReplaceAllStringFunc(protojson.Format(expected), addShift)
		require.Equal(t, shifted, protojson.Format(sendRequest(t, replica, request)), "request %s", lines[0])
	}
}
