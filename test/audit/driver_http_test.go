package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"
)

const renewalTimeout = time.Second

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

// statusByCode has the documented status of each error that the workload can cause.
var statusByCode = map[string]int{
	"not_found": 404, "lock_held": 409, "already_held": 409, "session_expired": 410, "revision_mismatch": 412,
	"stale_sequencer": 412, "overloaded": 429, "unavailable": 503, "outcome_unknown": 503, "permission_denied": 403, "cancelled": 409,
	"failed_precondition": 412,
}

// httpDriver sends each request to a random address, so it reaches deposed and recovering replicas.
type httpDriver struct{ addresses []string }

type httpRequest struct {
	method, target string
	header         http.Header
	body           []byte
	omitsRequestID bool
}

// httpBody has the fields of all JSON responses.
type httpBody struct {
	Code, Message     string
	Retryable         bool
	Session           uint64 `json:"session_id,string"`
	Sequencer         uint64 `json:",string"`
	ValidForMs        int64  `json:"valid_for_ms"`
	NextPageToken     string `json:"next_page_token"`
	IsRemovalDeferred bool   `json:"removal_deferred"`
	Holders, Waiters  []claim
	Entries, Files    []struct {
		Name, Path, Checksum string
		Size                 uint64
		CreateRevision       uint64 `json:"create_revision,string"`
		ModifyRevision       uint64 `json:"modify_revision,string"`
		Owner                uint64 `json:"ephemeral_session_id,string"`
	}
}

func newPost(target string, body map[string]any) httpRequest {
	encoded, err := json.Marshal(body)
	panicOnError(err)
	return httpRequest{method: http.MethodPost, target: target, body: encoded}
}

func buildHTTPRequest(r *record) httpRequest {
	switch r.Kind {
	case kindWrite:
		if len(r.Changes) == 1 && !r.Changes[0].IsEphemeral {
			return buildFileRequest(r.Changes[0], r.Conditions)
		}
		return buildTransactionRequest(r)
	case kindGet:
		header := http.Header{}
		if r.CachedRevision != 0 {
			header.Set("If-None-Match", fmt.Sprintf(`"%d"`, r.CachedRevision))
		}
		return httpRequest{target: "files" + r.Path, header: header}
	case kindList:
		return httpRequest{target: fmt.Sprintf("directories%s?recursive=true&page_size=%d", r.Path, cmp.Or(r.PageSize, 1000))}
	case kindGetLock:
		return httpRequest{target: "locks" + r.Path}
	case kindCheckSequencer:
		return httpRequest{target: fmt.Sprintf("locks%s?sequencer=%d", r.Path, r.Sequencer)}
	case kindOpenSession:
		return newPost("sessions", map[string]any{"lease_ms": r.Lease.Milliseconds()})
	case kindCloseSession:
		return httpRequest{method: http.MethodDelete, target: fmt.Sprintf("sessions/%d", r.Session)}
	case kindAcquire:
		body := map[string]any{"session_id": fmt.Sprint(r.Session), "mode": formatMode(r.IsShared), "lock_delay_ms": r.LockDelay.Milliseconds()}
		if r.usesLockQueue() {
			return newPost("lock-queue"+r.Path, body)
		}
		body["wait_ms"] = r.Wait.Milliseconds()
		return newPost("locks"+r.Path, body)
	case kindRenew:
		return httpRequest{method: http.MethodPost, target: fmt.Sprintf("sessions/%d/renew", r.Session)}
	case kindLeaveQueue:
		return httpRequest{method: http.MethodDelete, target: formatQueueTarget(r)}
	case kindUndoAcquire:
		return httpRequest{method: http.MethodDelete, target: fmt.Sprintf("%s&acquire_number=%d&release=true", formatQueueTarget(r), r.Number)}
	case kindWithoutSecret:
		return buildHTTPRequest(&record{Kind: r.Operation, request: r.request})
	default:
		return httpRequest{method: http.MethodDelete, target: fmt.Sprintf("locks%s?session_id=%d&sequencer=%d", r.Path, r.Session, r.Sequencer)}
	}
}

func (r *record) usesLockQueue() bool { return r.Kind == kindAcquire && r.Wait > 0 && r.Number != 0 }

func formatQueueTarget(r *record) string {
	return fmt.Sprintf("lock-queue%s?session_id=%d", r.Path, r.Session)
}

