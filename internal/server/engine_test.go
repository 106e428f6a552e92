package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// The log is truncated up to the durable index.
func TestEntriesAppliedDuringTheStartDoNotCountAsDurable(t *testing.T) {
	s := &server{logger: slog.New(slog.DiscardHandler), config: Config{
		Name: "a", Peers: map[string]string{"a": "127.0.0.1:1"}, Timing: consensus.DefaultTiming(), Environment: SystemEnvironment{},
	}}
	options := datadir.Options{FS: vfs.NewMem(), FlushInterval: time.Hour}
	for flushedIndex, body := range []*logwire.Entry{{Initialize: &logwire.Initialize{Floor: 1000}}, {}} {
		directory, err := datadir.Open("/data", options)
		require.NoError(t, err)
		e, err := openEngine(t.Context(), s, directory, continuity.NewFile("", "/data", s.logger), replica.Confirmations{})
		require.NoError(t, err)
		_, err = e.machine.Apply([]state.Entry{{Index: uint64(flushedIndex + 1), Term: 1, Body: body}}, 0)
		require.NoError(t, err)
		e.startSpaceMonitor()
		assert.EqualValues(t, flushedIndex, directory.Store().DurableIndex())
		e.stop(nil)
		e.workers.Wait()
		require.NoError(t, directory.Close())
	}
}
