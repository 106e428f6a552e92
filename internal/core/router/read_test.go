package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

var raftIDByName = map[string]uint64{"a": 1, "b": 2, "gateway": 3, "partner": 4, "primary": 5}

// newReadFixture returns the gateway of a backup of five voters, which has applied index 10.
func newReadFixture(t *testing.T) *fixture {
	t.Helper()
	membership := &peerwire.Membership{}
	for _, name := range []string{"a", "b", "gateway", "partner", "primary"} {
		membership.Members = append(membership.Members, &peerwire.Member{Name: name, VoterId: raftIDByName[name]})
	}
	f := newFixture(t, View{Primary: "primary", Term: 2, Membership: membership})
	f.router.SetApplied(10)
	return f
}

func newReply(peer string, sequence, term uint64) *peerwire.ReadIndex {
	reply := &peerwire.ReadIndex{GatewayNonce: testNonce, Sequence: sequence, RaftId: raftIDByName[peer], Term: term}
	if peer == "primary" {
		reply.Index, reply.VoterIds = 10, []uint64{1, 2, 3, 4, 5}
	}
	return reply
}

func (f *fixture) answerRead(sequence uint64, peers ...string) {
	for _, peer := range peers {
		f.deliverReply(peer, newReply(peer, sequence, 2))
	}
}

func (f *fixture) deliverReply(peer string, reply *peerwire.ReadIndex) {
	f.router.Step(peer, &peerwire.PeerMessage{ReadIndexReply: reply})
}

func (f *fixture) takeAskedPeers() (peers []string) {
	peers, f.askedPeers = f.askedPeers, nil
	return peers
}

func TestReadNeedsRepliesToARequestThatFollowedItsArrival(t *testing.T) {
	f := newReadFixture(t)
	f.router.SetApplied(9)
	first, second := f.submit(newRead()), f.submit(newRead())
	require.Equal(t, []string{"primary", "gateway", "partner", "primary", "gateway", "partner"}, f.takeAskedPeers())

	f.answerRead(1, "primary", "gateway", "partner")
	f.answerRead(2, "gateway", "partner")
	require.Empty(t, f.executedReads)
	f.router.SetApplied(10)
	require.Equal(t, []*Call{first}, f.executedReads)

	f.advanceTime(readRetryInterval)
	require.Contains(t, f.takeAskedPeers(), "primary")
	f.answerRead(3, "primary")
	require.Equal(t, []*Call{first, second}, f.executedReads)
}

func TestOnlyAValidReplyCompletesTheMajority(t *testing.T) {
	for name, invalidate := range map[string]func(*peerwire.ReadIndex){
		"earlier request": func(reply *peerwire.ReadIndex) { reply.Sequence = 0 },
		"earlier process": func(reply *peerwire.ReadIndex) { reply.GatewayNonce++ },
		"later term":      func(reply *peerwire.ReadIndex) { reply.Term = 3 },
		"replaced disk":   func(reply *peerwire.ReadIndex) { reply.RaftId = 6 },
		"same voter":      func(reply *peerwire.ReadIndex) { reply.RaftId = raftIDByName["gateway"] },
	} {
		f := newReadFixture(t)
		f.submit(newRead())
		f.answerRead(1, "primary", "gateway")
		invalid := newReply("partner", 1, 2)
		invalidate(invalid)
		f.deliverReply("partner", invalid)
		require.Empty(t, f.executedReads, name)
		f.deliverReply("a", newReply("a", 1, 1))
		require.Len(t, f.executedReads, 1, name)
	}
}

func TestJointConfigurationNeedsBothMajorities(t *testing.T) {
	f := newReadFixture(t)
	f.submit(newRead())
	answer := newReply("primary", 1, 2)
	answer.OutgoingVoterIds = []uint64{1, 2, 3, 6, 5}
	f.deliverReply("primary", answer)
	f.answerRead(1, "gateway", "partner")
	require.Empty(t, f.executedReads)
	f.advanceTime(HedgeDelay)
	require.Contains(t, f.takeAskedPeers(), "b")
	f.answerRead(2, "b")
	require.Len(t, f.executedReads, 1)
}

func TestSilentConfirmerDelaysOnlyOneRead(t *testing.T) {
	f := newReadFixture(t)
	f.submit(newRead())
	f.answerRead(1, "primary", "gateway")
	f.takeAskedPeers()
	require.Equal(t, f.now+HedgeDelay, f.router.NextWakeup())
	f.advanceTime(HedgeDelay)
	require.ElementsMatch(t, []string{"primary", "gateway", "partner", "a", "b"}, f.takeAskedPeers())
	f.answerRead(2, "a")
	require.Len(t, f.executedReads, 1)

	f.submit(newRead())
	require.Equal(t, []string{"primary", "gateway", "a"}, f.takeAskedPeers())
	f.answerRead(3, "primary", "gateway", "a")
	require.Len(t, f.executedReads, 2)

	f.advanceTime(readRetryInterval)
	f.submit(newRead())
	require.Equal(t, []string{"primary", "gateway", "partner", "a"}, f.takeAskedPeers())
	f.answerRead(4, "partner")
	f.submit(newRead())
	require.Equal(t, []string{"primary", "gateway", "partner"}, f.takeAskedPeers())
}

func TestLeasedIndexNeedsNoConfirmer(t *testing.T) {
	f := newReadFixture(t)
	f.submit(newRead())
	answer := newReply("primary", 1, 2)
	answer.Leased = true
	f.deliverReply("primary", answer)
	require.Len(t, f.executedReads, 1)
	f.takeAskedPeers()
	f.submit(newRead())
	require.Equal(t, []string{"primary"}, f.takeAskedPeers())
}

func TestReadIndexIsLateOnlyBeyondTheFastestOne(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	f := newReadFixture(t)
	f.submit(newRead())
	f.advanceTime(roundTrip)
	require.False(t, f.router.IsReadIndexLate(f.now), "the round trip is unknown")
	f.answerRead(1, "primary", "gateway", "partner")
	f.submit(newRead())
	f.advanceTime(roundTrip)
	require.False(t, f.router.IsReadIndexLate(f.now))
	f.advanceTime(time.Millisecond)
	require.True(t, f.router.IsReadIndexLate(f.now))
	f.answerRead(2, "primary", "gateway", "partner")
	require.False(t, f.router.IsReadIndexLate(f.now))
}
