package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"

	strictjson "sigs.k8s.io/json"

	"github.com/rookline/lockcell/internal/wire"
)

const (
	// bodyTimeout bounds the time in which a request body arrives.
	bodyTimeout = 30 * time.Second
	// maxSmallBodyBytes bounds the bodies of session and lock requests.
	maxSmallBodyBytes = 16 << 10
	// maxBufferedBodyBytes bounds the bodies of all requests in progress. Small bodies are exempt, so
	// large uploads cannot starve renewals.
	maxBufferedBodyBytes = 64 << 20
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
		return nil, wire.NewError(wire.Code_OVERLOADED, "request bodies in progress exceed %d bytes", maxBufferedBodyBytes)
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
	totalBytes := r.call.handler.bufferedBodyBytes.Add(int64(byteCount))
	if totalBytes > maxBufferedBodyBytes && r.call.bodyBytes > maxSmallBodyBytes {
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
	if failure != nil || len(body) == 0 {
		return failure
	}
	if !utf8.Valid(body) {
		return newInvalidError("request body is not valid UTF-8")
	}
	return decodeJSON(bytes.TrimPrefix(body, []byte("\ufeff")), target)
}

func decodeJSON(encoded []byte, target any) *wire.Error {
	violations, err := strictjson.UnmarshalStrict(encoded, target)
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := mismatch.Field[strings.LastIndex(mismatch.Field, ".")+1:] // The prefix names an embedded Go type.
		return newInvalidError("%s is a JSON %.100s, expected %s", cmp.Or(field, "the value"), mismatch.Value, describeJSONType(mismatch.Type))
	}
	if err == nil && len(violations) > 0 {
		err = violations[0]
	}
	if err != nil {
		return newInvalidError("invalid JSON: %.200s", err)
	}
	return nil
}

func describeJSONType(goType reflect.Type) string {
	switch goType.Kind() {
	case reflect.String:
		return "a string"
	case reflect.Slice:
		return "an array"
	case reflect.Struct:
		return "an object"
	default:
		return "an unsigned 32-bit integer"
	}
}
