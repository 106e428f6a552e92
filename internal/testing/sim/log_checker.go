package sim

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// referenceNonce replaces every gateway's nonce, so that the reference machine returns all results.
const referenceNonce = 1

const (
	stateLeasesExtended = "extended the session leases"
	stateCountersRaised = "raised the counters in a cold start"
)

// committedEntry is an entry as the first replica delivered it.
type committedEntry struct {
	logwire.CommittedEntry
	// deliveryTerm is that replica's term, an upper bound of the term in which the entry committed.
	deliveryTerm uint64
	checksum     uint64
}

// logChecker holds the one committed log, and compares every replica with it.
type logChecker struct {
	simulation *simulation
	cellID     uint64
	entries    []committedEntry
	// reference applies each entry once, alone, and is never reopened.
	reference      *state.Machine
	referenceStore *kv.MemoryStore

	// The last of memberships is from the entry at configurationIndex.
	memberships        []*peerwire.Membership
	configurationIndex uint64
	isJoint            bool
	// settledMembership is the latest whose change is complete.
	settledMembership *peerwire.Membership
	primaryByTerm     map[uint64]*engine
}

func (c *logChecker) getLastIndex() uint64 {
	if len(c.entries) == 0 {
		return 0
	}
	return c.entries[len(c.entries)-1].Index
}

func (c *logChecker) getEntry(index uint64) *committedEntry {
	return &c.entries[index-c.entries[0].Index]
}

// getMembership returns nil before the first election.
func (c *logChecker) getMembership() *peerwire.Membership {
	if len(c.memberships) == 0 {
		return nil
	}
	return c.memberships[len(c.memberships)-1]
}

// getRecentMemberships includes the previous membership, because a change takes effect only when it is delivered.
func (c *logChecker) getRecentMemberships() []*peerwire.Membership {
	return c.memberships[max(0, len(c.memberships)-2):]
}

// getSettledMembership returns the latest membership whose commit a majority has on disk, or nil. Until
// then a power loss brings the cell back to the previous one.
func (c *logChecker) getSettledMembership() *peerwire.Membership {
	hasCommitRecord := func(h *host) bool { return h.disk.log.CloneDurable().HardState().GetCommit() >= c.configurationIndex }
	if latest := c.getMembership(); latest != c.settledMembership && !c.isJoint && c.simulation.isMajority(latest, hasCommitRecord) {
		c.settledMembership = latest
	}
	return c.settledMembership
}

// getSettledVoterID returns 0 unless h has the same voter in the latest and the settled membership.
func (c *logChecker) getSettledVoterID(h *host) uint64 {
	voterID := consensus.FindMember(c.getMembership(), h.name).GetVoterId()
	if voterID != consensus.FindMember(c.getSettledMembership(), h.name).GetVoterId() {
		return 0
	}
	return voterID
}

func (c *logChecker) checkCell(e *engine) {
	if c.cellID == 0 {
		c.initialize(e.disk)
	}
	if e.core.CellID() != c.cellID {
		c.simulation.failf("two cells", "%s serves cell %016x, expected %016x", e.host, e.core.CellID(), c.cellID)
	}
}

func (c *logChecker) initialize(founder *disk) {
	identity := &peerwire.Identity{}
	c.simulation.requireNoError(identity.UnmarshalVT(founder.identity))
	genesis := identity.Genesis
	c.cellID, c.referenceStore, c.primaryByTerm = genesis.CellId, kv.NewMemoryStore(), map[uint64]*engine{}
	var err error
	c.reference, err = state.Open(c.referenceStore)
	c.simulation.requireNoError(err)
	bounds := c.simulation.bounds
	bounds.AnswersClosesAtOnce = true
	c.reference.SetSimulationBounds(bounds)
	c.appendEntry(logwire.CommittedEntry{
		Index: genesis.FirstLogIndex, Term: 1, Configuration: consensus.EncodeInitialConfiguration(genesis),
		Payload: wire.AppendMessage(nil, &logwire.Entry{Initialize: consensus.NewInitialize(genesis)}),
	}, 1)
}

// checkPrimary checks that a term has one primary, which holds all entries that committed in earlier terms.
func (c *logChecker) checkPrimary(e *engine) {
	term := e.core.Term()
	if !e.core.IsPrimary() || c.primaryByTerm[term] == e {
		return
	}
	c.checkCell(e)
	if other := c.primaryByTerm[term]; other != nil {
		c.simulation.failf("two primaries in one term", "%s and %s won term %d", other.host, e.host, term)
	}
	c.primaryByTerm[term] = e
	for _, entry := range slices.Backward(c.entries) {
		if entry.deliveryTerm >= term {
			continue
		}
		if !containsEntry(e.disk.log, entry.Index, entry.Term) {
			c.simulation.failf("committed entry lost", "%s won term %d without entry %d of term %d", e.host, term, entry.Index, entry.Term)
		}
		return
	}
}

// checkDelivery is called with the entries that e considers committed.
func (c *logChecker) checkDelivery(e *engine, entries []logwire.CommittedEntry) {
	c.checkCell(e)
	for _, entry := range entries {
		if lastIndex := c.getLastIndex(); entry.Index == lastIndex+1 {
			isNewTerm := entry.Term != c.getEntry(lastIndex).Term
			c.checkDurability(entry)
			c.appendEntry(entry, e.core.Term())
			if isNewTerm {
				c.simulation.readFromDeposedPrimaries(entry.Term)
			}
		}
		if expected := c.getEntry(entry.Index); entry.Term != expected.Term || !bytes.Equal(entry.Payload, expected.Payload) ||
			!bytes.Equal(entry.Configuration, expected.Configuration) {
			c.simulation.failf("committed entry changed", "%s commits another entry %d, of term %d; the first had term %d",
				e.host, entry.Index, entry.Term, expected.Term)
		}
	}
}

