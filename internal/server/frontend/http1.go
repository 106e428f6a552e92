package frontend

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/network/http2server"
	"github.com/rookline/lockcell/internal/network/transport"
)

// http1Server serves HTTP/1 with net/http, for which it is the net.Listener.
type http1Server struct {
	server  http.Server
	address net.Addr
	sockets chan net.Conn
	stopped chan struct{}
	// connections maps each socket of server to its *httpConnection.
	connections sync.Map
}

func (s *Service) startHTTP1Server(address net.Addr) *http1Server {
	h := &http1Server{address: address, sockets: make(chan net.Conn), stopped: make(chan struct{})}
	h.server = http.Server{
		Handler: http.HandlerFunc(serveHTTP1Request), ConnContext: h.getContext, ConnState: h.trackState,
		ReadHeaderTimeout: transport.SetupTimeout, IdleTimeout: s.config.IdleTimeout, MaxHeaderBytes: http2server.MaxHeaderBytes,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug), Protocols: new(http.Protocols),
	}
	h.server.Protocols.SetHTTP1(true)
	go func() { _ = h.server.Serve(h) }() // Only stop ends it.
	return h
}

func (h *http1Server) stop() {
	close(h.stopped)
	_ = h.server.Close() // It returns the result of h.Close.
}

// addConnection serves socket, which carries the plain text of c.
func (h *http1Server) addConnection(c *httpConnection, socket net.Conn) {
	_ = socket.SetDeadline(time.Time{}) // The first read reports a closed connection.
	h.connections.Store(socket, c)
	select {
	case h.sockets <- socket:
	case <-h.stopped:
		c.discard()
	}
}

type httpConnectionKey struct{}

func (h *http1Server) getContext(_ context.Context, socket net.Conn) context.Context {
	c, _ := h.connections.Load(socket)
	return context.WithValue(c.(*httpConnection).ctx, httpConnectionKey{}, c)
}

func (h *http1Server) trackState(socket net.Conn, state http.ConnState) {
	value, _ := h.connections.Load(socket)
	c := value.(*httpConnection)
	c.setHTTP1Active(state == http.StateActive)
	if state == http.StateClosed {
		h.connections.Delete(socket)
		c.release()
	}
}

func serveHTTP1Request(writer http.ResponseWriter, request *http.Request) {
	ctx := request.Context()
	origin := &httpOrigin{connection: ctx.Value(httpConnectionKey{}).(*httpConnection)}
	origin.serveRequest(writer, request.WithContext(context.WithValue(ctx, httpOriginKey{}, origin)))
}

func (h *http1Server) Accept() (net.Conn, error) {
	select {
	case socket := <-h.sockets:
		return socket, nil
	case <-h.stopped:
		return nil, net.ErrClosed
	}
}

func (h *http1Server) Addr() net.Addr { return h.address }

// Close has nothing to do, because net/http calls it only after stop has ended Accept.
func (*http1Server) Close() error { return nil }
