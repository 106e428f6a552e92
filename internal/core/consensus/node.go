// Package consensus drives the Raft library and adds what it lacks: failure detection, elections
// without split votes, the master lease, admission after every start, cold start, bootstrap and
// self-repair. It performs no I/O and reads no clock: time and randomness are inputs.
package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// ErrDataLoss reports that the replica's data is not what it acknowledged. The caller must set the
// data aside and start again with an empty directory.
var ErrDataLoss = errors.New("known data loss")

// Effects receives the I/O that a Node requests. No method may block or call back into the Node.
type Effects interface {
	// Send transmits message at most once.
	Send(peer string, message *peerwire.PeerMessage)
	// SetPeers replaces the addresses of the other replicas.
	SetPeers(addressByName map[string]string)
	// Persist queues a MsgStorageAppend. The caller completes them in order, with Node.FinishPersist.
	// Its Context, if not nil, is the new vote metadata of the log.
	Persist(message *raftpb.Message)
	// Apply queues committed entries. The caller completes them in order, with Node.FinishApply.
	Apply(batch *logwire.CommittedBatch)
	// ReadLog reads entries from the disk, then calls Node.FinishLogRead.
	ReadLog(request LogRead)
	// SendSnapshot streams header and the current state to peer, then calls Node.FinishSnapshot.
	SendSnapshot(peer string, header *peerwire.PeerMessage)
}

// Options are the operator's settings for one replica.
type Options struct {
	Name string
	// Peers maps each replica's name to its peer address. Stored membership overrides it.
	Peers  map[string]string
	Timing Timing
	// GetWallTime converts a clock reading, for display and for the counter floor of a cold start.
	GetWallTime func(now time.Duration) time.Time
	Random      *rand.Rand
	Logger      *slog.Logger
}

// StoredState is what a replica found on its disk.
type StoredState struct {
	Identity *peerwire.Identity
	// Log holds the entry at AppliedIndex, or starts right after it.
	Log          raftlog.MemoryView
	AppliedIndex uint64
	// Configuration is the encoded peerwire.Configuration at AppliedIndex.
	Configuration []byte
	// Incarnations holds the results of DecodeIncarnation for the entries after AppliedIndex.
	Incarnations []*peerwire.Admission
	// StateDigest identifies the state of an uninitialized replica, which may come from a backup.
	StateDigest uint64
	// IsRestored is set if it does.
	IsRestored bool
	DiskTrust  peerwire.DiskTrust
	// ReplacesMember is set if the data directory of an uninitialized replica has belonged to a member of a cell.
	ReplacesMember bool
	// EarlierCounterOffset is the highest counter offset of those cells.
	EarlierCounterOffset uint64
}

// Node is the consensus state of one start of a replica. It is not safe for concurrent use.
//
// The caller repeats: Advance with a clock reading taken after the inputs arrived, any number of
// inputs, Flush. It does so again by NextWakeup at the latest.
type Node struct {
	options  Options
	effects  Effects
	identity *peerwire.Identity
	nonce    uint64
	log      raftlog.MemoryView
	logReads logReads
	raft     *raftadapter.Raft

	now, nextTick time.Duration
	awake         awakeTime

	progress      logProgress
	early         earlyAppends
	delivery      delivery
	lag           lagMonitor
	configuration configuration
	directory     directory
	exchange      exchange
	recovery      recovery
	incarnations  incarnations
	fencing       fencing
	// storedFences are those of the log once its pending writes have finished.
	storedFences Fences
	detector     detector
	election     election
	// leadership is nil unless this replica is the primary.
	leadership *leadership

	bootstrapChecksum    uint64
	replacesMember       bool
	isRestored           bool
	earlierCounterOffset uint64
	stopReason           error
	// ancestorIDs are those of a restored state, until the replica belongs to a cell.
	ancestorIDs []uint64
}

