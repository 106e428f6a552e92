package lockcelldriver

import (
	"sync"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

// counterValueKey is the context key of workload.Write.CounterValue.
type counterValueKey struct{}

// observer records everything that one Go client sends and receives, its background calls included.
type observer struct {
	recorder
	// isPinned also tracks reads, so that those which a zombie primary never answers are recorded.
	isPinned bool

	mutex sync.Mutex
	// calls holds, by tag, each tracked call that lacks a result or has an unanswered copy.
	calls    map[uint64]trackedCall
	sessions map[client.SessionID]*observedSession
	// openWaits holds the latest copy of each unanswered WaitLock.
	openWaits map[waitKey]rawclient.SendEvent
	hasEnded  bool
	// renewalNumber is the highest sent; overtakenAt has the lower ones that were not sent before it.
	renewalNumber uint64
	overtakenAt   map[uint64]time.Duration
}

type waitKey struct {
	sessionID uint64
	path      string
}

type trackedCall struct {
	// request is nil once the call's result is recorded.
	request       *wire.Request
	firstSendTime time.Duration
	firstReplica  string
	counterValue  uint64

	copyCount, replyCount int32
}

type observedSession struct {
	validity *validityRecorder
	deadline time.Duration
}

var _ rawclient.Observer = (*observer)(nil)

func newObserver(r recorder, isPinned bool) *observer {
	return &observer{
		recorder:    r,
		isPinned:    isPinned,
		overtakenAt: make(map[uint64]time.Duration),
		openWaits:   make(map[waitKey]rawclient.SendEvent),
		calls:       make(map[uint64]trackedCall),
		sessions:    make(map[client.SessionID]*observedSession),
	}
}

func (o *observer) isTracked(request *wire.Request) bool {
	class := request.Class()
	return class == wire.ClassMutation || o.isPinned && class == wire.ClassRead
}

func (o *observer) ObserveSend(event rawclient.SendEvent) {
	wait := event.Request.GetWaitLock()
	if wait == nil && !o.isTracked(event.Request) {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if wait != nil {
		o.openWaits[waitKey{wait.GetSessionId(), wait.GetPath()}] = event
		return
	}
	if cancellation := event.Request.GetCancelAcquire(); cancellation != nil {
		delete(o.openWaits, waitKey{cancellation.GetSessionId(), cancellation.GetPath()})
	}
	call, exists := o.calls[event.Request.GetTag()]
	if !exists {
		call = trackedCall{request: event.Request, firstSendTime: event.At, firstReplica: event.Replica}
		if renewal := event.Request.GetRenewSessions(); renewal.GetNumber() != 0 {
			call.firstSendTime = o.getLeaseStartLocked(renewal.Number, event.At)
		}
		call.counterValue, _ = event.Context.Value(counterValueKey{}).(uint64)
	}
	call.copyCount++
	o.calls[event.Request.GetTag()] = call
	if o.hasEnded {
		o.recordUnansweredLocked()
	}
}

// getLeaseStartLocked returns the earliest time from which the renewal with number, first sent at
// sendTime, can count. One that a later renewal overtook, while both waited for a connection, is
// acknowledged without moving the deadline, so it proves only the lease of that later one.
func (o *observer) getLeaseStartLocked(number uint64, sendTime time.Duration) time.Duration {
	for skipped := o.renewalNumber + 1; skipped < number; skipped++ {
		o.overtakenAt[skipped] = sendTime
	}
	o.renewalNumber = max(o.renewalNumber, number)
	if overtakenAt, isOvertaken := o.overtakenAt[number]; isOvertaken {
		delete(o.overtakenAt, number)
		return overtakenAt
	}
	return sendTime
}

// ObserveReply records a read with the send time of the answered copy, since each copy must be
// linearizable by itself, and a mutation with the send time of its first copy.
func (o *observer) ObserveReply(event rawclient.ReplyEvent) {
	base := history.Record{Sent: event.SentAt, Completed: event.At, Replica: event.Replica}
	isResult := !event.Discarded
	if wait := event.Request.GetWaitLock(); wait != nil && isResult {
		o.mutex.Lock()
		delete(o.openWaits, waitKey{wait.GetSessionId(), wait.GetPath()})
		o.mutex.Unlock()
	}
	if o.isTracked(event.Request) {
		call := o.countReply(event.Request.GetTag(), isResult)
		if event.Request.Class() == wire.ClassMutation {
			base.Sent, base.Value = call.firstSendTime, call.counterValue
		}
		isResult = isResult && call.request != nil
		if isResult && call.copyCount > 1 && mayDifferBetweenCopies(event.Response) {
			o.recordCall(base, event.Request, nil)
			isResult = false
		}
	}
	if !isResult {
		base.Flags = history.FlagDiscarded
	}
	o.recordCall(base, event.Request, event.Response)
}

// mayDifferBetweenCopies reports whether response is a rejection that can precede deduplication, so that
// another copy of the request may have taken effect.
func mayDifferBetweenCopies(response *wire.Response) bool {
	switch response.GetError().GetCode() {
	case wire.Code_SESSION_EXPIRED, wire.Code_UNAUTHENTICATED, wire.Code_PERMISSION_DENIED,
		wire.Code_QUOTA_EXCEEDED, wire.Code_FAILED_PRECONDITION:
		return !response.GetDeduplicated()
	default:
		return false
	}
}

// countReply returns the call as it was before the reply.
func (o *observer) countReply(tag uint64, isResult bool) trackedCall {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	previous := o.calls[tag]
	call := previous
	call.replyCount++
	if isResult {
		call.request = nil
	}
	if call.request == nil && call.replyCount >= call.copyCount {
		delete(o.calls, tag)
	} else {
		o.calls[tag] = call
	}
	return previous
}

// recordUnanswered records the calls without a result as in doubt. The client has ended.
func (o *observer) recordUnanswered() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasEnded = true
	o.recordUnansweredLocked()
}

func (o *observer) recordUnansweredLocked() {
	for tag, call := range o.calls {
		if call.request == nil {
			continue
		}
		base := history.Record{Sent: call.firstSendTime, Completed: clock.Now(), Replica: call.firstReplica, Value: call.counterValue}
		o.recordCall(base, call.request, nil)
		call.request = nil
		o.calls[tag] = call
	}
}

func (o *observer) ObserveConnection(event client.ConnectionEvent) {
	if event.Kind == client.ConnectionOpened && event.IsReconnect {
		o.recordEvent(history.Record{Kind: history.KindReconnect, Completed: event.At})
	}
	if event.Kind == client.ConnectionActivated {
		o.recordEvent(history.Record{Kind: history.KindMemberSelected, Replica: event.Replica, Completed: event.At})
	}
}

func (o *observer) ObserveSession(event client.SessionEvent) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	session := o.sessions[event.SessionID]
	if session == nil {
		session = &observedSession{validity: newValidityRecorder(&o.recorder, uint64(event.SessionID))}
		o.sessions[event.SessionID] = session
	}
	if event.State == client.SessionSafe {
		session.deadline = event.Deadline
		session.validity.resumeGrants(event.At)
		return
	}
	session.validity.suspendGrants(min(event.At, session.deadline))
	if event.State != client.SessionJeopardy {
		o.recordOpenWaitsLocked(uint64(event.SessionID), min(event.At, session.deadline))
	}
	switch event.State {
	case event.Previous:
	case client.SessionJeopardy:
		o.recordEvent(history.Record{Kind: history.KindSessionJeopardy, Session: uint64(event.SessionID), Completed: event.At})
	case client.SessionExpired:
		o.recordEvent(history.Record{Kind: history.KindSessionExpired, Session: uint64(event.SessionID), Completed: event.At})
	}
}

// recordOpenWaitsLocked records that the session, which has ended, was still waiting at endTime.
func (o *observer) recordOpenWaitsLocked(sessionID uint64, endTime time.Duration) {
	for key, sent := range o.openWaits {
		if key.sessionID == sessionID {
			o.recordCall(history.Record{Sent: sent.At, Completed: max(sent.At, endTime)}, sent.Request, nil)
			delete(o.openWaits, key)
		}
	}
}

func (o *observer) getSession(id client.SessionID) observedSession {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return *o.sessions[id]
}
