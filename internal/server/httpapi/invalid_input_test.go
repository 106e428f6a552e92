package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestInvalidRequestsChangeNothing(t *testing.T) {
	_, api := startCell(t)
	sessionID := api.createSession("")
	revision := api.send("PUT /v1/files/a", "original").getField("revision")
	const putOperation = `"operations": [{"type": "put", "path": "/a", "content": ""}]`
	for _, test := range []struct{ requestLine, body, header, expectedMessage string }{
		{"PUT /v1/files/a?lock=/l", "", "", `"sequencer" is missing`},
		{"PUT /v1/files/a?sequencer=5", "", "", `"lock" is missing`},
		{"PUT /v1/files/a?lock=/l&sequencer=", "", "", "is empty"},
		{"PUT /v1/files/a?lock=&sequencer=", "", "", "is empty"},
		{"PUT /v1/files/a?lock=/l&sequencer=0", "", "", "decimal integer"},
		{"PUT /v1/files/a?lock=/l&sequencer=null", "", "", "decimal integer"},
		{"PUT /v1/files/a?lock=/l&sequencer=18446744073709551616", "", "", "decimal integer"},
		{"PUT /v1/files/a?lock=/l&sequencer=1&sequencer=2", "", "", "repeated"},
		{"PUT /v1/files/a?lock=/l;sequencer=1", "", "", "malformed"},
		{"PUT /v1/files/a?Lock=/l&Sequencer=1", "", "", "unknown parameter"},
		{"PUT /v1/files/a?ephemeral_session_id=0", "", "", "decimal integer"},
		{"PUT /v1/files/a", "", "If-Match:", "is empty"},
		{"PUT /v1/files/a", "", `If-Match: ""`, "entity tag"},
		{"PUT /v1/files/a", "", `If-Match: W/"5"`, "entity tag"},
		{"PUT /v1/files/a", "", `If-None-Match: "5"`, "expected *"},
		{"PUT /v1/files/a", "", "Idempotency-Key:", "is empty"},
		{"PUT /v1/files/a", "", "Idempotency-Key: " + strings.Repeat("k", 257), "limit is 256"},
		{"PUT /v1/files/a", "", "Lockcell-Request-Id: " + sessionID + ":1", "SESSION_ID:NUMBER:LOWEST_OUTSTANDING"},
		{"PUT /v1/files/a", "", "Lockcell-Request-Id: :1:1", "SESSION_ID in header"},
		{"PUT /v1/files/a", "", "Lockcell-Request-Id: " + sessionID + ":0:0", "NUMBER in header"},
		{"PUT /v1/files/a", "", "Lockcell-Request-Id: " + sessionID + ":1:2", "from 1 to 1"},
		{"POST /v1/locks/l", formatAcquire(sessionID, 1), "Lockcell-Request-Id: " + sessionID + ":1:1", "/v1/lock-queue"},
		{"POST /v1/lock-queue/l", formatAcquire(sessionID, 1), "", `unknown field "wait_ms"`},
		{"GET /v1/lock-queue/l", "", "", `"session_id" is missing`},
		{"GET /v1/lock-queue/l?wait_ms=25001&session_id=" + sessionID, "", "", "from 1 to 25000"},
		{"DELETE /v1/lock-queue/l?release=true&session_id=" + sessionID, "", "", `"acquire_number" is missing`},
		{"POST /v1/sessions", "", "Lockcell-Session-Secret:", "is empty"},
		{"POST /v1/sessions", "", "Lockcell-Session-Secret: short", "expected 16 to 256"},
		{"POST /v1/sessions", `{"nonce": ""}`, "", "32 hexadecimal digits"},
		{"PUT /v1/files/%2F%2Fa", "", "", "repeated or trailing"},
		{"PUT /v1/files/a", "x", "Content-Range: bytes 5-5/6", "not supported"},
		{"PUT /v1/files/b/../a", "", "", `component ".."`},
		{"PUT /v1/files/b/%2e%2e/a", "", "", `component ".."`},
		{"PUT /v1/files//a", "", "", "repeated or trailing"},
		{"PUT /v1/files/a/", "", "", "repeated or trailing"},
		{"PUT /v1/files/", "", "", "cannot name a file"},
		{"PUT /v1/files/a%0d%0aSet-Cookie:x", "", "", "control character"},
		{"PUT /v1/files/%ff", "", "", "UTF-8"},
		{"DELETE /v1/files/a", "lock=/l&sequencer=5", "", "no request body"},
		{"DELETE /v1/locks/l?session_id=" + sessionID, "", "", `"sequencer" is missing`},
		{"GET /v1/files/a?stale=true", "", "", "unknown parameter"},
		{"GET /v1/usage?stale=true", "", "", "no parameters"},
		{"GET /v1/locks/l?sequencer=", "", "", "is empty"},
		{"GET /v1/directories/?page_size=1001", "", "", "from 1 to 1000"},
		{"GET /v1/directories/?page_token=!", "", "", "page_token"},
		{"GET /v1/watch/a?recursive=yes", "", "", "true or false"},
		{"GET /v1/watch/a?after_revision=-1", "", "", "decimal integer"},
		{"POST /v1/sessions//renew", "", "", "session ID"},
		{"POST /v1/sessions", `{"ttl": 5}`, "", `unknown field "ttl"`},
		{"POST /v1/sessions", `{"lease_ms": 1}`, "", "lease_ms"},
		{"POST /v1/sessions", `{} {}`, "", "invalid JSON"},
		{"POST /v1/sessions", `[]`, "", "expected an object"},
		{"POST /v1/sessions", "{\"name\": \"\xff\"}", "", "UTF-8"},
		{"POST /v1/locks/l", "", "", "session_id"},
		{"POST /v1/locks/l", `{"session_id": ` + sessionID + `}`, "", "session_id is a JSON number, expected a string"},
		{"PATCH /v1/quotas", `{"path": "/a", "max_stored_bytes": "1"}`, "", "expected an unsigned 64-bit integer"},
		{"POST /v1/locks/l", `{"session_id": "` + sessionID + `", "mode": ""}`, "", "field mode"},
		{"POST /v1/locks/l", formatAcquire(sessionID, -1), "", "wait_ms"},
		{"POST /v1/locks/l", formatAcquire(sessionID, 86400001), "", "wait_ms"},
		{"POST /v1/transactions", `{` + putOperation + `}`, "If-Match: 5", "not supported"},
		{"POST /v1/transactions", `{"condition": [], ` + putOperation + `}`, "", "unknown field"},
		{"POST /v1/transactions", `{"conditions": {}, ` + putOperation + `}`, "", "expected an array"},
		{"POST /v1/transactions", `{"conditions": null, ` + putOperation + `}`, "", "expected an array"},
		{"POST /v1/transactions", `{"operations": [{"type": "put", "path": "/a", "content": "", "ephemeral_session_id": null}]}`, "", "ephemeral_session_id"},
		{"POST /v1/transactions", `{"conditions": [null], ` + putOperation + `}`, "", "conditions[0]"},
		{"POST /v1/transactions", `{"conditions": [{"type": "absent", "path": "/a"}], "conditions": [], ` + putOperation + `}`, "", "duplicate field"},
		{"POST /v1/transactions", `{"conditions": [{"type": "sequencer", "path": "/l", "sequencer": null}], ` + putOperation + `}`, "", "conditions[0]"},
		{"POST /v1/transactions", `{"operations": [{"type": "put", "path": "/a"}]}`, "", "exactly one"},
		{"POST /v1/transactions", `{"operations": [{"type": "put", "path": "/a", "content_base64": "!"}]}`, "", "base64"},
		{"POST /v1/transactions", `{"operations": [{"type": "delete", "path": "/a", "revision": "5"}]}`, "", "unknown field"},
		{"POST /v1/transactions", strings.Repeat("[", 100000), "", "invalid JSON"},
	} {
		var headers []string
		if test.header != "" {
			headers = append(headers, test.header)
		}
		failure := api.send(test.requestLine, test.body, headers...).requireError(http.StatusBadRequest, "invalid_argument")
		require.Contains(t, failure.Message, test.expectedMessage, test.requestLine)
		require.False(t, failure.Retryable)
	}

	oversized := strings.Repeat("x", wire.MaxFileSizeBytes+1)
	api.send("PUT /v1/files/a", oversized).requireError(http.StatusRequestEntityTooLarge, "too_large")
	chunked := api.newRequest(t.Context(), "PUT /v1/files/a", io.MultiReader(strings.NewReader(oversized)))
	api.sendRequest(chunked).requireError(http.StatusRequestEntityTooLarge, "too_large")
	api.send("GET /v2/files/a", "").requireError(http.StatusNotFound, "invalid_argument")
	require.Equal(t, "GET, PUT, DELETE", api.send("POST /v1/files/a", "").requireStatus(http.StatusMethodNotAllowed).header.Get("Allow"))

	require.Equal(t, revision, api.send("GET /v1/directories/", "").getField("revision"))
}