// NewNode starts a replica's consensus at the clock reading now.
func NewNode(options Options, stored StoredState, effects Effects, now time.Duration) (*Node, error) {
	options.Timing = options.Timing.scaleForCell(len(options.Peers))
	n := &Node{
		options: options, effects: effects, identity: stored.Identity, log: stored.Log,
		nonce: NewRandomID(options.Random), now: now, nextTick: now,
		bootstrapChecksum:    computeBootstrapChecksum(options.Peers, stored.StateDigest),
		replacesMember:       stored.ReplacesMember,
		isRestored:           stored.IsRestored,
		earlierCounterOffset: stored.EarlierCounterOffset,
		ancestorIDs:          listStoredAncestorIDs(stored.Configuration),
	}
	n.detector.stableTime = stableTimePerTimeout * maxStableTimeoutFactor * options.Timing.SilenceTimeout
	n.election.promiseUntil = now + MaxMasterLease
	n.election.notBefore = n.election.promiseUntil
	n.recovery.diskTrust, n.recovery.absentVoterDeadline = stored.DiskTrust, now+absentVoterTimeout
	if stored.Identity.GetGenesis() != nil {
		n.recovery.phase = peerwire.Phase_PHASE_RECOVERING
		if defect.IsEnabled(defect.SkipAdmission) {
			n.recovery.phase = peerwire.Phase_PHASE_CAUGHT_UP
		}
	}
	n.incarnations.undelivered = stored.Incarnations
	if err := n.restoreFences(); err != nil {
		return nil, err
	}
	n.initializeDirectory()
	if err := n.restoreConfiguration(stored.Configuration); err != nil {
		return nil, err
	}
	if err := n.restoreProgress(stored.AppliedIndex); err != nil {
		return nil, err
	}
	var err error
	n.raft, err = raftadapter.New(raftadapter.Config{
		RaftID: n.identity.GetRaftId(), Term: n.progress.term, CommitIndex: n.progress.commitIndex, AppliedIndex: stored.AppliedIndex,
		Configuration: n.configuration.raft, Log: n.log,
		ReadEvictedEntries: n.readEvictedEntries, CountOrdinaryEntries: n.countOrdinaryEntries, GetSnapshotIndex: n.getSnapshotIndex,
	})
	if err != nil {
		return nil, err
	}
	return n, nil
}

// NewRandomID returns a value that is neither 0 nor reserved by the Raft library.
func NewRandomID(random *rand.Rand) uint64 { return random.Uint64()>>1 | 1 }

// Advance sets the time.
func (n *Node) Advance(now time.Duration) {
	n.awake = n.awake.add(min(now-n.now, max(n.nextTick-n.now, 0)+2*n.options.Timing.HeartbeatInterval))
	n.now = now
}

// Step processes a consensus message from the replica called name.
func (n *Node) Step(name string, message *peerwire.PeerMessage) {
	if n.stopReason != nil || name == n.options.Name {
		return
	}
	if message.Status != nil {
		n.receiveStatus(name, message)
		return
	}
	sender := n.directory.peerByName[name]
	if sender == nil || message.CellId != n.CellID() {
		return
	}
	sender.raftID, sender.expiresAt = message.FromId, n.now+nonMemberLifetime
	switch {
	case message.Initialize != nil:
		_ = n.Initialize(message.Initialize) // The sender reports problems from its own view.
	case message.Raft != nil:
		n.receiveRaftMessage(raftadapter.DecodeMessage(message), message)
	case message.Heartbeat != nil:
		n.receiveHeartbeat(sender, message.Heartbeat)
	case message.HeartbeatReply != nil:
		n.receiveHeartbeatReply(sender, message)
	}
}

