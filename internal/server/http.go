package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/rookline/lockcell/internal/server/frontend"
	"github.com/rookline/lockcell/internal/server/httpapi"
)

const (
	httpHeaderTimeout  = 10 * time.Second
	httpIdleTimeout    = time.Minute
	maxHTTPHeaderBytes = 32 << 10

	maxHTTP2Streams         = 250
	maxHTTP2FrameBytes      = 16 << 10
	http2ReceiveBufferBytes = 256 << 10
	// http2HeaderTableBytes holds no header; 0 would select the default. With thousands of connections,
	// the cache misses of a table lookup cost more than the encoding that it saves.
	http2HeaderTableBytes = 1
)

func (s *server) serveAPI(ctx context.Context, listener net.Listener) error {
	handler := httpapi.NewHandler(httpapi.Config{
		Service: s.service, Metrics: s.metrics.handler, Logger: s.logger, Audit: s.audit, Loopback: isLoopback(listener.Addr()),
	})
	return s.serveHTTP(ctx, s.service.LimitListener(listener, s.config.Credentials), s.service.LimitResponses(handler))
}

func (s *server) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	httpServer := &http.Server{
		Handler: handler, ReadHeaderTimeout: httpHeaderTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: maxHTTPHeaderBytes,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			return frontend.WithConnection(s.users.WithConnection(ctx, socket), socket)
		},
		ConnState: s.service.NewConnStateHook(s.config.Credentials),
		Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxHTTP2Streams, MaxReadFrameSize: maxHTTP2FrameBytes, MaxReceiveBufferPerConnection: http2ReceiveBufferBytes,
			MaxEncoderHeaderTableSize: http2HeaderTableBytes,
		},
	}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.Protocols.SetUnencryptedHTTP2(true)
	defer httpServer.Close()
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func newDebugHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
