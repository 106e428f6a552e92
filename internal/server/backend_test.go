package server

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// startBackend runs an uninitialized replica that has no peers and no client ports.
func startBackend(t *testing.T) *server {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &server{
		directory: &directoryExchange{},
		config:    Config{Name: "a", DataDirectory: t.TempDir(), Peers: map[string]string{"a": listener.Addr().String()}, Timing: consensus.DefaultTiming()},
		logger:    slog.New(slog.DiscardHandler), gatewayNonce: 1, loopEnded: make(chan struct{}),
	}
	s.config.Environment = SystemEnvironment{}
	s.metrics = newMetrics(s)
	s.startMesh(listener)
	s.startFrontend()
	ctx, stop := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { assert.NoError(t, s.superviseEngine(ctx)) })
	stopLoop := s.startLoop()
	t.Cleanup(func() {
		stop()
		tasks.Wait()
		s.service.Close()
		stopLoop()
		require.NoError(t, s.mesh.Close())
	})
	waitForRole(t, s, wire.RoleUninitialized)
	return s
}

func waitForRole(t *testing.T, s *server, expected string) {
	t.Helper()
	require.Eventually(t, func() bool { return s.getStatus().Role == expected }, time.Minute, pollInterval)
}

func TestInterruptedInitializationIsAnUnknownOutcome(t *testing.T) {
	s := startBackend(t)
	s.retiring.Store(true)
	response := s.initializeCell(&wire.InitializeCell{})
	waitForRole(t, s, wire.RolePrimary)
	require.Equal(t, wire.Code_OUTCOME_UNKNOWN, response.GetError().GetCode())
}

func TestBackupRequiresTheReadIndex(t *testing.T) {
	s := startBackend(t)
	s.initializeCell(&wire.InitializeCell{})
	waitForRole(t, s, wire.RolePrimary)
	commitIndex := s.getStatus().CommitIndex
	usage := s.service.Execute(t.Context(), &wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{}}}, nil).GetUsage()
	require.GreaterOrEqual(t, usage.GetReadIndex(), commitIndex)
	require.NoError(t, s.writeBackup(t.Context(), io.Discard, usage.ReadIndex))
	require.ErrorIs(t, s.writeBackup(t.Context(), io.Discard, usage.ReadIndex+1000), errStateClosed)
}
