package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// During a mass expiry, a lock still lists a holder whose session is past its deadline.
func TestSequencerOfListedButExpiredHolderIsStale(t *testing.T) {
	handler := NewHandler(Config{Service: serviceFunc(func(_ context.Context, request *wire.Request) *wire.Response {
		if request.GetCheckSequencer() != nil {
			return wire.NewErrorResponse(wire.Code_STALE_SEQUENCER, "the session has expired")
		}
		return &wire.Response{Result: &wire.Response_Lock{Lock: &wire.LockInfo{Holders: []*wire.LockClaim{{Sequencer: 7}}}}}
	})})
	require.Equal(t, http.StatusPreconditionFailed, recordStatusCode(handler, httptest.NewRequest(http.MethodGet, "/v1/locks/a?sequencer=7", nil)))
}

// A rejection would tell a client that an earlier copy with the same key had no effect either.
func TestBodyTimeoutIsNotARejection(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, "/v1/files/a", iotest.ErrReader(os.ErrDeadlineExceeded))
	require.Equal(t, http.StatusServiceUnavailable, recordStatusCode(NewHandler(Config{}), request))
}

type deadlineRecorder struct {
	http.ResponseWriter
	writeDeadline time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.writeDeadline = deadline
	return nil
}

// Few scrapes may run at a time, so clients that do not read must not keep theirs forever.
func TestMetricsHaveAWriteTimeout(t *testing.T) {
	recorder := &deadlineRecorder{ResponseWriter: httptest.NewRecorder()}
	NewHandler(Config{}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.NotZero(t, recorder.writeDeadline)
}

func TestSequencerCheckThatPrecededTheListingIsRepeated(t *testing.T) {
	checks := []*wire.Response{{Revision: 1}, wire.NewErrorResponse(wire.Code_STALE_SEQUENCER, "released at revision 2")}
	handler := NewHandler(Config{Service: serviceFunc(func(_ context.Context, request *wire.Request) *wire.Response {
		if request.GetGetLock() != nil {
			return &wire.Response{Revision: 2}
		}
		response := checks[0]
		checks = checks[1:]
		return response
	})})
	request := httptest.NewRequest(http.MethodGet, "/v1/locks/a?sequencer=7", nil)
	require.Equal(t, http.StatusPreconditionFailed, recordStatusCode(handler, request))
}
