package server

import (
	"bytes"
	"fmt"
	"net"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func chooseChannel(message *wire.PeerMessage) transport.Channel {
	switch {
	case message.Raft != nil && raftpb.MessageType(message.Raft.Type) == raftpb.MsgApp:
		return transport.ChannelLog
	case message.CommandBatch != nil || message.RelayRequest != nil || message.RelayReply != nil:
		return transport.ChannelGateway
	default:
		// Read indexes travel here too, so that reads never queue behind large files.
		return transport.ChannelControl
	}
}

func (s nodeEffects) Send(peer string, message *wire.PeerMessage) {
	s.mesh.Send(peer, chooseChannel(message), message)
}

func (s nodeEffects) SetPeers(addressByName map[string]string) { s.mesh.SetPeers(addressByName) }

// HandleFrame implements transport.Handler.
func (s *server) HandleFrame(peer string, _ transport.Channel, frame []byte) error {
	message := &wire.PeerMessage{}
	if err := message.UnmarshalVTUnsafe(bytes.Clone(frame)); err != nil {
		return fmt.Errorf("decode a message of %d bytes: %w", len(frame), err)
	}
	s.inbox.put(node.Message{Peer: peer, Body: message})
	return nil
}

// HandleStream implements transport.Handler.
func (s *server) HandleStream(peer string, stream net.Conn) {
	if current := s.engine.Load(); current != nil {
		if err := current.receiveSnapshot(stream); err != nil {
			s.logger.Warn("receiving a snapshot failed", "peer", peer, "cause", err)
		}
	}
}

// HandlePeerDown implements transport.Handler.
func (s *server) HandlePeerDown(peer string) {
	s.inbox.put(node.PeerDown{Peer: peer})
}

// HandleReconnect implements transport.Handler.
func (s *server) HandleReconnect(peer string, channel transport.Channel) {
	if channel == transport.ChannelGateway {
		s.inbox.put(node.Reconnect{Peer: peer})
	}
}
