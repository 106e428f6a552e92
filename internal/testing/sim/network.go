package sim

import (
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxMessageDelay is long enough for a message to arrive several starts and terms after it was sent.
const maxMessageDelay = 4 * time.Second

// linkRule intercepts the messages that it matches.
type linkRule struct {
	matches func(from, to *host, message *peerwire.PeerMessage) bool
	// holdsMessages makes the rule deliver the messages when it is removed, instead of dropping them.
	holdsMessages bool
	held          []func()
	// delay, unless it is 0, makes the rule deliver the messages that much later.
	delay time.Duration
}

// linkNoise holds the probabilities of random faults for each message.
type linkNoise struct{ loss, duplication, longDelay float64 }

type network struct {
	simulation *simulation
	noise      linkNoise
	rules      []*linkRule
	// observe, if set, sees each message between members when it is sent.
	observe func(from, to *host, message *peerwire.PeerMessage, sizeBytes int)
}

// addRule applies rule until the returned function is called.
func (n *network) addRule(rule *linkRule) (remove func()) {
	n.rules = append(n.rules, rule)
	return func() {
		n.rules = slices.DeleteFunc(n.rules, func(other *linkRule) bool { return other == rule })
		for _, deliver := range rule.held {
			n.simulation.schedule(nil, n.simulation.linkLatency, deliver)
		}
		rule.held = nil
	}
}

func (n *network) findRule(from, to *host, message *peerwire.PeerMessage) *linkRule {
	for _, rule := range n.rules {
		if rule.matches(from, to, message) {
			return rule
		}
	}
	return nil
}

// newPartition returns the rule that separates side from all other hosts, in both directions.
func newPartition(side ...*host) *linkRule {
	return &linkRule{matches: func(from, to *host, _ *peerwire.PeerMessage) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	}}
}

func hasRaftType(message *peerwire.PeerMessage, types ...raftpb.MessageType) bool {
	return message.Raft != nil && slices.Contains(types, raftpb.MessageType(message.Raft.Type))
}

func (n *network) drawDelay() time.Duration {
	s := n.simulation
	if s.drawBool(n.noise.longDelay) {
		return s.drawSkewedDuration(maxMessageDelay, 10)
	}
	return s.drawDuration(s.linkLatency/2, 3*s.linkLatency/2)
}

func (n *network) send(from, to *host, message *peerwire.PeerMessage) {
	s, rule := n.simulation, n.findRule(from, to, message) // A rule can modify message.
	frame := wire.AppendMessage(nil, message)
	s.result.Fingerprint = bits.RotateLeft64(s.result.Fingerprint, 1) ^ xxhash.Sum64(frame) ^ uint64(s.now)
	deliver := func() { n.deliver(from, to, frame) }
	zoneDelay := s.getZoneDelay(&from.link, &to.link)
	if n.observe != nil {
		n.observe(from, to, message, len(frame))
	}
	switch {
	case rule != nil && rule.holdsMessages:
		rule.held = append(rule.held, deliver)
	case rule != nil && rule.delay > 0:
		s.schedule(nil, s.linkLatency+zoneDelay+rule.delay, deliver)
	case rule != nil || s.drawBool(n.noise.loss):
	case from.link.packetsPerSecond > 0:
		from.process.enqueuePeerMessage(to.process, message)
	case s.keepsMessageOrder:
		s.schedule(nil, s.linkLatency+zoneDelay, deliver)
	case isDuplicable(message) && s.drawBool(n.noise.duplication):
		s.schedule(nil, s.drawSkewedDuration(maxMessageDelay, 12), deliver)
		fallthrough
	default:
		s.schedule(nil, n.drawDelay()+zoneDelay, deliver)
	}
}

func (n *network) deliver(from, to *host, encoded []byte) {
	if to.process == nil {
		return
	}
	s, decoded := n.simulation, &peerwire.PeerMessage{}
	s.requireNoError(decoded.UnmarshalVTUnsafe(encoded))
	if s.trace != nil {
		s.tracef("message", "%s>%s %v", from.name, to.name, decoded)
	}
	to.process.post(node.Message{Peer: from.name, Body: decoded})
}

// isDuplicable excludes a gateway's requests, whose copies the router counts to classify an error.
// The transport sends every message at most once; only the router relies on that.
func isDuplicable(message *peerwire.PeerMessage) bool {
	return message.CommandBatch == nil && message.RelayRequest == nil
}

func callAll(functions []func()) {
	for _, call := range functions {
		call()
	}
}
