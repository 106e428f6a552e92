package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestTimelineShowsWaitForNextPrimary(t *testing.T) {
	f := newFixture(t, View{Primary: "old", Term: 1})
	submitTimed := func(request *wire.Request) *Call {
		f.advanceTime(timeStep)
		call := &Call{Request: request, Done: func(*wire.Response) {}, Timeline: new(Timeline)}
		f.router.Submit(call)
		f.router.Flush()
		return call
	}
	write, earlyRead := submitTimed(newWrite(0)), submitTimed(newRead())
	f.router.SetView(View{})
	lateRead := submitTimed(newRead())
	f.advanceTime(timeStep)
	f.router.SetView(View{Primary: "new", Term: 2, CreditBytes: MaxCreditBytes})
	f.router.Flush()
	f.advanceTime(timeStep)
	f.advanceTime(timeStep)
	f.router.CompleteApplied(write.token, 9, &wire.Response{})
	reply := &peerwire.ReadIndex{GatewayNonce: testNonce, Sequence: f.router.reader.sentSequence, Index: 9, Term: 2}
	reply.RaftId, reply.VoterIds = 1, []uint64{1}
	f.router.Step("new", &peerwire.PeerMessage{ReadIndexReply: reply})

	require.Equal(t, Timeline{FirstSentAt: timeStep, SentAt: 4 * timeStep, EntryIndex: 9}, *write.Timeline)
	expected := Timeline{FirstSentAt: 2 * timeStep, SentAt: 4 * timeStep, ConfirmedAt: 6 * timeStep}
	require.Equal(t, expected, *earlyRead.Timeline)
	expected.FirstSentAt = 3 * timeStep
	require.Equal(t, expected, *lateRead.Timeline)
}