func (n *Node) receiveRaftMessage(message *raftpb.Message, encoded *peerwire.PeerMessage) {
	if message.GetTo() != n.identity.RaftId {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp:
		if !n.acceptsTerm(message.GetTerm()) {
			return
		}
		n.recordAppend(message.GetTerm())
		if message.GetType() == raftpb.MsgAppResp {
			n.receivePeerAcknowledgement(message, encoded)
		} else {
			n.receiveAppend(message)
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		n.receiveVoteRequest(message, encoded.Raft)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		n.receiveVoteResponse(answer{message, encoded.Raft.DiskTrust, encoded.Incarnation, encoded.Raft.Fences})
	case raftpb.MsgTimeoutNow:
		n.receiveTransfer(message)
	case logSuffixType:
		n.receiveLogSuffix(message)
	default: // No replica sends other types.
	}
}

// stepRaft passes message to the library. Unless it is routine replication within the current term,
// it drains the library at once, so that the node's copy of term and role is never outdated.
func (n *Node) stepRaft(message *raftpb.Message) {
	n.raft.Step(message)
	kind := message.GetType()
	isReplication := kind == raftpb.MsgApp || kind == raftpb.MsgAppResp
	if kind != raftpb.MsgStorageAppendResp && (!isReplication || message.GetTerm() != n.progress.term) {
		n.drainRaft()
	}
}

func (n *Node) raiseTerm(term uint64) {
	if term > n.progress.term {
		n.raft.RaiseTerm(term)
		n.drainRaft()
	}
}

// Flush runs due timers and emits all pending effects.
func (n *Node) Flush() {
	n.releaseEarlyAppends()
	if n.stopReason != nil {
		return
	}
	n.drainRaft()
	if n.now >= n.nextTick {
		n.nextTick = n.now + n.options.Timing.HeartbeatInterval
		n.expireNonMembers()
		n.maybeSendLogSuffixes()
		if n.leadership != nil {
			n.tickPrimary()
		}
	}
	n.logReads = slices.DeleteFunc(n.logReads, n.isLogReadObsolete)
	n.measureLag()
	n.checkSilence()
	n.releaseVotes()
	n.maybeCampaign()
	n.drainRaft()
	n.maybeDeliverUnsynced()
	n.maybeBroadcastStatus()
	if p := &n.progress; n.stopReason == nil && (p.appliedIndex > p.deliveredIndex || p.deliveredIndex > p.commitIndex || p.commitIndex > p.last.index) {
		invariant.Fail("applied index %d, delivered index %d, commit index %d and last index %d are not in order",
			p.appliedIndex, p.deliveredIndex, p.commitIndex, p.last.index)
	}
}

// NextWakeup returns the time at which Flush is due without further input.
func (n *Node) NextWakeup() time.Duration {
	wakeup := n.nextTick
	if len(n.election.heldVotes) > 0 {
		wakeup = min(wakeup, n.election.promiseUntil)
	}
	if n.election.campaignAt > n.now {
		wakeup = min(wakeup, n.election.campaignAt)
	}
	if n.detector.primary != nil {
		wakeup = min(wakeup, n.now+n.SilenceTimeout()-n.awake.sub(n.detector.silentSince))
	}
	return wakeup
}

// StopReason is not nil once the node has stopped: it wraps ErrDataLoss, or is ErrSuperseded or an *AdoptionError.
func (n *Node) StopReason() error { return n.stopReason }

// ReportDataLoss stops the node with ErrDataLoss and the formatted cause, unless that would hide an ErrLogConflict.
func (n *Node) ReportDataLoss(format string, arguments ...any) {
	if !errors.Is(n.stopReason, ErrLogConflict) {
		n.stopReason = fmt.Errorf("%w: %s", ErrDataLoss, fmt.Sprintf(format, arguments...))
	}
}

// CellID returns 0 until the replica belongs to a cell.
func (n *Node) CellID() uint64 { return n.identity.GetGenesis().GetCellId() }

func (n *Node) send(receiver *peer, message *peerwire.PeerMessage) {
	message.CellId, message.FromId, message.Incarnation = n.CellID(), n.identity.RaftId, n.getOwnIncarnation()
	n.effects.Send(receiver.name, message)
}
