package localcell

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	terminateTimeout = 30 * time.Second
	logTailBytes     = 2000
)

// Addresses are the HOST:PORT addresses on which a replica listens.
type Addresses struct {
	PeerAddress   string
	ClientAddress string
	HTTPAddress   string
}

// BuildServeArguments returns the command line of a replica. peers holds NAME=HOST:PORT entries.
// The replica gets --insecure if it could not start on this machine otherwise.
func BuildServeArguments(name, dataDirectory string, listen Addresses, peers []string) []string {
	arguments := []string{
		"serve", "--name=" + name, "--data-dir=" + dataDirectory, "--peers=" + strings.Join(peers, ","),
		"--listen-peer=" + listen.PeerAddress, "--listen-client=" + listen.ClientAddress, "--listen-http=" + listen.HTTPAddress,
	}
	if localuser.CheckSupport() != nil {
		arguments = append(arguments, "--insecure")
	}
	return arguments
}

// Replica is one replica of a local cell, running or not. Its methods are safe for concurrent use,
// except that calls of Start must not overlap.
type Replica struct {
	Name string
	Addresses
	DataDirectory string
	// ProcessConfig may be changed before Start.
	ProcessConfig

	connection *Connection
	process    atomic.Pointer[Process]
}

// Start starts the replica process and returns without waiting until it listens.
func (r *Replica) Start() error {
	if r.IsRunning() {
		return fmt.Errorf("replica %s is already running", r.Name)
	}
	process, err := StartProcess(r.ProcessConfig)
	if err != nil {
		return fmt.Errorf("replica %s: %w", r.Name, err)
	}
	r.process.Store(process)
	return nil
}

// Process returns the most recently started process of the replica.
func (r *Replica) Process() *Process { return r.process.Load() }

// IsRunning reports whether the replica has a process, paused or not.
func (r *Replica) IsRunning() bool {
	process := r.Process()
	return process != nil && !process.HasExited()
}

// Kill sends SIGKILL and waits until the process has exited.
func (r *Replica) Kill() error { return r.Process().Kill() }

// Terminate sends SIGTERM and waits. It returns an error unless the process exits with status 0.
func (r *Replica) Terminate() error { return r.Process().Terminate(terminateTimeout) }

// Pause sends SIGSTOP and waits until the process has stopped.
func (r *Replica) Pause() error { return r.Process().Pause() }

// Resume sends SIGCONT.
func (r *Replica) Resume() error { return r.Process().Signal(syscall.SIGCONT) }

// Call sends one request to the replica, without retries. See Connection.Call.
func (r *Replica) Call(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	return r.connection.Call(ctx, request)
}

// GetStatus returns the status that the replica reports about itself.
func (r *Replica) GetStatus(ctx context.Context) (*wire.ReplicaStatus, error) {
	return r.connection.GetStatus(ctx)
}

// ReadLogTail returns the end of the log file at path, for error messages.
func ReadLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, min(info.Size(), logTailBytes))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}
