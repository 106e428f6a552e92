package lockcelldriver

import (
	"sync"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/wire"
)

// counterValueKey is the context key of workload.Write.CounterValue.
type counterValueKey struct{}

// observer records everything that one Go client sends and receives, its background calls included.
type observer struct {
	recorder

	mutex sync.Mutex
	// mutations holds, by tag, each mutation that lacks a result or has an unanswered copy.
	mutations map[uint64]sentMutation
	sessions  map[client.SessionID]*observedSession
	hasEnded  bool
}

type sentMutation struct {
	// request is nil once the mutation's result is recorded.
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

func newObserver(r recorder) *observer {
	return &observer{
		recorder:  r,
		mutations: make(map[uint64]sentMutation),
		sessions:  make(map[client.SessionID]*observedSession),
	}
}

func (o *observer) ObserveSend(event client.SendEvent) {
	if event.Request.Class() != wire.ClassMutation {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	mutation, exists := o.mutations[event.Request.GetTag()]
	if !exists {
		mutation = sentMutation{request: event.Request, firstSendTime: event.At, firstReplica: event.Replica}
		mutation.counterValue, _ = event.Context.Value(counterValueKey{}).(uint64)
	}
	mutation.copyCount++
	o.mutations[event.Request.GetTag()] = mutation
	if o.hasEnded {
		o.recordUnansweredLocked()
	}
}

// ObserveReply records a read with the send time of the answered copy, since each copy must be
// linearizable by itself, and a mutation with the send time of its first copy.
func (o *observer) ObserveReply(event client.ReplyEvent) {
	base := history.Record{Sent: event.SentAt, Completed: event.At, Replica: event.Replica}
	isResult := !event.Discarded
	if event.Request.Class() == wire.ClassMutation {
		mutation := o.countReply(event.Request.GetTag(), isResult)
		base.Sent, base.Value = mutation.firstSendTime, mutation.counterValue
		isResult = isResult && mutation.request != nil
		if isResult && mutation.copyCount > 1 && mayDifferBetweenCopies(event.Response) {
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

// countReply returns the mutation as it was before the reply.
func (o *observer) countReply(tag uint64, isResult bool) sentMutation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	previous := o.mutations[tag]
	mutation := previous
	mutation.replyCount++
	if isResult {
		mutation.request = nil
	}
	if mutation.request == nil && mutation.replyCount >= mutation.copyCount {
		delete(o.mutations, tag)
	} else {
		o.mutations[tag] = mutation
	}
	return previous
}

// recordUnanswered records the mutations without a result as in doubt. The client has ended.
func (o *observer) recordUnanswered() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasEnded = true
	o.recordUnansweredLocked()
}

func (o *observer) recordUnansweredLocked() {
	for tag, mutation := range o.mutations {
		if mutation.request == nil {
			continue
		}
		base := history.Record{Sent: mutation.firstSendTime, Completed: clock.Now(), Replica: mutation.firstReplica, Value: mutation.counterValue}
		o.recordCall(base, mutation.request, nil)
		mutation.request = nil
		o.mutations[tag] = mutation
	}
}

func (o *observer) ObserveConnection(event client.ConnectionEvent) {
	if event.Kind == client.ConnectionOpened && event.IsReconnect {
		o.recordEvent(history.Record{Kind: history.KindReconnect, Completed: event.At})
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
	switch event.State {
	case event.Previous:
	case client.SessionJeopardy:
		o.recordEvent(history.Record{Kind: history.KindSessionJeopardy, Session: uint64(event.SessionID), Completed: event.At})
	case client.SessionExpired:
		o.recordEvent(history.Record{Kind: history.KindSessionExpired, Session: uint64(event.SessionID), Completed: event.At})
	}
}

func (o *observer) getSession(id client.SessionID) observedSession {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return *o.sessions[id]
}
