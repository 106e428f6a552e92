package frontend

import (
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/multiplex"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// proxyState is the part of a connection that concerns the prototype of the proxy. A link has streams, and
// each stream is a connection of its own, with its own credit, that shares the link's socket.
type proxyState struct {
	streams  map[uint32]*connection
	link     *connection
	streamID uint32
}

func (c *connection) isProxyLink() bool {
	return c.client.Caller.GetOperator() && c.client.Caller.GetPrincipal() == multiplex.Principal
}

func (c *connection) readLinkFrames() {
	if c.streams == nil {
		c.streams = map[uint32]*connection{}
	}
	c.socket.BudgetBytes, c.idleDuration = multiplex.BudgetBytes, 0
	if c.socket.ReadFrames(c.handleLinkFrame) != nil {
		for _, stream := range c.streams {
			stream.closeStream()
		}
		c.close()
	}
}

func (c *connection) handleLinkFrame(frame []byte) {
	streamID, kind, payload := multiplex.ParseFrame(frame)
	stream := c.streams[streamID]
	switch {
	case kind == multiplex.KindOpen:
		c.openStream(streamID, payload)
	case stream == nil:
	case kind == multiplex.KindMessage:
		stream.handleFrame(payload)
	default:
		stream.closeStream()
	}
}

func (c *connection) openStream(streamID uint32, encodedCaller []byte) {
	caller := new(wire.Caller)
	if caller.UnmarshalVT(encodedCaller) != nil {
		return
	}
	stream := &connection{loop: c.loop, socket: c.socket, remoteHost: c.remoteHost, proxyState: proxyState{link: c, streamID: streamID}}
	stream.client.Owner, stream.client.Caller = stream, caller
	c.streams[streamID] = stream
	c.loop.service.socketCount.Add(1) // The count decides whether rounds are paced.
	hello := c.loop.service.getSnapshot().hello
	c.loop.addInput(input{run: func(core *gateway.Gateway) { core.Connect(&stream.client, hello) }}, true)
	stream.appendToLink(hello)
}

func (c *connection) appendToLink(message wire.Message) {
	link := c.link
	_, _ = message.MarshalToSizedBufferVT(multiplex.AppendFrame(link.socket, c.streamID, multiplex.KindMessage, message.SizeVT()))
	if !link.isUnflushed {
		link.isUnflushed, c.loop.unflushed = true, append(c.loop.unflushed, link)
	}
}

// sendStreamReply counts reply as sent at once. A product would need credit from the proxy for each stream.
func (c *connection) sendStreamReply(reply gateway.Reply) {
	c.appendToLink(reply.Response)
	if reply.ChargedBytes > 0 {
		c.loop.addInput(input{sender: &c.client, sentBytes: reply.ChargedBytes}, reply.ChargedBytes > gateway.SmallMessageBytes)
	}
}

func (c *connection) closeStream() {
	c.isClosed = true
	delete(c.link.streams, c.streamID)
	c.loop.service.socketCount.Add(-1)
	c.loop.addInput(input{closed: &c.client}, true)
}
