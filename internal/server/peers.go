package server

import (
	"fmt"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/base/handoff"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func (s *server) startMesh(listener net.Listener) {
	config := &s.config
	s.mesh = transport.NewMesh(transport.MeshConfig{
		Name: config.Name, Address: config.Peers[config.Name], Listener: listener, Dial: config.Environment.Dial,
		Credentials: config.Credentials, Handler: s, Logger: s.logger, CrashNotifier: config.CrashNotifier, CheckSocket: s.checkPeerUser,
		RefreshAddress: config.Environment.RefreshAddress,
	})
	s.inbox.Wake, s.scheduler = s.mesh.Wake, handoff.NewScheduler(s.mesh.Wake)
}

func (s nodeEffects) Send(peer string, message *peerwire.PeerMessage) {
	// A voter has no address for a subscriber, which keeps a connection to every voter that it has contacted.
	if message.IsForChild || message.FromId == 0 && s.mesh.GetPeerAddress(peer) == "" {
		s.mesh.Reply(peer, transport.ChooseLane(message), message)
	} else {
		s.mesh.Send(peer, transport.ChooseLane(message), message)
	}
}

func (s nodeEffects) CountQueuedBytes(peer string) int { return s.mesh.CountGatewayBytes(peer) }

func (s nodeEffects) SetPeers(addressByName map[string]string) { s.mesh.SetPeers(addressByName) }

// HandleMessage implements transport.Handler.
func (s *server) HandleMessage(peer string, isRestricted bool, encoded []byte) error {
	message := &peerwire.PeerMessage{}
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("decode a message of %d bytes: %w", len(encoded), err)
	}
	if message.Traffic != nil {
		go s.receiveTrafficExchange(peer, message.Traffic)
		return nil
	}
	if isRestricted {
		s.inbox.PutWithoutWakeup(node.RestrictedMessage{Peer: peer, Body: message})
		return nil
	}
	if round := message.HeartbeatReply.GetRound(); round != 0 {
		s.metrics.latency.RecordHeartbeatReply(peer, time.Duration(round))
	}
	if message.Advertisement != nil || message.MemberDirectory != nil {
		s.inbox.PutWithoutWakeup(node.Func(func(n *node.Node) { s.directory.receive(n, peer, message) }))
		return nil
	}
	s.inbox.PutWithoutWakeup(node.Message{Peer: peer, Body: message})
	return nil
}

// HandleStream implements transport.Handler.
func (s *server) HandleStream(peer string, isRestricted bool, stream net.Conn) {
	if current := s.engine.Load(); current != nil {
		if err := current.serveStream(stream, isRestricted); err != nil {
			s.logger.Warn("the transfer of a snapshot failed", "peer", peer, "cause", err)
		}
	}
}

// HandlePartialLogMessage implements transport.Handler.
func (s *server) HandlePartialLogMessage(peer string) {
	s.inbox.PutWithoutWakeup(node.PartialAppend{Peer: peer})
}

// HandlePeerDown implements transport.Handler.
func (s *server) HandlePeerDown(peer string) {
	s.inbox.PutWithoutWakeup(node.PeerDown{Peer: peer})
}

// HandleReconnect implements transport.Handler.
func (s *server) HandleReconnect(peer string) {
	s.inbox.PutWithoutWakeup(node.Reconnect{Peer: peer})
}