// serviceFunc is a Service without watches.
type serviceFunc func(context.Context, *wire.Request) *wire.Response

func (f serviceFunc) Execute(ctx context.Context, request *wire.Request, _ *logwire.Caller) *wire.Response {
	return f(ctx, request)
}

func (f serviceFunc) ExecuteAll(ctx context.Context, requests []*wire.Request, _ *logwire.Caller, responses []*wire.Response) {
	for index, request := range requests {
		responses[index] = f(ctx, request)
	}
}

func (serviceFunc) LeaveLoop(context.Context) {}

func (serviceFunc) IsDrainingHTTP() bool { return false }

func (serviceFunc) Stream(context.Context, *wire.Request, *logwire.Caller, time.Duration, func(*wire.Response) error) error {
	panic("unexpected watch")
}

func recordStatusCode(handler http.Handler, request *http.Request) int {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder.Code
}

func TestDeclaredOversizedBodyIsNotRead(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, "/v1/files/a", iotest.ErrReader(io.ErrClosedPipe))
	request.ContentLength = 1 << 40
	require.Equal(t, http.StatusRequestEntityTooLarge, recordStatusCode(NewHandler(Config{}), request))
}

func TestExcessTransactionElementsAreNotAllocated(t *testing.T) {
	body := `{"operations": [` + strings.Repeat(`{"type":"delete"},`, 100000) + `{}]}`
	request := httptest.NewRequest(http.MethodPost, "/v1/transactions", strings.NewReader(body))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Equal(t, http.StatusRequestEntityTooLarge, recordStatusCode(NewHandler(Config{}), request))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8*len(body)))
}

