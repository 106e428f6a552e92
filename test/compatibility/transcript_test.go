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

// readTranscript returns the requests and the responses that writeTranscript has stored.
func readTranscript(t *testing.T, path string) (requests []*wire.Request, responses []*wire.Response) {
	t.Helper()
	transcript, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotEmpty(t, transcript)
	for lines := range slices.Chunk(slices.Collect(bytes.Lines(transcript)), 2) {
		request, response := &wire.Request{}, &wire.Response{}
		require.NoError(t, protojson.Unmarshal(lines[0], request))
		require.NoError(t, protojson.Unmarshal(lines[1], response))
		requests, responses = append(requests, request), append(responses, response)
	}
	return requests, responses
}

// requireTranscript requires that replica responds as recorded by writeTranscript.
func requireTranscript(t *testing.T, path string, replica *localcell.Replica) {
	t.Helper()
	requests, responses := readTranscript(t, path)
	for index, request := range requests {
		actual := protojson.Format(sendRequest(t, replica, request))
		require.Equal(t, protojson.Format(responses[index]), actual, "request %v", request)
	}
}

var numberPattern = regexp.MustCompile(`"\d+"`)

// requireRestoredTranscript is like requireTranscript for a cell whose counters have restarted at floor. The recorded
// cell had another floor, because that depends on the release and on the time of the restore.
func requireRestoredTranscript(t *testing.T, path string, replica *localcell.Replica, floor uint64) {
	t.Helper()
	requests, responses := readTranscript(t, path)
	recordedFloor := responses[0].Revision - restoreRevisionCount
	replaceFloor := func(quoted string) string {
		number, _ := strconv.ParseUint(strings.Trim(quoted, `"`), 10, 64)
		if number > recordedFloor && number < recordedFloor+1000 {
			return fmt.Sprintf(`"%d"`, number-recordedFloor+floor)
		}
		return quoted
	}
	for index, request := range requests {
		expected := numberPattern.ReplaceAllStringFunc(protojson.Format(responses[index]), replaceFloor)
		require.Equal(t, expected, protojson.Format(sendRequest(t, replica, request)), "request %v", request)
	}
}
