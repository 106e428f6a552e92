// Package apijson defines the JSON form of results, which the HTTP API and the command line share.
// api/openapi.yaml describes it.
package apijson

import (
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Uint64 is a sequencer, revision, index or ID. It is encoded as a decimal string, because many JSON
// parsers round numbers above 2^53.
type Uint64 uint64

// MarshalText implements encoding.TextMarshaler.
func (n Uint64) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(n), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Uint64) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 64)
	*n = Uint64(value)
	return err
}

// NewUint64List never returns nil.
func NewUint64List(values []uint64) []Uint64 {
	return convertAll(values, func(value uint64) Uint64 { return Uint64(value) })
}

// Error is the body of every failure.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// Retryable says that sending the same request again is safe and may succeed.
	Retryable bool `json:"retryable"`
	// Sequencer is the existing grant of the session, for the code already_held.
	Sequencer Uint64 `json:"sequencer,omitempty"`
	// OldestRevision is the lowest cursor from which a watch can start, for the code history_compacted.
	OldestRevision Uint64 `json:"oldest_revision,omitempty"`
}

// NewError converts failure. isIdempotent says that a second copy of the request cannot take effect
// twice, which makes an unknown outcome retryable.
func NewError(failure *wire.Error, isIdempotent bool) Error {
	code := failure.GetCode()
	return Error{
		Code:           code.Name(),
		Message:        failure.GetMessage(),
		Retryable:      code.IsRetryable() || code == wire.Code_OUTCOME_UNKNOWN && isIdempotent,
		Sequencer:      Uint64(failure.GetSequencer()),
		OldestRevision: Uint64(failure.GetOldestRevision()),
	}
}

// Revision is the result of a mutation that returns nothing else.
type Revision struct {
	Revision        Uint64 `json:"revision"`
	RemovalDeferred bool   `json:"removal_deferred,omitempty"`
}

// NewRevision converts any successful response.
func NewRevision(response *wire.Response) Revision {
	return Revision{Revision: Uint64(response.GetRevision()), RemovalDeferred: response.GetRemovalDeferred()}
}

// encodePageToken returns a token that needs no escaping in a URL.
func encodePageToken(token string) string { return base64.RawURLEncoding.EncodeToString([]byte(token)) }

// DecodePageToken returns the page_token of a wire.Request for a next_page_token of this package.
func DecodePageToken(encoded string) (string, error) {
	token, err := base64.RawURLEncoding.DecodeString(encoded)
	return string(token), err
}

func formatHex(value uint64) string { return fmt.Sprintf("%016x", value) }

func formatEnum(value fmt.Stringer) string { return strings.ToLower(value.String()) }

// formatTime returns an RFC 3339 time in UTC, or "" for 0.
func formatTime(unixMicroseconds int64) string {
	if unixMicroseconds == 0 {
		return ""
	}
	return time.UnixMicro(unixMicroseconds).UTC().Format("2006-01-02T15:04:05.000000Z07:00")
}

// convertAll never returns nil, so an empty list is encoded as [] and not as null.
func convertAll[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}
