// Package proxy is the prototype of a connection multiplexer. It ends the TLS connections of clients, and
// carries their frames to the backups without decoding them.
//
// It exists to be measured: it stops when a link fails, does not follow the primary, and bounds no buffer.
package proxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/network/multiplex"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Config describes a proxy.
type Config struct {
	// Endpoints are the client addresses of the replicas.
	Endpoints []string
	// ServerTLS is for the clients, and LinkTLS for the replicas.
	ServerTLS, LinkTLS *tls.Config
	LoopCount          int
	RoundInterval      time.Duration
}

// Serve runs until ctx ends or a link fails.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	loops := make([]*loop, config.LoopCount)
	for index := range loops {
		l := &loop{poller: poller.New(), streams: map[uint32]*stream{}}
		if err := l.connectLinks(&config); err != nil {
			return err
		}
		loops[index] = l
		group.Go(func() error { return l.run(ctx, config.RoundInterval) })
	}
	group.Go(func() error {
		for acceptedCount := 0; ; acceptedCount++ {
			accepted, err := listener.Accept()
			if err != nil {
				return err
			}
			go loops[acceptedCount%len(loops)].setUpClient(accepted, config.ServerTLS)
		}
	})
	return group.Wait()
}

// loop serves some of the clients, with its own link to each backup.
type loop struct {
	poller       *poller.Poller
	links        []*poller.Socket
	streams      map[uint32]*stream
	lastStreamID uint32
	unflushed    []*poller.Socket
}

// stream is the connection of one client.
type stream struct {
	id           uint32
	caller       *wire.Caller
	client, link *poller.Socket
}

func (l *loop) connectLinks(config *Config) error {
	for _, endpoint := range config.Endpoints {
		conn, err := net.Dial("tcp", endpoint)
		if err != nil {
			return err
		}
		link := poller.NewSocket(conn, 2*wire.MaxClientFrameBytes)
		link.BudgetBytes = multiplex.BudgetBytes
		secured := link.StartTLS(tls.Client, config.LinkTLS)
		var hello wire.ServerHello
		err = errors.Join(
			framing.Write(secured, &wire.ClientHello{ProtocolVersion: wire.ProtocolVersion}),
			framing.ReadMessage(secured, new(bytes.Buffer), wire.MaxClientFrameBytes, &hello),
		)
		switch {
		case err != nil:
			return fmt.Errorf("connect to %s: %w", endpoint, err)
		case hello.GetStatus().GetIsPrimary():
			_ = conn.Close()
		default:
			l.links = append(l.links, link)
			l.poller.Add(link)
		}
	}
	if len(l.links) == 0 {
		return errors.New("no endpoint is a backup")
	}
	return nil
}

func (l *loop) setUpClient(accepted net.Conn, config *tls.Config) {
	socket := poller.NewSocket(accepted, wire.MaxClientFrameBytes)
	secured := socket.StartTLS(tls.Server, config)
	if framing.ReadMessage(secured, new(bytes.Buffer), wire.MaxClientFrameBytes, new(wire.ClientHello)) != nil {
		_ = accepted.Close()
		return
	}
	socket.Owner = &stream{client: socket, caller: pki.GetCaller(secured.ConnectionState())}
	l.poller.Add(socket)
}

func (l *loop) run(ctx context.Context, roundInterval time.Duration) error {
	defer l.poller.Close()
	for ctx.Err() == nil {
		ready := l.poller.Wait(time.Second)
		start := time.Now()
		for _, socket := range ready {
			if s, isClient := socket.Owner.(*stream); isClient {
				l.forwardRequests(s)
			} else if err := socket.ReadFrames(l.forwardResponse); err != nil {
				return fmt.Errorf("read from a replica: %w", err)
			}
		}
		for _, socket := range append(l.unflushed, l.links...) {
			socket.Flush()
		}
		l.unflushed = l.unflushed[:0]
		l.poller.Sleep(roundInterval - time.Since(start))
	}
	return nil
}

func (l *loop) forwardRequests(s *stream) {
	if s.link == nil {
		l.lastStreamID++
		s.id, s.link = l.lastStreamID, l.links[int(l.lastStreamID)%len(l.links)]
		l.streams[s.id] = s
		_, _ = s.caller.MarshalToSizedBufferVT(multiplex.AppendFrame(s.link, s.id, multiplex.KindOpen, s.caller.SizeVT()))
	}
	err := s.client.ReadFrames(func(message []byte) {
		copy(multiplex.AppendFrame(s.link, s.id, multiplex.KindMessage, len(message)), message)
	})
	if err != nil {
		multiplex.AppendFrame(s.link, s.id, multiplex.KindClose, 0)
		l.closeStream(s)
	}
}

func (l *loop) forwardResponse(frame []byte) {
	streamID, kind, message := multiplex.ParseFrame(frame)
	s := l.streams[streamID]
	switch {
	case s == nil:
	case kind == multiplex.KindMessage:
		copy(s.client.AppendFrame(len(message)), message)
		l.unflushed = append(l.unflushed, s.client)
	default:
		l.closeStream(s)
	}
}

func (l *loop) closeStream(s *stream) {
	s.client.Flush()
	s.client.Close()
	delete(l.streams, s.id)
}
