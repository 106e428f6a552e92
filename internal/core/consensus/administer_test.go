package consensus

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// lockstepCell runs three nodes whose every message and write takes one millisecond.
type lockstepCell struct {
	t        *testing.T
	now      time.Duration
	replicas []*lockstepReplica
	primary  *lockstepReplica
}

type lockstepReplica struct {
	*Node
	cell      *lockstepCell
	storedLog *raftlog.MemoryLog
	inbox     []func()
	// A paused replica also loses its incoming messages.
	isPaused bool
}

func (r *lockstepReplica) Send(peer string, message *peerwire.PeerMessage) {
	for _, receiver := range r.cell.replicas {
		if receiver.options.Name == peer && !receiver.isPaused {
			receiver.inbox = append(receiver.inbox, func() { receiver.Step(r.options.Name, message) })
		}
	}
}

func (r *lockstepReplica) Persist(message *raftpb.Message) {
	require.NoError(r.cell.t, r.storedLog.Append(nil, message.Entries))
	r.inbox = append(r.inbox, func() { r.FinishPersist([]*raftpb.Message{message}) })
}

func (r *lockstepReplica) Apply(batch *logwire.CommittedBatch) {
	r.inbox = append(r.inbox, func() { r.FinishApply(batch) })
}

func (*lockstepReplica) SetPeers(map[string]string)                 {}
func (*lockstepReplica) ReadLog(LogRead)                            {}
func (*lockstepReplica) SendSnapshot(string, *peerwire.PeerMessage) {}

func startLockstepCell(t *testing.T) *lockstepCell {
	t.Helper()
	c := newLockstepCell(t, peerwire.DiskTrust_DISK_VERIFIED, 0)
	c.advanceTime(2 * time.Second)
	return c
}

// newLockstepCell returns nodes whose wall clocks stay at wallTimeUnixUs, which also seeds their nonces.
func newLockstepCell(t *testing.T, trust peerwire.DiskTrust, wallTimeUnixUs int64) *lockstepCell {
	t.Helper()
	c := &lockstepCell{t: t, now: time.Second}
	members := []*peerwire.Member{{Name: "a", VoterId: 1}, {Name: "b", VoterId: 2}, {Name: "c", VoterId: 3}}
	genesis := &peerwire.Genesis{CellId: 1, Membership: &peerwire.Membership{Version: 1, Members: members}}
	for _, member := range members {
		log := raftlog.NewMemoryLog()
		r := &lockstepReplica{cell: c, storedLog: log}
		require.NoError(t, log.Reset(1, 1))
		var err error
		r.Node, err = NewNode(
			Options{
				Name: member.Name, Timing: DefaultTiming(), Random: rand.New(rand.NewPCG(member.VoterId, uint64(wallTimeUnixUs))),
				Logger: slog.New(slog.DiscardHandler), GetWallTime: func(time.Duration) time.Time { return time.UnixMicro(wallTimeUnixUs) },
			},
			StoredState{
				Identity: &peerwire.Identity{Name: member.Name, RaftId: member.VoterId, Genesis: genesis},
				Log:      log, AppliedIndex: 1, Configuration: EncodeInitialConfiguration(genesis), DiskTrust: trust,
			}, r, c.now)
		require.NoError(t, err)
		c.replicas = append(c.replicas, r)
	}
	return c
}

func (c *lockstepCell) advanceTime(duration time.Duration) {
	for range duration.Milliseconds() {
		c.now += time.Millisecond
		for _, r := range c.replicas {
			if r.isPaused {
				continue
			}
			events := r.inbox
			r.inbox = nil
			r.Advance(c.now)
			for _, event := range events {
				event()
			}
			r.Flush()
			if r.IsPrimary() {
				c.primary = r
			}
		}
	}
}

func (c *lockstepCell) pauseAllExcept(running *lockstepReplica) {
	for _, r := range c.replicas {
		r.isPaused = r != running
	}
}

func TestDeposedPrimaryDoesNotConfirmATransferToItself(t *testing.T) {
	c := startLockstepCell(t)
	deposed := c.primary
	deposed.isPaused = true
	c.advanceTime(2 * time.Second)
	require.NotSame(t, deposed, c.primary)

	c.pauseAllExcept(deposed)
	operation := &Administration{Request: &wire.Administer{Action: wire.Administer_TRANSFER_PRIMARY, Name: deposed.options.Name}}
	c.advanceTime(time.Millisecond)
	require.True(t, deposed.IsPrimary())
	for ; deposed.IsPrimary(); c.advanceTime(time.Millisecond) {
		isDone, _ := deposed.Administer(operation)
		require.False(t, isDone)
	}
}

func TestProposedRemovalIsNotReportedAsRejected(t *testing.T) {
	c := startLockstepCell(t)
	operation := &Administration{
		Request: &wire.Administer{Action: wire.Administer_REMOVE_MEMBER, Name: c.primary.directory.Peers()[0].Name},
	}
	var failure *wire.Error
	for isDone := false; !isDone; c.advanceTime(time.Millisecond) {
		isDone, failure = c.primary.Administer(operation)
		if c.primary.CountUncommitted() > 0 {
			c.pauseAllExcept(c.primary)
		}
	}
	for _, r := range c.replicas {
		r.isPaused = false
	}
	c.advanceTime(2 * time.Second)
	require.Len(t, c.primary.Status().Members, 2, "the removal took effect")
	require.Equal(t, wire.Code_OUTCOME_UNKNOWN, failure.GetCode())
}
