package state

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// FuzzValidatedRequests checks that no series of valid requests fails Apply or leaves a state that
// cannot be opened. Such a request would stop every replica. Each script is one seed.
func FuzzValidatedRequests(f *testing.F) {
	scriptPaths, err := filepath.Glob("testdata/scripts/*")
	require.NoError(f, err)
	for _, path := range scriptPaths {
		script, err := os.ReadFile(path)
		require.NoError(f, err)
		batch := new(logwire.CommandBatch)
		for line := range strings.Lines(string(script)) {
			if request := new(wire.Request); prototext.Unmarshal([]byte(line), request) == nil &&
				request.Operation != nil {
				batch.Commands = append(batch.Commands,
					&logwire.Command{Request: request, Token: 500, Caller: &logwire.Caller{Operator: true}})
			}
		}
		f.Add(wire.AppendMessage(nil, batch))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		batch := new(logwire.CommandBatch)
		if batch.UnmarshalVT(data) != nil {
			return
		}
		h := newHarness(t, 0)
		h.tx.Bounds = smallBounds
		for _, command := range batch.Commands {
			if wire.ValidateRequest(command.Request) == nil {
				require.NotEqual(t, wire.Code_UNAVAILABLE, h.Read(command.Request, command.Caller).Error.GetCode())
				entry := newLogEntry(command.Caller, command.Request)
				entry.ClockAdvanceNs = int64(uint16(command.Token)) * int64(time.Millisecond)
				require.Len(t, h.applyLogEntry(entry), 1)
			}
		}
		expected := h.Position()
		h.reopen()
		require.Equal(t, expected, h.Position())
	})
}
