package server

import (
	"bytes"
	"fmt"
	"net"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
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

func (s *server) sendToPeer(peer string, message *wire.PeerMessage) {
	if peer == s.config.Name {
		s.deliverMessage(peer, message)
	} else {
		s.mesh.Send(peer, chooseChannel(message), message)
	}
}

func (s *server) deliverMessage(peer string, message *wire.PeerMessage) {
	if !router.Accepts(message) {
		s.postToCore(func(core *replica.Core) { core.Step(peer, message) })
	} else if message.CellId == s.cellID.Load() {
		s.postToRouter(func(r *router.Router) { r.Step(peer, message) })
	}
}

// postToCore queues event, unless no engine is running.
func (s *server) postToCore(event func(*replica.Core)) {
	if current := s.engine.Load(); current != nil {
		current.coreInbox.put(event)
	}
}

// HandleFrame implements transport.Handler.
func (s *server) HandleFrame(peer string, _ transport.Channel, frame []byte) error {
	message := &wire.PeerMessage{}
	if err := message.UnmarshalVTUnsafe(bytes.Clone(frame)); err != nil {
		return fmt.Errorf("decode a message of %d bytes: %w", len(frame), err)
	}
	s.deliverMessage(peer, message)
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
	s.postToCore(func(core *replica.Core) { core.ReportPeerDown(peer) })
}

// HandleReconnect implements transport.Handler.
func (s *server) HandleReconnect(peer string, channel transport.Channel) {
	if channel == transport.ChannelGateway {
		s.postToRouter(func(r *router.Router) { r.ReportReconnect(peer) })
	}
}
