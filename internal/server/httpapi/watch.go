package httpapi

import (
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// heartbeatInterval lets clients and proxies tell an idle stream from a failed replica.
const heartbeatInterval = 5 * time.Second

// errorEvent ends an event stream. Revision is the cursor from which the watch can resume.
type errorEvent struct {
	Type     string         `json:"type"`
	Path     string         `json:"path"`
	Revision apijson.Uint64 `json:"revision"`
	apijson.Error
}

// eventStream writes a watch as server-sent events. The event ID is the cursor, and it is set only
// after a whole revision, so a client that resumes from Last-Event-ID misses no event.
type eventStream struct {
	call       *call
	hasStarted bool
	cursor     uint64
	failure    *wire.Error
}

func watchPath(c *call) *wire.Error {
	if c.request.Method == http.MethodHead {
		return newInvalidError("a watch requires the method GET")
	}
	watch := &wire.Watch{
		Path:          c.getDirectoryPath(),
		Recursive:     c.parameters.getBool("recursive"),
		Locks:         c.parameters.getBool("locks"),
		AfterRevision: c.parameters.getInteger("after_revision", 0, math.MaxUint64),
	}
	// An EventSource reconnects with its original URL, so the header overrides the parameter.
	if lastEventID := c.request.Header.Get(headerLastEventID); lastEventID != "" {
		cursor, failure := apijson.ParseIdentifier("header Last-Event-ID", lastEventID)
		c.parameters.recordFailure(failure)
		watch.AfterRevision = cursor
	}
	if c.parameters.failure != nil {
		return c.parameters.failure
	}

	stream, request := &eventStream{call: c}, &wire.Request{Operation: &wire.Request_Watch{Watch: watch}}
	err := c.handler.Service.Stream(c.request.Context(), request, c.caller, heartbeatInterval, stream.send)
	if stream.failure == nil {
		stream.failure = wire.NewError(wire.Code_UNAVAILABLE, "the watch ended: %v", err)
	}
	if !stream.hasStarted {
		return stream.failure
	}
	event := errorEvent{Type: "error", Path: c.getDirectoryPath(), Revision: apijson.Uint64(stream.cursor), Error: apijson.NewError(stream.failure, true)}
	_ = stream.write(fmt.Appendf(nil, "event: error\ndata: %s\n\n", encodeJSON(event))) // The client may have disconnected.
	return nil
}

// send writes a heartbeat if response is nil.
func (s *eventStream) send(response *wire.Response) error {
	if response == nil {
		return s.sendHeartbeat()
	}
	if response.GetError() != nil {
		s.failure = response.GetError()
		return nil
	}
	if !s.hasStarted {
		s.hasStarted = true
		s.call.writer.Header().Set("Content-Type", "text/event-stream")
		s.call.writer.Header().Set("X-Accel-Buffering", "no")
	}
	s.cursor = response.GetWatch().GetCursor()
	return s.write(encodeBatch(response.GetWatch()))
}

func (s *eventStream) sendHeartbeat() error {
	if !s.hasStarted {
		return nil // The status of the response is not yet known.
	}
	return s.write([]byte(": heartbeat\n\n"))
}

func encodeBatch(batch *wire.WatchBatch) []byte {
	var encoded []byte
	var lastID uint64
	events := batch.GetEvents()
	for index, event := range events {
		if index+1 == len(events) || events[index+1].GetRevision() != event.GetRevision() {
			lastID = event.GetRevision()
			encoded = fmt.Appendf(encoded, "id: %d\n", lastID)
		}
		encoded = fmt.Appendf(encoded, "data: %s\n\n", encodeJSON(apijson.NewEvent(event)))
	}
	if batch.GetCursor() > lastID {
		// A block without data moves the cursor of an EventSource and dispatches nothing.
		encoded = fmt.Appendf(encoded, "id: %d\n\n", batch.GetCursor())
	}
	return encoded
}

func (s *eventStream) write(encoded []byte) error {
	controller := http.NewResponseController(s.call.writer)
	_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
	if _, err := s.call.writer.Write(encoded); err != nil {
		return err
	}
	return controller.Flush()
}