func (c *logChecker) checkDurability(entry logwire.CommittedEntry) {
	isOnDisk := func(d *disk) bool { return containsEntry(d.log.CloneDurable(), entry.Index, entry.Term) }
	hasSynced := func(h *host) bool { return isOnDisk(h.disk) || slices.ContainsFunc(h.lostDisks, isOnDisk) }
	if !slices.ContainsFunc(c.getRecentMemberships(), func(membership *peerwire.Membership) bool {
		return c.simulation.isMajority(membership, hasSynced)
	}) {
		c.simulation.failf("commit before durability", "no majority has synced entry %d of term %d", entry.Index, entry.Term)
	}
}

func (c *logChecker) appendEntry(committed logwire.CommittedEntry, deliveryTerm uint64) {
	s := c.simulation
	entry := state.Entry{Index: committed.Index, Term: committed.Term, Metadata: committed.Configuration}
	if committed.Payload != nil {
		entry.Body = &logwire.Entry{}
		s.requireNoError(entry.Body.UnmarshalVT(committed.Payload))
	}
	var commands []*logwire.Command
	for _, batch := range entry.Body.GetBatches() {
		batch.GatewayNonce = referenceNonce
		commands = append(commands, batch.Commands...)
	}
	output, err := c.reference.Apply([]state.Entry{entry}, referenceNonce)
	s.requireNoError(err)
	c.entries = append(c.entries, committedEntry{committed, deliveryTerm, output.Position.Checksum})
	if s.trace != nil {
		s.tracef("commit", "index %d term %d %v", entry.Index, entry.Term, entry.Body)
	}
	if entry.Body.GetExtendLeases() {
		s.countState(stateLeasesExtended)
	}
	if entry.Body.GetColdStartFloor() != 0 {
		s.countState(stateCountersRaised)
	} else if committed.Configuration != nil {
		c.appendMembership(committed.Configuration)
	}
	s.model.applyEntry(entry.Body, commands, &output)
}

func (c *logChecker) appendMembership(encoded []byte) {
	configuration, raftConfiguration := &peerwire.Configuration{}, &raftpb.ConfState{}
	c.simulation.requireNoError(configuration.UnmarshalVT(encoded))
	c.simulation.requireNoError(proto.Unmarshal(configuration.RaftConfiguration, raftConfiguration))
	if configuration.Membership.Version == c.getMembership().GetVersion() {
		return // The entry began an incarnation.
	}
	c.checkGatewayOnlyMembers(configuration.Membership, raftConfiguration)
	c.memberships, c.isJoint = append(c.memberships, configuration.Membership), len(raftConfiguration.VotersOutgoing) > 0
	c.configurationIndex = c.getLastIndex()
	c.simulation.tracef("members", "index %d joint=%t %v", c.configurationIndex, c.isJoint, configuration.Membership)
}

// checkGatewayOnlyMembers is called with each membership before it is recorded.
func (c *logChecker) checkGatewayOnlyMembers(next *peerwire.Membership, raftConfiguration *raftpb.ConfState) {
	s := c.simulation
	for _, member := range next.Members {
		if previous := consensus.FindMember(c.getMembership(), member.Name); previous != nil && previous.GatewayOnly != member.GatewayOnly {
			s.failf("gateway_only changed", "member %v was %v", member, previous)
		}
		if !member.GatewayOnly {
			continue
		}
		s.countState("membership with a gateway-only member")
		if member.IsSubscriber && (member.LearnerId != 0 || c.reference.Position().Format < wire.StateFormat6) {
			s.failf("invalid subscriber", "member %v with state format %d", member, c.reference.Position().Format)
		}
		if member.VoterId != 0 || member.LearnerId != 0 && !slices.Contains(raftConfiguration.Learners, member.LearnerId) {
			s.failf("gateway-only member votes", "member %v in configuration %v", member, raftConfiguration)
		}
	}
}

// checkState compares the state of e with the reference at the same index.
func (c *logChecker) checkState(e *engine, position state.Position) {
	if e.host.hasLostHistory {
		return
	}
	switch expected := c.getEntry(position.Index).checksum; {
	case position.Checksum == expected:
		e.disk.divergedIndex = 0 // A crash or a snapshot has dropped the incorrect state.
	case e.disk.divergedIndex == 0:
		c.simulation.failf("states differ", "%s has checksum %016x at index %d, expected %016x", e.host, position.Checksum, position.Index, expected)
	}
}

// checkDigest compares every key of e, which has applied the whole log, with the reference.
func (c *logChecker) checkDigest(e *engine) {
	expected, err := state.ComputeDigest(c.referenceStore)
	c.simulation.requireNoError(err)
	actual, err := state.ComputeDigest(e.disk.Store())
	c.simulation.requireNoError(err)
	if actual != expected {
		c.simulation.failf("states differ", "%s has digest %016x at index %d, expected %016x", e.host, actual, c.getLastIndex(), expected)
	}
}
