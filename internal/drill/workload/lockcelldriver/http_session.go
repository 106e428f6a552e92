package lockcelldriver

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// lockPollTime is the wait_ms of one poll. Pings detect a silent replica sooner.
const lockPollTime = 20 * time.Second

// httpSession renews a session and follows the lease rules that the HTTP API documents.
type httpSession struct {
	client   *httpClient
	id       uint64
	lease    time.Duration
	validity *validityRecorder

	mutex   sync.Mutex
	numbers clientcore.RequestNumbers
	// deadline is the send time of the last acknowledged renewal plus its valid_for_ms.
	deadline  time.Duration
	isStopped bool
}

func newJSONPost(target, body string, request *wire.Request) httpCall {
	header := http.Header{"Content-Type": {"application/json"}}
	return httpCall{method: http.MethodPost, target: target, header: header, body: []byte(body), request: request}
}

// sessionLease is the reply to the creation or renewal of a session.
type sessionLease struct {
	SessionID  apijson.Uint64 `json:"session_id"`
	ValidForMs int64          `json:"valid_for_ms"`
}

func (l *sessionLease) getDeadline(sendTime time.Duration) time.Duration {
	return sendTime + time.Duration(l.ValidForMs)*time.Millisecond
}

func (c *httpClient) OpenSession(ctx context.Context) (workload.Session, error) {
	session, err := c.createSession(ctx, c.config.SessionLease)
	if err != nil {
		return nil, err
	}
	c.firstSession.CompareAndSwap(nil, session)
	return session, nil
}

func (c *httpClient) createSession(ctx context.Context, duration time.Duration) (*httpSession, error) {
	create := &wire.CreateSession{
		Nonce: make([]byte, wire.SessionNonceBytes), Name: formatSessionName(c.workerID), LeaseMs: uint32(duration.Milliseconds()),
	}
	rand.Read(create.Nonce)
	call := newJSONPost("/v1/sessions", fmt.Sprintf(`{"name":%q,"lease_ms":%d,"nonce":"%x"}`, create.Name, create.LeaseMs, create.Nonce),
		&wire.Request{Operation: &wire.Request_CreateSession{CreateSession: create}})
	var lease sessionLease
	call.decodeResult = func(_ http.Header, body []byte, response *wire.Response) error {
		err := json.Unmarshal(body, &lease)
		response.Result = &wire.Response_Session{Session: &wire.SessionInfo{Id: uint64(lease.SessionID), LeaseMs: create.LeaseMs}}
		return err
	}
	sendTime := clock.Now()
	if _, err := c.execute(ctx, call); err != nil {
		return nil, err
	}

	s := &httpSession{client: c, id: uint64(lease.SessionID), lease: duration, deadline: lease.getDeadline(sendTime)}
	s.validity = newValidityRecorder(&c.recorder, s.id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.ContainsFunc(c.sessions, func(other *httpSession) bool { return other.lease == duration }) {
		c.background.Go(func() { c.runRenewals(duration) })
	}
	c.sessions = append(c.sessions, s)
	return s, nil
}

func (s *httpSession) expire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.stopLocked()
		s.client.recordEvent(history.Record{Kind: history.KindSessionExpired, Session: s.id})
	}
}

func (s *httpSession) extendLease(deadline time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return
	}
	now := s.maybeRecordJeopardyLocked()
	s.deadline = deadline
	if now < s.deadline {
		s.validity.resumeGrants(now)
	}
}

// maybeRecordJeopardyLocked returns the current time.
func (s *httpSession) maybeRecordJeopardyLocked() time.Duration {
	now := clock.Now()
	if now >= s.deadline {
		s.validity.suspendGrants(s.deadline)
		s.client.recordEvent(history.Record{Kind: history.KindSessionJeopardy, Session: s.id, Completed: s.deadline})
	}
	return now
}

// stop ends the renewals and the validity of the session's locks.
func (s *httpSession) stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopLocked()
}

func (s *httpSession) hasStopped() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isStopped
}

func (s *httpSession) stopLocked() {
	if !s.isStopped {
		s.isStopped = true
		s.validity.suspendGrants(s.maybeRecordJeopardyLocked())
	}
}

