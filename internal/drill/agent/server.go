package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/system"
)

const (
	// DefaultPort is the port on which an agent listens unless told otherwise.
	DefaultPort        = 7300
	maxConnectionCount = 64
)

// Config is chosen by the operator of the agent's machine, never by a runner.
type Config struct {
	Systems []system.System
	// Executable is the program that has the subcommands "drill worker" and "drill proxy".
	Executable string
	// ServerExecutable becomes system.Launch.Executable.
	ServerExecutable string
	// DataDirectory receives one temporary directory for each run.
	DataDirectory string
	// ResultDirectory, if set, receives histories, logs and profiles directly and is not deleted.
	ResultDirectory string
	// FirstPort and LastPort bound the ports of replicas. If both are 0, the kernel selects them.
	FirstPort, LastPort int
	Logger              *slog.Logger
}

// Server executes one run at a time, so that runs do not distort each other's measurements.
type Server struct {
	config    Config
	runPermit *semaphore.Weighted
}

// NewServer returns an idle agent.
func NewServer(config Config) *Server {
	return &Server{config: config, runPermit: semaphore.NewWeighted(1)}
}

// Serve accepts runners that authenticate under tlsConfig. It returns when ctx has ended and the
// current run is cleaned up.
func (s *Server) Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	permits := semaphore.NewWeighted(maxConnectionCount)
	for permits.Acquire(ctx, 1) == nil {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			return err
		}
		connections.Go(func() {
			defer permits.Release(1)
			s.serveRunner(ctx, tls.Server(conn, tlsConfig))
		})
	}
	return nil
}

func (s *Server) serveRunner(ctx context.Context, conn *tls.Conn) {
	defer conn.Close()
	logger := s.config.Logger.With("runner", conn.RemoteAddr().String())
	handshakeCtx, cancel := context.WithTimeout(ctx, IdleTimeout)
	defer cancel()
	if err := conn.HandshakeContext(handshakeCtx); err != nil {
		logger.Warn("connection rejected", "error", err)
		return
	}
	logger.Info("runner connected")
	if err := s.ServeConnection(ctx, conn, IdleTimeout); err != nil {
		logger.Error("cleanup failed", "error", err)
		return
	}
	logger.Info("runner disconnected; its processes and files are removed")
}

// ServeConnection executes the run of an authenticated runner. When conn or ctx ends, or conn is
// silent for an idleTimeout above 0, it kills the processes of the run and deletes its files.
func (s *Server) ServeConnection(ctx context.Context, conn net.Conn, idleTimeout time.Duration) error {
	ctx, serverConn := control.NewServerConn(ctx, conn, idleTimeout)
	handler := &service{ctx: ctx, server: s}
	err := serverConn.Serve("Agent", handler)
	if run := handler.run.Load(); run != nil {
		defer s.runPermit.Release(1)
		err = errors.Join(err, run.close())
	}
	return err
}