func TestLargeBodiesAreShedAtTheMemoryLimit(t *testing.T) {
	const admittedCount = maxBufferedBodyBytes / 8 / wire.MaxFileSizeBytes
	content := strings.Repeat("x", wire.MaxFileSizeBytes)
	var handler http.Handler
	put := func(path, content string) int {
		return recordStatusCode(handler, httptest.NewRequest(http.MethodPut, "/v1/files"+path, strings.NewReader(content)))
	}
	// Each large request starts the next one while it is in progress.
	activeCount := 0
	handler = NewHandler(Config{Service: serviceFunc(func(_ context.Context, request *wire.Request) *wire.Response {
		if request.GetTransaction().GetOperations()[0].GetPath() != "/nested" {
			return &wire.Response{}
		}
		if activeCount++; activeCount < admittedCount {
			require.Equal(t, http.StatusOK, put("/nested", content))
		} else {
			require.Equal(t, http.StatusTooManyRequests, put("/large", content))
			require.Equal(t, http.StatusOK, put("/small", "x"))
			other := httptest.NewRequest(http.MethodPut, "/v1/files/large", strings.NewReader(content))
			other.RemoteAddr = "192.0.2.2:1234"
			require.Equal(t, http.StatusOK, recordStatusCode(handler, other))
		}
		return &wire.Response{}
	})})
	require.Equal(t, http.StatusOK, put("/nested", content))
	require.Equal(t, http.StatusOK, put("/large", content))
}

func TestBodyBudgetAdmitsTheGatewaysShareAndBoundsTheTotal(t *testing.T) {
	budget, admittedCounts := newSharedBudget(maxBufferedBodyBytes), make([]int, 100)
	for index := range admittedCounts {
		c := &call{request: &http.Request{RemoteAddr: fmt.Sprintf("192.0.2.%d:1", index)}}
		for budget.addUsage(c, wire.MaxFileSizeBytes) {
			admittedCounts[index]++
		}
		budget.addUsage(c, -wire.MaxFileSizeBytes)
	}
	require.Equal(t, 64, admittedCounts[0])
	require.Zero(t, admittedCounts[len(admittedCounts)-1])
	require.LessOrEqual(t, budget.total, int64(maxBufferedBodyBytes))
}

func TestScrapesOfOneClientRefuseNoOther(t *testing.T) {
	var handler http.Handler
	scrapeMetrics := func(remoteAddress string) int {
		request := httptest.NewRequest(http.MethodGet, "/metrics", nil)
		request.RemoteAddr = remoteAddress
		return recordStatusCode(handler, request)
	}
	// Each scrape starts the next one while it is in progress.
	activeCount, reportCount := 0, 0
	handler = NewHandler(Config{ReportOverload: func() { reportCount++ }, Metrics: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if activeCount++; activeCount < 4 {
			require.Equal(t, http.StatusOK, scrapeMetrics("192.0.2.1:1"))
		} else if activeCount == 4 {
			require.Equal(t, http.StatusTooManyRequests, scrapeMetrics("192.0.2.1:2"))
			require.Equal(t, http.StatusOK, scrapeMetrics("192.0.2.2:1"))
		}
	})})
	require.Equal(t, http.StatusOK, scrapeMetrics("192.0.2.1:1"))
	require.Equal(t, 1, reportCount)
}
