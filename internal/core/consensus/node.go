// Package consensus drives the Raft library and adds what it lacks: failure detection, elections without split votes,
// the master lease, the rejoin after every start, cold start, bootstrap and self-repair. It performs no I/O and reads
// no clock: time and randomness are inputs, and it touches the world only through Effects.
//
// Node handles the messages, and is the only caller of the Raft library. The rules and tables that need neither are
// its subpackages, none of which imports this one:
//
//   - recovery: disk trust, the rejoin, incarnations and the trusted quorum
//   - electorate: the order of the candidates
//   - placement: the speed of each voter as the primary
//   - detector: the silence timeout
//   - directory: the addresses and the latest statuses of the peers
//   - founding: whether to form or join a cell, and its genesis
//   - raftconfig: the membership, and majorities of its voters
//   - entrydata: the encoding of log entries
//   - logcache: entries that were read from the disk
//   - logposition and timing: the values that these share
package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/consensus/detector"
	"github.com/rookline/lockcell/internal/core/consensus/directory"
	"github.com/rookline/lockcell/internal/core/consensus/founding"
	"github.com/rookline/lockcell/internal/core/consensus/logcache"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/core/lag"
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
	// Zone can be empty.
	Name, Zone string
	// PrimaryPriority orders the healthy voters as primaries, the highest first.
	PrimaryPriority int32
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
	// Incarnations holds the results of entrydata.DecodeIncarnation for the entries after AppliedIndex.
	Incarnations []*peerwire.Admission
	// StateDigest identifies the state of an uninitialized replica, which may come from a backup.
	StateDigest uint64
	// IsRestored is set if it does.
	IsRestored bool
	DiskTrust  peerwire.DiskTrust
	// ReplacesMember is set if the data directory of an uninitialized replica has belonged to a member of a cell.
	ReplacesMember bool
	// MaxGeneration is the highest generation of the state, and of all cells that the data directory has belonged to.
	MaxGeneration uint64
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
	logCache logcache.Cache
	raft     *raftadapter.Raft

	now, nextTick time.Duration
	awake         timing.AwakeTime

	progress      logProgress
	early         earlyAppends
	delivery      delivery
	lag           lag.Monitor
	configuration raftconfig.Configuration
	directory     directory.Directory[peerState]
	founder       founding.Founder[peerState]
	exchange      exchange
	rejoin        recovery.Rejoin
	incarnations  recovery.Incarnations
	superseded    recovery.SupersededTable
	detector      detector.Detector
	following     following
	election      election
	location      location
	// leadership is nil unless this replica is the primary.
	leadership *leadership

	stopReason error
	// permitsSubscribers says that the cell has adopted state format 6.
	permitsSubscribers bool
}

// NewNode starts a replica's consensus at the clock reading now.
func NewNode(options Options, stored StoredState, effects Effects, now time.Duration) (*Node, error) {
	options.Timing = options.Timing.ScaleForCell(len(options.Peers))
	n := &Node{
		options: options, effects: effects, identity: stored.Identity, log: stored.Log,
		nonce: NewRandomID(options.Random), now: now, nextTick: now,
	}
	n.founder = n.newFounder(stored)
	n.detector = detector.New(options.Timing)
	n.location.survey.Zone, n.location.startedAt = options.Zone, now
	n.logCache = logcache.New(stored.Log, effects.ReadLog)
	n.election.promiseUntil = now + MaxMasterLease
	n.election.notBefore = n.election.promiseUntil
	n.election.absentVoterDeadline = now + absentVoterTimeout
	n.rejoin = recovery.NewRejoin(stored.Identity.GetGenesis() != nil, stored.DiskTrust)
	n.incarnations = recovery.NewIncarnations(&n.configuration, stored.Incarnations)
	var err error
	n.superseded, err = recovery.DecodeSupersededTable(stored.Log.VoteMetadata())
	if err != nil {
		return nil, err
	}
	n.directory = directory.New[peerState](options.Name, n.nonce, effects.SetPeers)
	n.directory.Advance(now)
	n.directory.SetAddresses(maps.Clone(options.Peers))
	if err := n.restoreConfiguration(stored.Configuration); err != nil {
		return nil, err
	}
	if err := n.restoreProgress(stored.AppliedIndex); err != nil {
		return nil, err
	}
	n.raft, err = raftadapter.New(raftadapter.Config{
		RaftID: n.identity.GetRaftId(), Term: n.progress.term, CommitIndex: n.progress.commitIndex, AppliedIndex: stored.AppliedIndex,
		Configuration: n.configuration.Raft, Log: n.log,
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
	n.awake = n.awake.Add(min(now-n.now, max(n.nextTick-n.now, 0)+2*n.options.Timing.HeartbeatInterval))
	n.now = now
	n.directory.Advance(now)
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
	sender := n.directory.GetPeer(name)
	if sender == nil || message.CellId != n.CellID() {
		return
	}
	if message.MemberReport != nil {
		n.receiveMemberReport(name, message.MemberReport)
		return
	}
	n.directory.RecordMessage(sender, message.FromId)
	switch {
	case message.Initialize != nil:
		_ = n.Initialize(message.Initialize) // The sender reports problems from its own view.
	case message.Raft != nil:
		n.receiveRaftMessage(raftadapter.DecodeMessage(message), message)
	case message.Heartbeat != nil:
		n.receiveHeartbeat(sender, message.Heartbeat)
	case message.HeartbeatReply != nil:
		n.receiveHeartbeatReply(sender, message)
	case message.LinkProbe != nil:
		sender.State.link.RecordProbe(message.LinkProbe, n.location.startedAt, n.now, n.getProbeInterval())
	}
}

func (n *Node) receiveRaftMessage(message *raftpb.Message, encoded *peerwire.PeerMessage) {
	if message.GetTo() != n.identity.RaftId {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp:
		n.maybeAdmitInColdStart(message.GetTerm())
		if !n.rejoin.IsAdmitted() {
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
		n.receiveVoteResponse(recovery.Answer{
			Message: message, Trust: encoded.Raft.DiskTrust,
			Incarnation: encoded.Incarnation, Superseded: encoded.Raft.Fences,
		})
	case raftpb.MsgTimeoutNow:
		n.receiveTransfer(message, encoded.Raft)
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
	n.maybeBecomeSubscriber()
	if n.stopReason != nil {
		return
	}
	n.drainRaft()
	if n.now >= n.nextTick {
		n.nextTick = n.now + n.options.Timing.HeartbeatInterval
		n.directory.ExpireNonMembers()
		n.maybeSendLogSuffixes()
		if n.leadership != nil {
			n.tickPrimary()
		}
	}
	n.logCache.RemoveObsoleteReads(n.awake)
	n.measureLag()
	n.checkSilence()
	n.maybeSendProbes()
	n.releaseVotes()
	n.maybeCampaign()
	n.drainRaft()
	n.maybeDeliverUnsynced()
	n.maybeBroadcastStatus()
	p := &n.progress
	if n.stopReason == nil && (p.appliedIndex > p.deliveredIndex || p.deliveredIndex > p.commitIndex ||
		p.commitIndex > p.last.Index) {
		invariant.Fail("applied index %d, delivered index %d, commit index %d and last index %d are not in order",
			p.appliedIndex, p.deliveredIndex, p.commitIndex, p.last.Index)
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
	if n.following.primary != nil {
		wakeup = min(wakeup, n.now+n.SilenceTimeout()-n.detector.GetSilence(n.awake))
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
	n.effects.Send(receiver.Name, message)
}
