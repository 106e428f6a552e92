package subscriber

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/topology"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// maxDelayHeartbeats is how many of its heartbeat intervals a parent may be behind the second parent.
const maxDelayHeartbeats = 3

// Open starts a subscriber on disk, which has the layout of a voter's. getTime reads the clock, after the I/O.
func Open(
	disk replica.Disk, options Options, effects Effects, getTime func() time.Duration,
) (*Core, *state.Machine, error) {
	initial := &peerwire.Identity{Name: options.Name, IsSubscriber: true, IsFormerMember: options.IsFormerMember}
	identity, err := replica.LoadIdentity(disk, initial)
	if err != nil {
		return nil, nil, err
	}
	machine, err := state.Open(disk.Store())
	if err != nil {
		return nil, nil, fmt.Errorf("open the state: %w", err)
	}
	position := machine.Position()
	last, err := recoverLog(disk.Log(), logposition.Position{Term: position.Term, Index: position.Index})
	if err != nil {
		return nil, nil, err
	}
	nonce := consensus.NewRandomID(options.Random)
	heartbeatInterval := logstream.GetHeartbeatInterval(options.Timing)
	maxDelay := maxDelayHeartbeats * heartbeatInterval
	c := &Core{
		options: options, effects: effects, identity: identity, now: getTime(),
		parents: topology.Selector{
			Zone: options.Zone, HeartbeatInterval: heartbeatInterval, MaxDelay: maxDelay,
			SilenceTimeout: max(options.Timing.SilenceTimeout, maxDelay), Random: options.Random,
		},
		stream: stream{nonce: nonce, id: nonce},
		log:    logstream.NewLog(disk.Log(), last, effects.ReadLog),
	}
	c.standby.heardPrimaryAt, c.standby.currentAt = c.now, c.now
	c.resetState(position)
	c.receiveConfiguration(&peerwire.StreamConfiguration{Index: position.Index, Encoded: position.Metadata}, 0)
	c.followMembership(nil)
	c.updateCandidates()
	return c, machine, c.stopReason
}

// recoverLog returns the last committed entry that continues the state at applied. The log does not continue it after
// a crash during the load of a snapshot, or if the state was flushed before the log had reached the disk.
func recoverLog(log raftlog.Log, applied logposition.Position) (last logposition.Position, err error) {
	if term, err := log.Term(applied.Index); err != nil || term != applied.Term {
		return applied, WriteLog(log, []LogWrite{{RestartAfter: &applied}})
	}
	last.Index = max(applied.Index, min(log.HardState().GetCommit(), log.LastIndex()))
	last.Term, err = log.Term(last.Index)
	return last, err
}

// LogWrite has either entries, which follow those of the previous write, or the start of a new log.
type LogWrite struct {
	Entries      []logwire.CommittedEntry
	RestartAfter *logposition.Position
	restartCount uint64
}

func (w LogWrite) getLastIndex() uint64 {
	if w.RestartAfter != nil {
		return w.RestartAfter.Index
	}
	return w.Entries[len(w.Entries)-1].Index
}

// WriteLog performs writes from Effects.WriteLog. It syncs no entry: a parent supplies again what a crash has lost.
func WriteLog(log raftlog.Log, writes []LogWrite) error {
	for _, write := range writes {
		if start := write.RestartAfter; start != nil {
			if err := log.Reset(start.Index, start.Term); err != nil {
				return fmt.Errorf("reset the log to index %d: %w", start.Index, err)
			}
			continue
		}
		entries := make([]*raftpb.Entry, len(write.Entries))
		for index, entry := range write.Entries {
			entries[index] = &raftpb.Entry{Term: &entry.Term, Index: &entry.Index}
			if entry.Payload != nil {
				entries[index].Data = append(entrydata.AppendPayloadHeader(nil), entry.Payload...)
			}
		}
		last := entries[len(entries)-1]
		if err := log.Append(&raftpb.HardState{Term: last.Term, Commit: last.Index}, entries); err != nil {
			return fmt.Errorf("append to the log: %w", err)
		}
	}
	return nil
}

// TruncationLimits returns the argument of replica.TruncateLog. No child holds back the truncation.
func (c *Core) TruncationLimits() consensus.TruncationLimits {
	index := min(c.applied.Position().Index, c.log.StoredIndex())
	return consensus.TruncationLimits{Applied: index, Snapshot: index, Replicated: index}
}
