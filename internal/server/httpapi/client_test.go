package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// apiClient sends requests to one replica and validates every response against api/openapi.yaml.
type apiClient struct {
	t       *testing.T
	baseURL string
	client  *http.Client
}

func newAPIClient(t *testing.T, baseURL string, tlsConfig *tls.Config) *apiClient {
	t.Helper()
	transport := &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: 64}
	if strings.HasPrefix(t.Name(), "TestOverHTTP2/") {
		transport.TLSClientConfig, transport.Protocols = tlsConfig.Clone(), new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	t.Cleanup(transport.CloseIdleConnections)
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &apiClient{t: t, baseURL: baseURL, client: &http.Client{Transport: transport, CheckRedirect: refuseRedirect, Timeout: celltest.Timeout}}
}

func connectToReplica(t *testing.T, replica *localcell.Replica) *apiClient {
	t.Helper()
	return newAPIClient(t, "http://"+replica.HTTPAddress, nil)
}

// startCell starts three replicas and returns a client of a backup.
func startCell(t *testing.T) (*celltest.Cell, *apiClient) {
	t.Helper()
	cell := celltest.Start(t, celltest.Options{})
	return cell, connectToReplica(t, cell.WaitForBackups()[0])
}

// startCellForFaults is like startCell, with celltest.Options.InjectsFaults.
func startCellForFaults(t *testing.T) (*celltest.Cell, *apiClient) {
	t.Helper()
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	return cell, connectToReplica(t, cell.WaitForBackups()[0])
}

// startSingleReplica returns a client of a cell that has neither elections nor relayed requests.
func startSingleReplica(t *testing.T) *apiClient {
	t.Helper()
	return connectToReplica(t, celltest.Start(t, celltest.Options{ReplicaCount: 1}).Replicas[0])
}

type apiResponse struct {
	t           *testing.T
	requestLine string
	statusCode  int
	header      http.Header
	body        []byte
	// isRepetition is set if an earlier attempt had an unknown outcome.
	isRepetition bool
	// err is a transport error or a violation of the OpenAPI description.
	err error
}

// newRequest takes a requestLine such as "GET /v1/status" and headers such as "If-Match: 5".
func (c *apiClient) newRequest(ctx context.Context, requestLine string, body io.Reader, headers ...string) *http.Request {
	method, target, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+target, body)
	if err != nil {
		panic(err)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ":")
		value = strings.TrimSpace(value)
		request.Header.Add(name, value)
		if name == "Host" {
			request.Host = value
		}
	}
	return request
}

// send may be called on any goroutine.
func (c *apiClient) send(requestLine, body string, headers ...string) *apiResponse {
	return c.sendWithContext(c.t.Context(), requestLine, body, headers...)
}

// sendWithContext repeats a request after the two unknown outcomes that need no fault: the denial of a copy that the
// gateway has resent after an election, and the withdrawal of a waiter that a slow sync has delayed for outageTimeout.
func (c *apiClient) sendWithContext(ctx context.Context, requestLine, body string, headers ...string) (response *apiResponse) {
	const maxAttemptCount = 10
	for attempt := range maxAttemptCount {
		startTime := time.Now()
		response = c.sendRequest(c.newRequest(ctx, requestLine, strings.NewReader(body), headers...))
		response.isRepetition = attempt > 0
		isDeniedCopy := bytes.Contains(response.body, []byte("may have taken effect; the last one failed"))
		isSlowWithdrawal := bytes.Contains(response.body, []byte("may still hold or await")) && time.Since(startTime) >= outageTimeout
		if response.statusCode != http.StatusServiceUnavailable || !isDeniedCopy && !isSlowWithdrawal {
			break
		}
	}
	return response
}

// start sends a request in the background. Cancelling ctx closes its connection.
func (c *apiClient) start(ctx context.Context, requestLine, body string, headers ...string) <-chan *apiResponse {
	responses := make(chan *apiResponse, 1)
	go func() { responses <- c.sendWithContext(ctx, requestLine, body, headers...) }()
	return responses
}

