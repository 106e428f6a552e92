// Package poller lets one goroutine, the loop, serve many framed sockets without blocking on any.
//
// A *net.TCPConn is removed from the Go runtime's poller and served by level-triggered epoll, so
// that a packet wakes no thread while the loop works or sleeps. Any other net.Conn is served by goroutines.
// A Poller that has only such sockets blocks on channels alone, as testing/synctest requires.
//
// See journal/decisions/socket-poller.md.
package poller

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

// Poller is a set of sockets. Add and Wake are safe for concurrent use. All other methods, and those of
// the added sockets, belong to the loop.
type Poller struct {
	sockets map[*Socket]struct{}
	ready   []*Socket
	writers sync.WaitGroup
	wakeups chan struct{}
	// All sockets share these buffers, so that an idle one holds none.
	received, decrypted, encrypted []byte
	// parent and hasReadySocket belong to a result of NewChild.
	parent         *Poller
	hasReadySocket atomic.Bool

	mutex sync.Mutex
	// epoll is nil until the first TCP connection arrives. Only the loop writes it.
	epoll *epoll
	// posted holds the sockets that other goroutines have added or found ready.
	posted                       []*Socket
	isWaiting, isWoken, isClosed bool
}

// driver is the non-blocking interface of a connection. read and write return 0 and nil if they would block.
type driver interface {
	read(destination []byte) (int, error)
	write(data []byte) (int, error)
	// setInterest selects the conditions that make the socket ready for as long as they hold.
	setInterest(isReading, isWriting bool) error
	close()
}

// New returns an empty Poller.
func New() *Poller {
	return &Poller{sockets: map[*Socket]struct{}{}, wakeups: make(chan struct{}, 1)}
}

// Add transfers socket to the loop, whose next Wait returns it. After Close it closes socket.
func (p *Poller) Add(socket *Socket) {
	_ = socket.raw.SetDeadline(time.Time{}) // The first read reports a closed connection.
	if !p.post(socket) {
		_ = socket.raw.Close()
	}
}

// Wake ends the current Wait, or else the next. It makes a system call only if the loop is blocked in Wait.
func (p *Poller) Wake() { p.post(nil) }

func (p *Poller) post(socket *Socket) (isOpen bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if socket != nil && !p.isClosed {
		p.posted = append(p.posted, socket)
	}
	if p.isWaiting && !p.isWoken {
		switch {
		case p.parent != nil:
			p.notifyParent()
		case p.epoll != nil:
			p.epoll.wake()
		default:
			wakeup.Notify(p.wakeups)
		}
	}
	p.isWoken = true
	return !p.isClosed
}

// Wait blocks until a socket is ready, Wake is called or timeout has passed, and can return earlier. It does
// not block if timeout <= 0. It continues incomplete flushes, and returns each socket that is new, has input,
// has failed or has made progress with such a flush. The caller calls ReadFrames on each. The result is
// valid until the next Wait.
func (p *Poller) Wait(timeout time.Duration) []*Socket {
	p.repostReadySockets()
	p.mutex.Lock()
	if p.isWoken || timeout < 0 {
		timeout = 0
	}
	p.isWaiting = timeout > 0
	p.mutex.Unlock()

	if p.epoll != nil {
		p.epoll.wait(timeout, p.markReady)
	} else if timeout > 0 {
		select {
		case <-p.wakeups:
		case <-time.After(timeout):
		}
	}

	p.collectPosted()
	for _, socket := range p.ready {
		socket.isReady = false
		socket.writeBacklog()
	}
	return p.ready
}

// repostReadySockets ends the use of the latest result of Wait. It posts the sockets with goroutines that are still ready,
// as level-triggered epoll would.
func (p *Poller) repostReadySockets() {
	for _, socket := range p.ready {
		if _, usesGoroutines := socket.driver.(*goroutineDriver); usesGoroutines {
			socket.updateInterest()
		}
	}
	clear(p.ready)
	p.ready = p.ready[:0]
}

func (p *Poller) collectPosted() {
	p.mutex.Lock()
	posted := p.posted
	p.posted, p.isWaiting, p.isWoken = nil, false, false
	p.mutex.Unlock()
	for _, socket := range posted {
		if socket.poller == nil {
			p.register(socket)
		}
		p.markReady(socket)
	}
}

func (p *Poller) register(socket *Socket) {
	socket.poller, p.sockets[socket] = p, struct{}{}
	if socket.driver = p.newEpollDriver(socket); socket.driver == nil {
		socket.driver = newGoroutineDriver(socket)
	}
}

func (p *Poller) markReady(socket *Socket) {
	if !socket.isReady && !socket.isClosed {
		socket.isReady = true
		p.ready = append(p.ready, socket)
	}
}

// Close closes all sockets. Only Add and Wake may be called afterwards.
func (p *Poller) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.collectPosted()
	for socket := range p.sockets {
		socket.Close()
	}
	if p.epoll != nil {
		p.epoll.close()
	}
	p.writers.Wait()
}
