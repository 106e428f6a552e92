package servertest

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

// Replica is one replica of a Cell, running or not.
type Replica struct {
	// Config may be changed while the replica is stopped.
	server.Config
	*localcell.Connection
	// Disk is the in-memory file system that holds the data directory.
	Disk *disktest.FS

	t   testing.TB
	log logBuffer
	// cancel is nil while the replica is stopped.
	cancel context.CancelFunc
	result chan error
}

func newReplica(t testing.TB, name string, addresses localcell.Addresses, peers map[string]string) *Replica {
	t.Helper()
	replica := &Replica{
		Connection: localcell.NewConnection(addresses.ClientAddress, nil), Disk: disktest.NewFS(), t: t,
		result: make(chan error, 1),
	}
	runtimeDirectory, err := os.MkdirTemp(continuity.DefaultDirectory, "lockcell-test-")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(runtimeDirectory)) })
	replica.Config = server.Config{
		Name: name, DataDirectory: "/data", RuntimeDirectory: runtimeDirectory, Peers: peers,
		PeerAddress: addresses.PeerAddress, ClientAddress: addresses.ClientAddress, HTTPAddress: addresses.HTTPAddress,
		Timing: consensus.DefaultTiming(), LogRetentionBytes: server.DefaultLogRetentionBytes,
		Storage: datadir.Options{FS: replica.Disk}, Logger: slog.New(slog.NewTextHandler(&replica.log, nil)),
	}
	return replica
}

// Start runs the replica in the background.
func (r *Replica) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	r.cancel = cancel
	go func(config server.Config) { r.result <- server.Run(ctx, config) }(r.Config)
}

// Stop stops a running replica as SIGTERM would, and requires that server.Run returns nil.
func (r *Replica) Stop() {
	r.t.Helper()
	if r.cancel == nil {
		return
	}
	r.cancel()
	r.cancel = nil
	select {
	case err := <-r.result:
		assert.NoError(r.t, err, "replica %s", r.Name)
	case <-time.After(celltest.Timeout):
		r.t.Errorf("replica %s did not stop within %v", r.Name, celltest.Timeout)
	}
	assert.NoError(r.t, errors.Join(r.Close(), r.waitUntilPortsAreClosed()))
}

// waitUntilPortsAreClosed lets the next Start listen. A child process of a parallel test holds a copy of every listener
// from its fork until its exec.
func (r *Replica) waitUntilPortsAreClosed() error {
	if _, usesSockets := r.Environment.(server.SystemEnvironment); !usesSockets {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), celltest.Timeout)
	defer cancel()
	return localcell.WaitUntil(ctx, "stop replica "+r.Name, func() error {
		for _, address := range []string{r.PeerAddress, r.ClientAddress, r.HTTPAddress} {
			if socket, err := r.Environment.Dial(ctx, address); err == nil {
				return errors.Join(errors.New(address+" accepts connections"), socket.Close())
			}
		}
		return nil
	})
}

// GetTerm returns the replica's Raft term, which grows with each election.
func (r *Replica) GetTerm() uint64 {
	r.t.Helper()
	status, err := r.GetStatus(celltest.NewContext(r.t))
	require.NoError(r.t, err)
	return status.Term
}

// ReadLog returns the log of all starts of the replica.
func (r *Replica) ReadLog() string {
	r.log.mutex.Lock()
	defer r.log.mutex.Unlock()
	return r.log.text.String()
}

type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}