func (c *apiClient) sendRequest(request *http.Request) *apiResponse {
	result := &apiResponse{t: c.t, requestLine: fmt.Sprintf("%s %.100s", request.Method, request.URL.RequestURI())}
	response, err := c.client.Do(request)
	if err != nil {
		result.err = err
		return result
	}
	defer response.Body.Close()
	result.statusCode, result.header = response.StatusCode, response.Header
	if result.body, result.err = io.ReadAll(response.Body); result.err == nil {
		result.err = validateResponse(request, response, bytes.NewReader(result.body))
	}
	return result
}

func (r *apiResponse) requireStatus(expected int) *apiResponse {
	r.t.Helper()
	require.NoError(r.t, r.err, r.requestLine)
	require.Equal(r.t, expected, r.statusCode, "%s: %.300s", r.requestLine, r.body)
	return r
}

func (r *apiResponse) requireSuccess() *apiResponse {
	r.t.Helper()
	return r.requireStatus(http.StatusOK)
}

func (r *apiResponse) requireError(statusCode int, code string) apijson.Error {
	r.t.Helper()
	var failure apijson.Error
	require.NoError(r.t, json.Unmarshal(r.requireStatus(statusCode).body, &failure))
	require.Equal(r.t, code, failure.Code, "%s: %s", r.requestLine, failure.Message)
	return failure
}

func decodeResponse[Body any](r *apiResponse) Body {
	r.t.Helper()
	var body Body
	require.NoError(r.t, json.Unmarshal(r.requireSuccess().body, &body))
	return body
}

// getField returns a field that must be a JSON string.
func (r *apiResponse) getField(name string) string {
	r.t.Helper()
	value, isString := decodeResponse[map[string]any](r)[name].(string)
	require.True(r.t, isString, "field %s of %s", name, r.body)
	return value
}

func (c *apiClient) readFile(path string) string {
	c.t.Helper()
	return string(c.send("GET /v1/files"+path, "").requireSuccess().body)
}

// createSession returns a session that is renewed until the test ends.
func (c *apiClient) createSession(name string) string {
	c.t.Helper()
	const lease = time.Minute
	sessionID := c.send("POST /v1/sessions", string(encodeJSON(map[string]any{"name": name, "lease_ms": lease.Milliseconds()}))).getField("session_id")
	go func() {
		for clock.Sleep(c.t.Context(), lease/3) == nil {
			c.send("POST /v1/sessions/"+sessionID+"/renew", "") // The test may have closed the session.
		}
	}()
	return sessionID
}

// waitForProbe repeats requestLine while the replica is not ready, as it is during any election.
func (c *apiClient) waitForProbe(requestLine string) {
	c.t.Helper()
	celltest.WaitUntil(c.t, func() error {
		response := c.send(requestLine, "")
		if requestLine == "GET /readyz" && response.statusCode == http.StatusServiceUnavailable {
			return errors.New(string(response.body))
		}
		response.requireSuccess()
		return nil
	})
}

func formatAcquire(sessionID string, waitMs int) string {
	return fmt.Sprintf(`{"session_id": %q, "wait_ms": %d}`, sessionID, waitMs)
}

func (c *apiClient) acquireLock(path, sessionID string) (sequencer string) {
	c.t.Helper()
	return c.send("POST /v1/locks"+path, formatAcquire(sessionID, 0)).getField("sequencer")
}

func (c *apiClient) releaseLock(path, sessionID, sequencer string) {
	c.t.Helper()
	c.send("DELETE /v1/locks"+path+"?session_id="+sessionID+"&sequencer="+sequencer, "").requireSuccess()
}

func (c *apiClient) getLock(path string) apijson.Lock {
	c.t.Helper()
	return decodeResponse[apijson.Lock](c.send("GET /v1/locks"+path, ""))
}

func (c *apiClient) waitForWaiterCount(path string, expected int) {
	c.t.Helper()
	celltest.WaitUntil(c.t, func() error {
		if actual := len(c.getLock(path).Waiters); actual != expected {
			return fmt.Errorf("lock %s has %d waiters, expected %d", path, actual, expected)
		}
		return nil
	})
}