func buildFileRequest(only change, conditions []condition) httpRequest {
	built := httpRequest{method: http.MethodPut, target: "files" + only.Path, header: http.Header{}, body: only.buildContent()}
	if only.isDelete() {
		built.method = http.MethodDelete
	}
	for _, c := range conditions {
		switch c.Type {
		case "sequencer":
			built.target += fmt.Sprintf("?lock=%s&sequencer=%d", c.Path, c.Sequencer)
		case "revision":
			built.header.Set("If-Match", fmt.Sprintf(`"%d"`, c.Revision))
		case "absent":
			built.header.Set("If-None-Match", "*")
		default:
			built.header.Set("If-Match", "*")
		}
	}
	return built
}

func buildTransactionRequest(r *record) httpRequest {
	var operations []map[string]string
	for _, c := range r.Changes {
		operation := map[string]string{"type": "delete", "path": c.Path}
		if !c.isDelete() {
			operation["type"], operation["content"] = "put", string(c.buildContent())
		}
		if c.IsEphemeral {
			operation["ephemeral_session_id"] = fmt.Sprint(r.Session)
		}
		operations = append(operations, operation)
	}
	return newPost("transactions", map[string]any{"conditions": append([]condition{}, r.Conditions...), "operations": operations})
}

func (d httpDriver) sendRequest(ctx context.Context, built httpRequest, r *record) (*http.Response, error) {
	index := rand.IntN(len(d.addresses))
	r.Protocol, r.Replica = "http", fmt.Sprintf("r%d", index+1)
	outgoing, err := http.NewRequestWithContext(ctx, built.method, "http://"+d.addresses[index]+"/v1/"+built.target, bytes.NewReader(built.body))
	panicOnError(err)
	if built.header != nil {
		outgoing.Header = built.header
	}
	switch {
	case built.omitsRequestID:
	case r.NumberingSession != 0:
		outgoing.Header.Set("Lockcell-Request-Id", fmt.Sprintf("%d:%d:%[2]d", r.NumberingSession, r.Number))
	case r.Key != "":
		outgoing.Header.Set("Idempotency-Key", r.Key)
	}
	if r.Secret != "" {
		outgoing.Header.Set("Lockcell-Session-Secret", r.Secret)
	}
	return httpClient.Do(outgoing)
}

// execute reads all pages of a listing whose PageSize is 0, which requires an idle cell.
func (d httpDriver) execute(ctx context.Context, r *record, _ *session) {
	built := buildHTTPRequest(r)
	for token := d.exchange(ctx, built, r); token != "" && r.PageSize == 0; {
		token = d.exchange(ctx, httpRequest{target: built.target + "&page_token=" + token}, r)
	}
	if r.usesLockQueue() {
		d.waitInQueue(ctx, r)
	}
}

// waitInQueue polls random replicas for r.Wait if the session was queued, and then leaves the queue.
func (d httpDriver) waitInQueue(ctx context.Context, r *record) {
	isQueued := func() bool { return r.Outcome == outcomeOK && r.Sequencer == 0 }
	for isQueued() && readClock() < r.Start+r.Wait {
		d.exchange(ctx, httpRequest{target: fmt.Sprintf("%s&wait_ms=%d", formatQueueTarget(r), r.Wait.Milliseconds()/4), omitsRequestID: true}, r)
	}
	if isQueued() {
		d.exchange(ctx, httpRequest{method: http.MethodDelete, target: formatQueueTarget(r), omitsRequestID: true}, r)
	}
	if isQueued() {
		r.Outcome, r.Code = outcomeRejected, "cancelled"
	}
}

