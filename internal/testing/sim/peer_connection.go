package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// peerConnection is one side of a connection on a limited link. It has the lanes and the send window of the production transport.
type peerConnection struct {
	*stream
	sender, receiver *process
	other            *peerConnection

	outbox       transport.Outbox
	window       transport.SendWindow
	reassemblers [len(transport.Fragments{})]transport.Reassembler
	// receivedCount and receivedBytes cover the frames that this side has yet to acknowledge.
	receivedCount, receivedBytes int
	frameReceivedAt              time.Duration
}

func (p *process) findPeerConnection(receiver *process) *peerConnection {
	index := slices.IndexFunc(p.peerConnections, func(c *peerConnection) bool { return c.receiver == receiver })
	if index < 0 {
		return nil
	}
	return p.peerConnections[index]
}

func (p *process) enqueuePeerMessage(receiver *process, message *peerwire.PeerMessage) {
	if receiver == nil {
		return
	}
	c := p.findPeerConnection(receiver)
	if c == nil {
		forward, backward := p.simulation.newStreams(&taskGroup{}, &p.host.link, &receiver.host.link, peerRetransmissionTimeout)
		c = &peerConnection{stream: forward, sender: p, receiver: receiver}
		c.other = &peerConnection{stream: backward, sender: receiver, receiver: p, other: c}
		p.peerConnections, receiver.peerConnections = append(p.peerConnections, c), append(receiver.peerConnections, c.other)
	}
	sizeBytes := message.SizeVT()
	if !c.outbox.HasRoom(&c.window, sizeBytes) {
		p.simulation.failf("peer queue overflow", "%s would drop its link to %s", p.host, receiver.host)
	}
	c.outbox.Append(transport.ChooseLane(message), message, sizeBytes)
}

// CountQueuedBytes implements node.Effects.
func (p *process) CountQueuedBytes(peer string) int {
	if c := p.findPeerConnection(p.simulation.findHost(peer).process); c != nil {
		return c.outbox.CountGatewayBytes()
	}
	return 0
}

// flushFrames ends a round.
func (p *process) flushFrames() {
	backloggedCount := 0
	for _, c := range p.peerConnections {
		if c.receiver == c.receiver.host.process && c.outbox.IsBacklogged(&c.window) {
			backloggedCount++
		}
	}
	for _, c := range p.peerConnections {
		c.outbox.SendFrames(&c.window, backloggedCount, time.Unix(0, int64(p.simulation.now)), c.sendFrame)
		if c.receivedBytes >= transport.FullFrameBytes {
			c.sendFrame(transport.Fragments{}, 0)
		}
	}
}

func (c *peerConnection) sendFrame(fragments transport.Fragments, sizeBytes int) {
	s := c.simulation
	for lane := range fragments {
		fragments[lane] = bytes.Clone(fragments[lane])
	}
	acknowledgedCount, holdTime := c.receivedCount, s.now-c.frameReceivedAt
	c.receivedCount, c.receivedBytes = 0, 0
	c.write(sizeBytes, func() {
		s.schedule(&c.receiver.tasks, 0, func() {
			if acknowledgedCount > 0 {
				c.other.window.RecordAcknowledgement(acknowledgedCount, time.Unix(0, int64(s.now-holdTime)))
			}
			c.other.receiveFragments(fragments, sizeBytes)
		})
	})
}

func (c *peerConnection) receiveFragments(fragments transport.Fragments, sizeBytes int) {
	s := c.simulation
	if sizeBytes > 0 {
		c.receivedCount, c.receivedBytes, c.frameReceivedAt = c.receivedCount+1, c.receivedBytes+sizeBytes, s.now
	}
	for lane, fragment := range fragments {
		s.requireNoError(c.reassemblers[lane].AddFragment(fragment, func(encoded []byte) error {
			s.network.deliver(c.receiver.host, c.sender.host, encoded)
			return nil
		}))
	}
	c.sender.wakeLoop()
}
