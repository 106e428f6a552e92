package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/server/httpapi"
)

func (s *server) serveAPI(ctx context.Context, listener net.Listener) error {
	handler := httpapi.NewHandler(httpapi.Config{
		Service: s.service, Metrics: s.metrics.handler, Logger: s.logger, Audit: s.audit, Loopback: isLoopback(listener.Addr()),
		GetHello: s.service.GetHello, ReportOverload: s.service.ReportOverload,
		GetPosition: s.getPosition,
	})
	return s.service.ServeAPI(ctx, listener, s.config.Credentials, handler)
}

func (s *server) getPosition() (index uint64, format uint32) {
	machine, format := s.machine.Load(), s.cellStateFormat.Load()
	if machine == nil {
		return 0, format
	}
	position := machine.Position()
	return position.Index, max(position.Format, format)
}

func serveDebugHandler(ctx context.Context, listener net.Listener) error {
	httpServer := &http.Server{Handler: newDebugHandler(), ReadHeaderTimeout: transport.SetupTimeout, IdleTimeout: time.Minute}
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
