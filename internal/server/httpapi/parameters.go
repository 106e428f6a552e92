package httpapi

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	headerIdempotencyKey = "Idempotency-Key"
	headerIfMatch        = "If-Match"
	headerIfNoneMatch    = "If-None-Match"
	headerLastEventID    = "Last-Event-Id"

	headerRequestID              = "Lockcell-Request-Id"
	headerSessionSecret          = "Lockcell-Session-Secret"
	headerEphemeralSessionSecret = "Lockcell-Ephemeral-Session-Secret"
)

// checkedHeaders change the meaning of a request, so none of them is ever silently ignored on a
// mutation.
var checkedHeaders = []string{
	headerIdempotencyKey, headerRequestID, headerSessionSecret, headerEphemeralSessionSecret,
	headerIfMatch, headerIfNoneMatch, headerLastEventID, "If-Unmodified-Since", "Content-Range", "Content-Encoding",
}

func newInvalidError(format string, arguments ...any) *wire.Error {
	return wire.NewError(wire.Code_INVALID_ARGUMENT, format, arguments...)
}

// checkHeaders rejects any of checkedHeaders that is empty, repeated or not in accepted. A read may
// carry an Idempotency-Key or a session secret, since some clients add them to every request.
func checkHeaders(header http.Header, accepted []string) *wire.Error {
	for _, name := range checkedHeaders {
		switch values := header[name]; {
		case len(values) == 0:
		case name != headerIdempotencyKey && name != headerSessionSecret && !slices.Contains(accepted, name):
			return newInvalidError("header %s is not supported on this route", name)
		case len(values) > 1:
			return newInvalidError("header %s is repeated", name)
		case values[0] == "":
			return newInvalidError("header %s is empty", name)
		}
	}
	return nil
}

// parseRequestID returns nil if header has neither form of request ID.
func parseRequestID(header http.Header) (*wire.RequestId, *wire.Error) {
	key, numbered := header.Get(headerIdempotencyKey), header.Get(headerRequestID)
	switch {
	case key != "" && numbered != "":
		return nil, newInvalidError("a request has either the header %s or %s, not both", headerIdempotencyKey, headerRequestID)
	case key != "":
		return &wire.RequestId{Key: key}, nil
	case numbered == "":
		return nil, nil
	case strings.Count(numbered, ":") != 2:
		return nil, newInvalidError("header %s is %.100q, expected SESSION_ID:NUMBER:LOWEST_OUTSTANDING", headerRequestID, numbered)
	}
	fields := strings.Split(numbered, ":")
	sessionID, sessionFailure := apijson.ParseIdentifier("SESSION_ID in header "+headerRequestID, fields[0])
	number, numberFailure := apijson.ParseIdentifier("NUMBER in header "+headerRequestID, fields[1])
	lowest, lowestFailure := apijson.ParseInteger("LOWEST_OUTSTANDING in header "+headerRequestID, fields[2], 1, number)
	return &wire.RequestId{SessionId: sessionID, Number: number, LowestOutstanding: lowest}, cmp.Or(sessionFailure, numberFailure, lowestFailure)
}

// parameters are the query parameters of a request. The getters return the zero value for an absent
// or invalid parameter, and record the first invalid one in failure.
type parameters struct {
	values  url.Values
	failure *wire.Error
}

// parseParameters rejects unknown, repeated and empty parameters, so that a misspelled name or an
// unset shell variable cannot turn a fenced write into an unconditional one.
func parseParameters(rawQuery string, accepted []string) (parameters, *wire.Error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return parameters{}, newInvalidError("malformed query string: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		switch {
		case len(accepted) == 0:
			return parameters{}, newInvalidError("unknown parameter %.100q: this route takes no parameters", name)
		case !slices.Contains(accepted, name):
			return parameters{}, newInvalidError("unknown parameter %.100q, expected one of: %s", name, strings.Join(accepted, ", "))
		case len(values[name]) > 1:
			return parameters{}, newInvalidError("parameter %q is repeated", name)
		case values.Get(name) == "":
			return parameters{}, newInvalidError("parameter %q is empty", name)
		}
	}
	return parameters{values: values}, nil
}

func (p *parameters) recordFailure(failure *wire.Error) {
	if p.failure == nil {
		p.failure = failure
	}
}

func (p *parameters) requireAll(names ...string) {
	for _, name := range names {
		if !p.values.Has(name) {
			p.recordFailure(newInvalidError("parameter %q is missing: the request requires %s", name, strings.Join(names, " and ")))
		}
	}
}

func (p *parameters) getString(name string) string { return p.values.Get(name) }

func (p *parameters) getBool(name string) bool {
	if !p.values.Has(name) {
		return false
	}
	value, err := strconv.ParseBool(p.values.Get(name))
	if err != nil {
		p.recordFailure(newInvalidError("parameter %s is %.100q, expected true or false", name, p.values.Get(name)))
	}
	return value
}

func (p *parameters) getInteger(name string, minimum, maximum uint64) uint64 {
	if !p.values.Has(name) {
		return 0
	}
	value, failure := apijson.ParseInteger("parameter "+name, p.values.Get(name), minimum, maximum)
	p.recordFailure(failure)
	return value
}

// getIdentifier returns a session ID or a sequencer.
func (p *parameters) getIdentifier(name string) uint64 { return p.getInteger(name, 1, math.MaxUint64) }

func (p *parameters) getPageToken() string {
	token, err := apijson.DecodePageToken(p.values.Get("page_token"))
	if err != nil {
		p.recordFailure(newInvalidError("parameter page_token is not the next_page_token of a response"))
	}
	return token
}

func (p *parameters) getPageSize() uint32 {
	return uint32(p.getInteger("page_size", 1, wire.MaxPageSize))
}
