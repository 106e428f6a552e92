package workload

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// A Driver maps the rejections of its system to these errors.
var (
	ErrNotFound       = errors.New("file not found")
	ErrExists         = errors.New("file exists")
	ErrStaleLock      = errors.New("stale sequencer")
	ErrSessionExpired = errors.New("session expired")
)

// Driver connects workers to the system under test. The workload records latencies and worker faults.
// A Driver whose system is to be checked records the calls and replies.
type Driver interface {
	// Connect returns a Client with its own connections. ctx bounds only the call.
	Connect(ctx context.Context, config ClientConfig) (Client, error)
}

// ClientConfig describes one Client.
type ClientConfig struct {
	// WorkerID is the value of history.Record.Worker.
	WorkerID uint64
	// RecordFlags is added to every record of a call.
	RecordFlags history.Flags
	History     *history.Writer

	// Replicas has one element if IsPinned is set.
	Replicas []Replica
	IsPinned bool
	// Zone is that of the worker, or "".
	Zone           string
	Protocol       string
	DisableHedging bool
	StaysOnPrimary bool
	SessionLease   time.Duration
	// Dial must open every connection of the Client, so that worker faults apply to it.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Client is one client of the system under test. It is safe for concurrent use. Every method retries
// until it has a result or ctx ends. Reads are linearizable.
type Client interface {
	// Get returns the content of a file, or ErrNotFound.
	Get(ctx context.Context, path string) ([]byte, error)
	Put(ctx context.Context, write Write) error
	Delete(ctx context.Context, path string) error
	// CreateFiles writes new files of one directory in one transaction.
	CreateFiles(ctx context.Context, files []File) error
	// Watch returns once it has opened a watch on a file. The Client consumes the events until it ends.
	Watch(ctx context.Context, path string) error
	// OpenSession returns a session that is renewed until the Client ends.
	OpenSession(ctx context.Context) (Session, error)
	// Close ends the sessions and then the Client.
	Close(ctx context.Context) error
	// Abort ends the Client without sending anything, as a crash does.
	Abort()
}

// AuditPageTimeout bounds one page of a listing. The whole listing has no timeout, because it grows with the fleet.
const AuditPageTimeout = setupTimeout

// Auditor is implemented by the clients of a Driver that records calls. Its methods apply AuditPageTimeout.
type Auditor interface {
	// ListFiles records every file below directory, and returns the revision of the last page.
	ListFiles(ctx context.Context, directory string) (revision uint64, err error)
	// ListLocks records the holders of every lock below directory, and counts the held locks.
	ListLocks(ctx context.Context, directory string) (heldCount int, err error)
}

// GroupClient is implemented by the clients that support package client/shards.
type GroupClient interface {
	// JoinGroup returns the function that hands the member's shards over and leaves the group.
	JoinGroup(ctx context.Context, group Group, worker GroupWorker) (drain func(context.Context) error, err error)
	// CountSettledShards counts the shards that are served and not moving.
	CountSettledShards(ctx context.Context, group Group) (int, error)
	ResizeGroup(ctx context.Context, group Group) error
	LimitShardsPerWorker(ctx context.Context, group Group, shardCount int) error
	SetShardCosts(ctx context.Context, group Group, costs map[int]int) error
	CordonZone(ctx context.Context, group Group, zone int) error
	// FollowShardTable returns once it has loaded the group's table, which it follows until the Client ends.
	FollowShardTable(ctx context.Context, group Group) (getOwnerName func(shardIndex int) string, err error)
}

// Group is a shard group.
type Group struct {
	Path       string
	ShardCount int
}

// GroupWorker is the identity and the behavior of one worker of a group.
type GroupWorker struct {
	Name, Host string
	Zone       int
	// Prepare is a shards.PrepareFunc.
	Prepare func(ctx context.Context, shardIndex int) error
	// Start precedes each call of Serve. The worker reports its error as a failure, and does not serve the shard.
	Start func(shardIndex int) error
	Serve ShardHandler
}

// ShardHandler is a shards.Handler. It must not release fence.
type ShardHandler func(ctx context.Context, shardIndex int, fence Lock)

// File is a path and its content.
type File struct {
	Path    string
	Content []byte
}

// Write creates or overwrites a file.
type Write struct {
	File
	// IsCreate makes the write fail with ErrExists if the file exists.
	IsCreate bool
	// Fence, if set, is a Lock of the same Client. The write fails with ErrStaleLock unless the system,
	// not the client library, finds that grant current.
	Fence Lock
	// CounterValue, if not 0, declares Content to be the next value of a counter.
	CounterValue uint64
}

// Session owns locks. The caller makes at most one claim on each path at a time.
type Session interface {
	// Acquire waits for an exclusive lock. If another session holds it, Acquire calls onQueued once,
	// on the calling goroutine, before it waits.
	Acquire(ctx context.Context, path string, onQueued func()) (Lock, error)
}

// Lock is one grant.
type Lock interface {
	// Check asks the system whether the grant is current, and returns ErrStaleLock if not.
	Check(ctx context.Context) error
	Release(ctx context.Context) error
}