func (s *httpSession) close(ctx context.Context) error {
	s.stop()
	_, err := s.client.execute(ctx, httpCall{
		method:  http.MethodDelete,
		target:  fmt.Sprintf("/v1/sessions/%d", s.id),
		request: &wire.Request{Operation: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: s.id}}},
		decodeResult: func(_ http.Header, body []byte, response *wire.Response) error {
			var closed apijson.Revision
			err := json.Unmarshal(body, &closed)
			response.RemovalDeferred = closed.RemovalDeferred
			return err
		},
	})
	if errors.Is(err, workload.ErrSessionExpired) {
		return nil
	}
	return err
}

// mutate executes call under the session's next request ID.
func (s *httpSession) mutate(ctx context.Context, call httpCall) (*wire.Response, error) {
	s.mutex.Lock()
	id := s.numbers.Begin(s.id)
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.numbers.Finish(id.Number)
	}()
	call.request.Id = id
	return s.client.execute(ctx, call)
}

func (s *httpSession) Acquire(ctx context.Context, path string, onQueued func()) (workload.Lock, error) {
	join := newJSONPost(formatTarget("lock-queue", path), fmt.Sprintf(`{"session_id":"%d"}`, s.id),
		&wire.Request{Operation: &wire.Request_Acquire{Acquire: &wire.Acquire{Path: path, SessionId: s.id, Wait: true}}})
	join.decodeResult = decodeGrant
	response, err := s.mutate(ctx, join)
	if err == nil && response.GetAcquire().GetSequencer() == 0 {
		onQueued()
	}
	for err == nil && response.GetAcquire().GetSequencer() == 0 {
		response, err = s.pollQueue(ctx, path)
	}
	if err != nil {
		return nil, err
	}
	lock := &httpLock{session: s, grant: grant{path, response.GetAcquire().GetSequencer()}}
	s.validity.addGrant(lock.grant)
	return lock, nil
}

func (s *httpSession) pollQueue(ctx context.Context, path string) (*wire.Response, error) {
	return s.client.execute(ctx, httpCall{
		method:       http.MethodGet,
		target:       fmt.Sprintf("%s?session_id=%d&wait_ms=%d", formatTarget("lock-queue", path), s.id, lockPollTime.Milliseconds()),
		waitTime:     lockPollTime,
		request:      &wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{Path: path, SessionId: s.id}}},
		decodeResult: decodeGrant,
		record: func(base history.Record, request *wire.Request, response *wire.Response) {
			// A poll that ends without a grant says nothing about the lock.
			if response.GetAcquire() == nil || response.GetAcquire().GetSequencer() != 0 {
				s.client.recordCall(base, request, response)
			}
		},
	})
}

// decodeGrant gives the empty body of status 204 the sequencer 0.
func decodeGrant(_ http.Header, body []byte, response *wire.Response) (err error) {
	var result struct {
		Sequencer apijson.Uint64 `json:"sequencer"`
	}
	if len(body) > 0 {
		err = json.Unmarshal(body, &result)
	}
	response.Result = &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: uint64(result.Sequencer)}}
	return err
}

type httpLock struct {
	grant
	session *httpSession
}

func (l *httpLock) Check(ctx context.Context) error {
	check := &wire.CheckSequencer{Path: l.path, Sequencer: l.sequencer}
	_, err := l.session.client.execute(ctx, httpCall{
		method:  http.MethodGet,
		target:  fmt.Sprintf("%s?sequencer=%d", formatTarget("locks", l.path), l.sequencer),
		request: &wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: check}},
	})
	return err
}

func (l *httpLock) Release(ctx context.Context) error {
	s := l.session
	s.mutex.Lock()
	s.validity.removeGrant(l.grant, min(clock.Now(), s.deadline))
	s.mutex.Unlock()
	release := &wire.Release{Path: l.path, SessionId: s.id, Sequencer: l.sequencer}
	_, err := s.mutate(ctx, httpCall{
		method:  http.MethodDelete,
		target:  fmt.Sprintf("%s?session_id=%d&sequencer=%d", formatTarget("locks", l.path), s.id, l.sequencer),
		request: &wire.Request{Operation: &wire.Request_Release{Release: release}},
	})
	return err
}
