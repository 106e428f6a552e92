package lockcelldriver

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

type summary struct {
	kind        history.Kind
	code        wire.Code
	sent        time.Duration
	isDiscarded bool
}

// recordEvents returns what an observer records from the events that observe gives it.
func recordEvents(t *testing.T, observe func(*observer)) (records []history.Record, summaries []summary) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history")
	writer, err := history.Create(path)
	require.NoError(t, err)
	o := newObserver(recorder{history: writer}, false)
	observe(o)
	o.recordUnanswered()
	require.NoError(t, writer.Close())
	require.NoError(t, history.ReadFile(path, func(r *history.Record) error {
		records, summaries = append(records, *r), append(summaries, summary{r.Kind, r.Code, r.Sent, r.Flags.Has(history.FlagDiscarded)})
		return nil
	}))
	return records, summaries
}

// sendHedgedRelease sends one copy at time 10 and one at time 20.
func sendHedgedRelease(o *observer) *wire.Request {
	request := &wire.Request{Tag: 1, Operation: &wire.Request_Release{Release: &wire.Release{Path: "/lock"}}}
	for _, at := range []time.Duration{10, 20} {
		o.ObserveSend(rawclient.SendEvent{Context: context.Background(), Request: request, At: at})
	}
	return request
}

func TestEveryReplyToAMutationHasTheFirstSendTime(t *testing.T) {
	_, actual := recordEvents(t, func(o *observer) {
		request := sendHedgedRelease(o)
		o.ObserveReply(rawclient.ReplyEvent{Request: request, Response: &wire.Response{}, SentAt: 10, At: 30})
		o.ObserveReply(rawclient.ReplyEvent{Request: request, Response: &wire.Response{}, SentAt: 20, At: 40, Discarded: true})
		require.Empty(t, o.calls)
	})
	require.Equal(t, []summary{{history.KindRelease, 0, 10, false}, {history.KindRelease, 0, 10, true}}, actual)
}

func TestMutationWithAnUnansweredCopyIsInDoubt(t *testing.T) {
	for code, isDiscarded := range map[wire.Code]bool{wire.Code_UNAVAILABLE: true, wire.Code_SESSION_EXPIRED: false} {
		_, actual := recordEvents(t, func(o *observer) {
			o.ObserveReply(rawclient.ReplyEvent{Request: sendHedgedRelease(o), Response: wire.NewErrorResponse(code, ""), At: 30, Discarded: isDiscarded})
		})
		require.ElementsMatch(t, []summary{{history.KindRelease, code, 10, true}, {history.KindRelease, wire.Code_OUTCOME_UNKNOWN, 10, false}}, actual)
	}
}

func TestValidityEndsAtTheDeadlineEvenIfJeopardyIsReportedLate(t *testing.T) {
	deadline := clock.Now() + time.Hour
	records, _ := recordEvents(t, func(o *observer) {
		o.ObserveSession(client.SessionEvent{SessionID: 1, State: client.SessionSafe, Deadline: deadline})
		o.getSession(1).validity.addGrant(grant{"/lock", 7})
		o.ObserveSession(client.SessionEvent{SessionID: 1, State: client.SessionJeopardy, At: deadline + 10})
		o.ObserveSession(client.SessionEvent{SessionID: 1, State: client.SessionSafe, At: deadline + 20, Deadline: deadline + 90})
		o.ObserveSession(client.SessionEvent{SessionID: 1, State: client.SessionClosed, At: deadline + 30})
	})
	require.Len(t, records, 3)
	require.Equal(t, deadline, records[0].Completed)
	require.Equal(t, history.KindSessionJeopardy, records[1].Kind)
	require.Equal(t, history.Record{
		Kind: history.KindLockValid, Path: "/lock", Session: 1, Sequencer: 7, Sent: deadline + 20, Completed: deadline + 30,
	}, records[2])
}

func TestOnlyAnOvertakenRenewalGetsAnEarlierSendTime(t *testing.T) {
	records, _ := recordEvents(t, func(o *observer) {
		for index, number := range []uint64{1, 3, 5, 4, 2, 0, 6} {
			sentAt := time.Duration(10 * (index + 1))
			request := &wire.Request{Tag: uint64(index + 1), Operation: &wire.Request_RenewSessions{
				RenewSessions: &wire.RenewSessions{SessionIds: []uint64{1}, Number: number},
			}}
			o.ObserveSend(rawclient.SendEvent{Context: context.Background(), Request: request, At: sentAt})
			o.ObserveReply(rawclient.ReplyEvent{Request: request, Response: &wire.Response{}, SentAt: sentAt, At: sentAt + 1})
		}
		require.Empty(t, o.overtakenAt)
	})
	var sendTimes []time.Duration
	for _, record := range records {
		sendTimes = append(sendTimes, record.Sent)
	}
	require.Equal(t, []time.Duration{10, 20, 30, 30, 20, 60, 70}, sendTimes)
}