func (d httpDriver) exchange(ctx context.Context, built httpRequest, r *record) (nextPageToken string) {
	var content []byte
	response, err := d.sendRequest(ctx, built, r)
	if err == nil {
		defer response.Body.Close()
		content, err = io.ReadAll(response.Body)
	}
	if err != nil {
		r.Outcome, r.Message = outcomeUnknown, err.Error()
		return ""
	}
	r.Outcome, r.Revision = outcomeOK, parseNumber(response.Header.Get("Lockcell-Revision"), 10)
	var body httpBody
	switch {
	case response.StatusCode == http.StatusNotModified:
		r.IsNotModified = true
	case response.StatusCode == http.StatusNoContent && strings.HasPrefix(built.target, "lock-queue"):
	case response.StatusCode == http.StatusOK && r.Kind == kindGet:
		r.Files = []file{{Path: r.Path, ModifyRevision: parseNumber(strings.Trim(response.Header.Get("ETag"), `"`), 10)}}
		r.Files[0].setContent(content)
	case json.Unmarshal(content, &body) != nil:
		r.Outcome, r.Message = outcomeMalformed, string(content)
	case response.StatusCode != http.StatusOK:
		r.Outcome, r.Code, r.Message = classifyHTTPError(r, response.StatusCode, body), body.Code, body.Message
	}
	r.Session, r.Sequencer = cmp.Or(body.Session, r.Session), cmp.Or(body.Sequencer, r.Sequencer)
	r.Holders, r.Waiters, r.HasNextPage = body.Holders, body.Waiters, body.NextPageToken != ""
	r.IsRemovalDeferred = body.IsRemovalDeferred
	if body.ValidForMs > 0 {
		r.ValidUntil = r.Start + time.Duration(body.ValidForMs)*time.Millisecond
	}
	for _, f := range append(body.Entries, body.Files...) {
		filePath := cmp.Or(f.Path, path.Join(r.Path, f.Name))
		r.Files = append(r.Files, file{filePath, f.Size, parseNumber(f.Checksum, 16), f.CreateRevision, f.ModifyRevision, f.Owner})
	}
	return body.NextPageToken
}

func classifyHTTPError(r *record, status int, body httpBody) string {
	isNotExecuted := body.Code == "unavailable" || body.Code == "overloaded"
	switch {
	case statusByCode[body.Code] != status:
		return outcomeMalformed
	case body.Code == "outcome_unknown" && (!body.Retryable || r.Kind != kindWrite || r.Key != ""):
		return outcomeUnknown
	case body.Retryable != isNotExecuted:
		return outcomeMalformed
	case body.Code == "session_expired" && r.NumberingSession != 0:
		// The results of the session are gone, so this says nothing about earlier copies.
		return outcomeUnknown
	case isNotExecuted && r.Key != "":
		// The error describes one copy, and net/http resends a request that has an Idempotency-Key.
		return outcomeUnknown
	case isNotExecuted:
		return outcomeNotExecuted
	default:
		return outcomeRejected
	}
}

// parseNumber returns 0 for an absent or invalid number, which the checker reports if it needs one.
func parseNumber(text string, base int) uint64 {
	number, _ := strconv.ParseUint(text, base, 64)
	return number
}

func (d httpDriver) maintainSession(ctx context.Context, owner *session) {
	for ctx.Err() == nil {
		renewal := &record{Kind: kindRenew, Start: readClock(), request: request{Session: owner.Session, Secret: owner.Secret}}
		renewalCtx, cancel := context.WithTimeout(ctx, renewalTimeout)
		d.exchange(renewalCtx, buildHTTPRequest(renewal), renewal)
		cancel()
		switch {
		case renewal.Outcome == outcomeOK:
			owner.reportDeadline(renewal.ValidUntil)
			time.Sleep(renewal.Start + owner.Lease/3 - readClock())
		case renewal.Code == "session_expired" && ctx.Err() == nil:
			owner.reportLoss()
			return
		default:
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (httpDriver) isLockValid(owner *session) bool { return int64(readClock()) < owner.deadline.Load() }

func (d httpDriver) watch(ctx context.Context, arguments request, deliver func([]event, uint64)) error {
	built := httpRequest{target: fmt.Sprintf("watch%s?recursive=true&locks=%t", arguments.Path, arguments.WatchesLocks)}
	if arguments.AfterRevision != 0 {
		built.target += fmt.Sprintf("&after_revision=%d", arguments.AfterRevision)
	}
	response, err := d.sendRequest(ctx, built, new(record))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var events []event
	var cursor uint64
	for reader := bufio.NewReader(response.Body); ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return fmt.Errorf("watch with status %d ended after %q: %w", response.StatusCode, line, err)
		}
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); {
		case response.StatusCode != http.StatusOK, strings.Contains(value, `"type":"error"`):
			return fmt.Errorf("watch failed: %s", line)
		case field == "data":
			events = append(events, event{})
			panicOnError(json.Unmarshal([]byte(value), &events[len(events)-1]))
		case field == "id":
			cursor = parseNumber(value, 10)
		case line == "\n" && cursor != 0:
			deliver(events, cursor)
			events, cursor = nil, 0
		}
	}
}
