package frontend

import (
	"errors"
	"time"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// A connection gets readBudgetBytes in a round, and more only to complete a large frame.
	readBudgetBytes  = 32 << 10
	writeBudgetBytes = 1 << 20
)

// connection is one client connection of the framed protocol or of HTTP/2. After its setup it belongs to its loop.
type connection struct {
	client     gateway.Client
	remoteHost string
	zonePath   ZonePath
	loop       *socketLoop
	socket     *poller.Socket
	// http2 is nil for the framed protocol.
	http2 *http2Connection
	// hello is what the client has received. It is nil once the loop has the connection.
	hello *wire.ServerHello
	// userDenial, if not nil, answers every request that does not ask for the replica's health.
	userDenial *wire.Error
	// release frees the connection's slot.
	release func()

	// chargedBytes is the part of the socket's buffers that the Gateway counts, and unchargedBytes the rest.
	chargedBytes, unchargedBytes int
	// stalledBytes were buffered stalledSweepCount sweeps ago, and still are.
	stalledBytes, stalledSweepCount int
	// idleDuration is counted in sweeps, so that a pause of this process does not count.
	lastFrameAt, idleDuration       time.Duration
	flushedAt                       time.Duration
	batch                           gateway.ReplyBatch
	isUnflushed, isProbed, isClosed bool
}

func (c *connection) readRequests() {
	if hello := c.hello; hello != nil {
		c.hello, c.loop.connections[c] = nil, struct{}{}
		c.loop.addInput(input{run: func(core *gateway.Gateway) { core.Connect(&c.client, hello) }}, true)
	}
	c.socket.BudgetBytes = min(readBudgetBytes+c.socket.BufferedBytes()-c.socket.QueuedBytes(), writeBudgetBytes)
	err := c.readSocket()
	c.socket.BudgetBytes = writeBudgetBytes
	if errors.Is(err, framing.ErrTooLarge) {
		c.sendError(gateway.Origin{}, wire.NewError(wire.Code_TOO_LARGE, "%v", err))
	}
	if err != nil {
		c.close()
	}
	c.updateMemory()
}

func (c *connection) readSocket() error {
	if c.http2 != nil {
		return c.http2.readFrames()
	}
	return c.socket.ReadFrames(c.handleFrame)
}

// recordInput notes that the client is active and has sent sizeBytes.
func (c *connection) recordInput(sizeBytes int) {
	l := c.loop
	if c.lastFrameAt != l.now {
		l.recentInputs = append(l.recentInputs, inputRecord{c, l.now})
	}
	c.lastFrameAt, c.idleDuration = l.now, 0
	c.stalledBytes -= sizeBytes
}

func (c *connection) handleFrame(frame []byte) {
	l := c.loop
	c.recordInput(len(frame))
	c.countBytes(len(frame))
	request, err := decodeRequest(frame)
	if err != nil {
		c.sendError(gateway.Origin{Tag: request.Tag}, err)
		return
	}
	if c.userDenial != nil && request.GetGetStatus() == nil && request.GetPing() == nil {
		err = c.userDenial
	} else if err = checkRequest(request, c.client.Caller); err == nil {
		call := l.service.newCall(&c.client, request, l.now)
		if call.Timeline != nil {
			call.ArrivedAt, call.Timeline.SocketWait = l.service.readClock(), c.socket.ReadInputAge()
		}
		c.batch.AddRequest(call)
		l.addInput(input{request: call}, true)
		return
	}
	c.sendError(gateway.Origin{Client: &c.client, Tag: request.Tag, Operation: request.Describe().Name, ArrivedAt: l.now}, err)
}

func (c *connection) sendError(origin gateway.Origin, failure *wire.Error) {
	c.sendReply(gateway.Reply{Origin: origin, Response: &wire.Response{Tag: origin.Tag, Error: failure}, IsLast: true})
}

// sendReply closes the connection if it cannot send reply, so that no client waits for a response that was dropped.
func (c *connection) sendReply(reply gateway.Reply) {
	c.loop.service.observeReply(reply)
	if c.isClosed || reply.IsCancelled {
		return
	}
	if reply.ChargedBytes > wire.MaxClientFrameBytes {
		c.evict("a response exceeds the size of a frame")
		return
	}
	if reply.Response.GetBackup() != nil {
		c.idleDuration = 0 // The client of a backup sends nothing, and gets a chunk only after it has read earlier ones.
	}
	if s := c.loop.service; reply.Timeline != nil {
		reply.Response.Timing = s.config.Entries.SplitLatency(reply.Timeline, s.readClock()-reply.ArrivedAt)
	}
	queuedBytes := c.socket.QueuedBytes()
	c.socket.Append(reply.Response)
	c.countBytes(c.socket.QueuedBytes() - queuedBytes)
	c.chargedBytes += reply.ChargedBytes
	c.batch.AddReply(reply, c.loop.now)
	if reply.Tag == 0 && reply.Response.Error != nil {
		c.socket.Flush()
		c.close()
	} else {
		c.markUnflushed()
	}
}

func (c *connection) markUnflushed() {
	if !c.isUnflushed {
		c.isUnflushed, c.loop.unflushed = true, append(c.loop.unflushed, c)
	}
}

func (c *connection) maybeFlush() (isFlushed bool) {
	l := c.loop
	if l.now < c.batch.GetWriteTime(c.socket.QueuedBytes()) {
		return false
	}
	if c.isUnflushed = false; !c.isClosed {
		c.batch.RecordWrite()
		c.socket.Flush()
		c.socket.DelayAcknowledgements()
		c.flushedAt = l.now
		c.updateMemory()
		l.maybeStartProbe(c)
	}
	return true
}

// evict ignores a connection that is closed, or that is still being set up.
func (c *connection) evict(reason string) {
	if _, isServed := c.loop.connections[c]; isServed {
		c.close()
		c.loop.service.recordEviction(&c.client, reason)
	}
}

func (c *connection) close() {
	if c.isClosed {
		return
	}
	c.isClosed, c.chargedBytes = true, 0
	c.socket.Close()
	c.release()
	if c.http2 != nil {
		c.http2.cancelRequests()
	}
	c.updateMemory()
	delete(c.loop.connections, c)
	c.loop.addInput(input{closed: &c.client}, true)
}
