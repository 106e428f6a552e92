package lockcelldriver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/apijson"
	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/wire"
)

// lockWaitTime is the wait_ms of one waiting acquire. A longer wait takes several requests.
const lockWaitTime = time.Minute

// httpSession renews a session and follows the lease rules that the HTTP API documents.
type httpSession struct {
	client       *httpClient
	id           uint64
	validity     *validityRecorder
	stopRenewals context.CancelFunc

	mutex sync.Mutex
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
	create := &wire.CreateSession{Name: formatSessionName(c.workerID), LeaseMs: uint32(c.config.SessionLease.Milliseconds())}
	call := newJSONPost("/v1/sessions", fmt.Sprintf(`{"name":%q,"lease_ms":%d}`, create.Name, create.LeaseMs),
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

	renewalContext, stopRenewals := context.WithCancel(c.lifetime)
	s := &httpSession{client: c, id: uint64(lease.SessionID), stopRenewals: stopRenewals, deadline: lease.getDeadline(sendTime)}
	s.validity = newValidityRecorder(&c.recorder, s.id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sessions = append(c.sessions, s)
	c.background.Go(func() {
		for clock.Sleep(renewalContext, c.config.SessionLease/3) == nil {
			s.renewLease(renewalContext)
		}
	})
	return s, nil
}

func (s *httpSession) renewLease(ctx context.Context) {
	renew := &wire.RenewSessions{SessionIds: []uint64{s.id}}
	call := newJSONPost(fmt.Sprintf("/v1/sessions/%d/renew", s.id), "{}",
		&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renew}})
	var lease sessionLease
	call.decodeResult = func(_ http.Header, body []byte, _ *wire.Response) error { return json.Unmarshal(body, &lease) }
	var sendTime time.Duration
	call.record = func(base history.Record, request *wire.Request, response *wire.Response) {
		sendTime = base.Sent
		s.client.recordCall(base, request, response)
	}
	_, err := s.client.execute(ctx, call)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return
	}
	if err != nil {
		s.stopLocked()
		s.client.recordEvent(history.Record{Kind: history.KindSessionExpired, Session: s.id})
		return
	}
	now := s.maybeRecordJeopardyLocked()
	s.deadline = lease.getDeadline(sendTime)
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

func (s *httpSession) stopLocked() {
	if !s.isStopped {
		s.isStopped = true
		s.validity.suspendGrants(s.maybeRecordJeopardyLocked())
		s.stopRenewals()
	}
}

func (s *httpSession) close(ctx context.Context) error {
	s.stop()
	_, err := s.client.execute(ctx, httpCall{
		method:  http.MethodDelete,
		target:  fmt.Sprintf("/v1/sessions/%d", s.id),
		request: &wire.Request{Operation: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: s.id}}},
	})
	if errors.Is(err, workload.ErrSessionExpired) {
		return nil
	}
	return err
}

// Acquire first tries without waiting, because the API has no reply that says "queued".
func (s *httpSession) Acquire(ctx context.Context, path string, onQueued func()) (workload.Lock, error) {
	response, err := s.client.execute(ctx, s.newAcquire(path, 0))
	if response.GetError().GetCode() == wire.Code_LOCK_HELD {
		onQueued()
	}
	for response.GetError().GetCode() == wire.Code_LOCK_HELD {
		response, err = s.client.execute(ctx, s.newAcquire(path, lockWaitTime))
	}
	if err != nil {
		return nil, err
	}
	lock := &httpLock{session: s, grant: grant{path, response.GetAcquire().GetSequencer()}}
	s.validity.addGrant(lock.grant)
	return lock, nil
}

func (s *httpSession) newAcquire(path string, waitTime time.Duration) httpCall {
	acquire := &wire.Acquire{Path: path, SessionId: s.id, Wait: waitTime > 0}
	call := newJSONPost(formatTarget("locks", path), fmt.Sprintf(`{"session_id":"%d","wait_ms":%d}`, s.id, waitTime.Milliseconds()),
		&wire.Request{Operation: &wire.Request_Acquire{Acquire: acquire}})
	call.decodeResult = func(_ http.Header, body []byte, response *wire.Response) error {
		var result struct {
			Sequencer apijson.Uint64 `json:"sequencer"`
		}
		err := json.Unmarshal(body, &result)
		response.Result = &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: uint64(result.Sequencer)}}
		return err
	}
	if acquire.Wait {
		call.waitTime, call.record = waitTime, s.recordWaitingAcquire
	}
	return call
}

// recordWaitingAcquire records the steps that the replica takes for an acquire with wait_ms. The
// client learns the result of the last one only.
func (s *httpSession) recordWaitingAcquire(base history.Record, request *wire.Request, response *wire.Response) {
	path := request.GetAcquire().GetPath()
	s.client.recordCall(base, &wire.Request{Operation: request.GetOperation()}, nil)
	if response.GetAcquire().GetSequencer() != 0 {
		wait := &wire.WaitLock{Path: path, SessionId: s.id}
		s.client.recordCall(base, &wire.Request{Operation: &wire.Request_WaitLock{WaitLock: wait}}, response)
		return
	}
	withdrawal := &wire.CancelAcquire{Path: path, SessionId: s.id, KeepGrant: true}
	s.client.recordCall(base, &wire.Request{Operation: &wire.Request_CancelAcquire{CancelAcquire: withdrawal}}, nil)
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
	_, err := s.client.execute(ctx, httpCall{
		method:  http.MethodDelete,
		target:  fmt.Sprintf("%s?session_id=%d&sequencer=%d", formatTarget("locks", l.path), s.id, l.sequencer),
		request: &wire.Request{Operation: &wire.Request_Release{Release: release}},
	})
	return err
}
