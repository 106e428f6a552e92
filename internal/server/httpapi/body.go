package httpapi

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// bodyTimeout bounds the time in which a request body arrives.
	bodyTimeout = 30 * time.Second
	// maxSmallBodyBytes bounds the bodies of session and lock requests.
	maxSmallBodyBytes = 16 << 10
	// maxBufferedBodyBytes bounds the bodies of all requests in progress. Small bodies are exempt, so
	// large uploads cannot starve renewals.
	maxBufferedBodyBytes = 128 << 20
)

var errBodyMemoryExhausted = errors.New("body memory exhausted")

// startBodyTimeout also bounds the time that net/http spends discarding the body of a rejected
// request. A ResponseWriter without deadlines has no connection that could stall.
func (c *call) startBodyTimeout() {
	if c.request.ContentLength != 0 {
		_ = http.NewResponseController(c.writer).SetReadDeadline(time.Now().Add(bodyTimeout))
	}
}

// readBody returns the request body. Memory grows only as bytes arrive, whatever Content-Length
// declares.
func (c *call) readBody(limitBytes int64) ([]byte, *wire.Error) {
	if c.request.ContentLength == 0 {
		return nil, nil
	}
	if c.request.ContentLength > limitBytes {
		return nil, wire.NewError(wire.Code_TOO_LARGE, "request body has %d bytes, the limit is %d", c.request.ContentLength, limitBytes)
	}
	body, err := io.ReadAll(accountedReader{call: c, source: http.MaxBytesReader(c.writer, c.request.Body, limitBytes)})
	_, isTooLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case isTooLarge:
		return nil, wire.NewError(wire.Code_TOO_LARGE, "request body exceeds the limit of %d bytes", limitBytes)
	case errors.Is(err, errBodyMemoryExhausted):
		return nil, c.refuseAsOverloaded("the client's request bodies in progress exceed its share of %d bytes", maxBufferedBodyBytes)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, wire.NewError(wire.Code_UNAVAILABLE, "the request body did not arrive within %v", bodyTimeout)
	case err != nil:
		return nil, newInvalidError("read request body: %v", err)
	}
	_ = http.NewResponseController(c.writer).SetReadDeadline(time.Time{})
	return body, nil
}

// accountedReader counts the bytes of a body against maxBufferedBodyBytes.
type accountedReader struct {
	call   *call
	source io.Reader
}

func (r accountedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.call.bodyBytes += int64(byteCount)
	if !r.call.handler.bufferedBodyBytes.addUsage(r.call, int64(byteCount)) && r.call.bodyBytes > maxSmallBodyBytes {
		return byteCount, errBodyMemoryExhausted
	}
	return byteCount, err
}

// rejectBody fails if the request has a body. Otherwise "curl -X DELETE -d sequencer=N" would delete
// without fencing.
func (c *call) rejectBody() *wire.Error {
	if _, failure := c.readBody(0); failure != nil {
		return newInvalidError("this route takes no request body; put parameters in the query string")
	}
	return nil
}

// decodeBody decodes a JSON object into target, rejecting unknown and repeated fields. An empty body
// equals {}. Content-Type is ignored, because "curl -d" declares a form.
func (c *call) decodeBody(target any, limitBytes int64) *wire.Error {
	body, failure := c.readBody(limitBytes)
	if failure != nil {
		return failure
	}
	return apijson.DecodeDocument(body, target)
}
