package echo

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/frameconn"
)

// meanFileBytes is the mean size of the reference load's files.
const meanFileBytes = 860

var errConnectionEnded = errors.New("the connection to the echo server has ended")

// Connection sends concurrent requests to an echo server.
type Connection struct {
	frames   *frameconn.Conn
	lifetime context.Context

	mutex   sync.Mutex
	lastTag uint64
	pending map[uint64]chan struct{}
}

// NewConnection takes ownership of socket.
func NewConnection(socket net.Conn) *Connection {
	lifetime, endLifetime := context.WithCancel(context.Background())
	c := &Connection{
		frames: frameconn.New(socket, connectionOptions), lifetime: lifetime, pending: make(map[uint64]chan struct{}),
	}
	go func() {
		defer endLifetime()
		for reply, isValid := readMessage(c.frames); isValid; reply, isValid = readMessage(c.frames) {
			c.mutex.Lock()
			if answered := c.pending[reply.tag]; answered != nil {
				close(answered)
				delete(c.pending, reply.tag)
			}
			c.mutex.Unlock()
		}
	}()
	return c
}

// Exchange makes one round trip with payloads of the given sizes.
func (c *Connection) Exchange(ctx context.Context, requestBytes, replyBytes int) error {
	answered := make(chan struct{})
	c.mutex.Lock()
	c.lastTag++
	request := message{tag: c.lastTag, paddingBytes: requestBytes, replyPaddingBytes: replyBytes}
	c.pending[request.tag] = answered
	c.mutex.Unlock()
	if err := c.frames.Send(request); err != nil {
		return err
	}
	select {
	case <-answered:
		return nil
	case <-c.lifetime.Done():
		return errConnectionEnded
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Abort closes the connection.
func (c *Connection) Abort() { _ = c.frames.Close() }

type driver struct{}

// client makes one round trip for each operation, and computes the result that the task expects.
type client struct{ *Connection }

func (driver) Connect(ctx context.Context, config workload.ClientConfig) (workload.Client, error) {
	socket, err := config.Dial(ctx, config.Replicas[rand.N(len(config.Replicas))].ClientAddress)
	if err != nil {
		return nil, err
	}
	c := client{NewConnection(socket)}
	go func() {
		// These round trips correspond to lease renewals.
		interval := config.SessionLease / 3
		for delay := rand.N(interval); clock.Sleep(c.lifetime, delay) == nil; delay = interval {
			_ = c.Exchange(c.lifetime, 0, 0) // A failure also fails the timed operations.
		}
	}()
	return c, nil
}

func (c client) Get(ctx context.Context, path string) ([]byte, error) {
	if !strings.HasSuffix(path, workload.AbsentFileSuffix) {
		return nil, c.Exchange(ctx, len(path), meanFileBytes)
	}
	if err := c.Exchange(ctx, len(path), 0); err != nil {
		return nil, err
	}
	return nil, workload.ErrNotFound
}

func (c client) Put(ctx context.Context, write workload.Write) error {
	return c.Exchange(ctx, len(write.Path)+len(write.Content), 0)
}

func (c client) Delete(ctx context.Context, path string) error { return c.Exchange(ctx, len(path), 0) }

func (c client) Watch(ctx context.Context, path string) error { return c.Exchange(ctx, len(path), 0) }

func (client) CreateFiles(context.Context, []workload.File) error { return nil }

func (c client) OpenSession(context.Context) (workload.Session, error) { return c, nil }

func (c client) Acquire(ctx context.Context, path string, _ func()) (workload.Lock, error) {
	return &lock{connection: c.Connection, path: path}, c.Exchange(ctx, len(path), 0)
}

func (c client) Close(context.Context) error { return c.frames.Close() }

type lock struct {
	connection *Connection
	path       string
	isReleased atomic.Bool
}

func (l *lock) Check(ctx context.Context) error {
	err := l.connection.Exchange(ctx, len(l.path), 0)
	if err == nil && l.isReleased.Load() {
		return workload.ErrStaleLock
	}
	return err
}

func (l *lock) Release(ctx context.Context) error {
	l.isReleased.Store(true)
	return l.connection.Exchange(ctx, len(l.path), 0)
}
