package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// writeTimeout bounds each write to a client that has stopped reading.
const writeTimeout = 30 * time.Second

var statusCodes = map[wire.Code]int{
	wire.Code_INVALID_ARGUMENT:    http.StatusBadRequest,
	wire.Code_TOO_LARGE:           http.StatusRequestEntityTooLarge,
	wire.Code_NOT_FOUND:           http.StatusNotFound,
	wire.Code_REVISION_MISMATCH:   http.StatusPreconditionFailed,
	wire.Code_STALE_SEQUENCER:     http.StatusPreconditionFailed,
	wire.Code_FAILED_PRECONDITION: http.StatusPreconditionFailed,
	wire.Code_LOCK_HELD:           http.StatusConflict,
	wire.Code_ALREADY_HELD:        http.StatusConflict,
	wire.Code_CANCELLED:           http.StatusConflict,
	wire.Code_SESSION_EXPIRED:     http.StatusGone,
	wire.Code_HISTORY_COMPACTED:   http.StatusGone,
	wire.Code_REQUEST_ID_REUSED:   http.StatusUnprocessableEntity,
	wire.Code_UNAUTHENTICATED:     http.StatusUnauthorized,
	wire.Code_PERMISSION_DENIED:   http.StatusForbidden,
	wire.Code_QUOTA_EXCEEDED:      http.StatusInsufficientStorage,
	wire.Code_OVERLOADED:          http.StatusTooManyRequests,
	wire.Code_UNAVAILABLE:         http.StatusServiceUnavailable,
	wire.Code_OUTCOME_UNKNOWN:     http.StatusServiceUnavailable,
}

func getStatusCode(code wire.Code) int {
	if statusCode, ok := statusCodes[code]; ok {
		return statusCode
	}
	return http.StatusInternalServerError
}

// setResultHeaders reports the revision that response produced or observed, and whether it is the
// stored result of an earlier copy of the request.
func (c *call) setResultHeaders(response *wire.Response) {
	if revision := response.GetRevision(); revision != 0 {
		c.writer.Header().Set("Lockcell-Revision", strconv.FormatUint(revision, 10))
	}
	if response.GetDeduplicated() {
		c.writer.Header().Set("Lockcell-Deduplicated", "true")
	}
}

func (c *call) writeError(statusCode int, failure *wire.Error) {
	body := apijson.NewError(failure, c.isIdempotent)
	if body.Retryable {
		c.writer.Header().Set("Retry-After", "1")
	}
	c.writeJSON(statusCode, body)
}

func (c *call) writeJSON(statusCode int, body any) {
	c.writeBody(statusCode, "application/json", append(encodeJSON(body), '\n'))
}

// encodeJSON panics on a type that has no JSON form, which is a programming error.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}

func (c *call) writeBody(statusCode int, contentType string, body []byte) {
	c.writer.Header().Set("Content-Type", contentType)
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	c.writeHeader(statusCode)
	if _, err := c.writer.Write(body); err != nil {
		c.handler.Logger.Debug("HTTP response was not delivered", "remote_address", c.request.RemoteAddr, "error", err)
	}
}

// writeHeader starts the response and its write timeout.
func (c *call) writeHeader(statusCode int) {
	c.startWriteTimeout()
	c.writer.WriteHeader(statusCode)
}

func (c *call) startWriteTimeout() {
	_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}
