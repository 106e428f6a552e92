// Package control carries typed calls between the processes of a drill: from the runner to its
// agents, and from an agent to its worker and proxy processes. It adds contexts to net/rpc.
package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"time"
)

// ErrDisconnected means that the other process closed the connection or stopped using it.
var ErrDisconnected = errors.New("control connection lost")

// Empty is a request or reply without content.
type Empty struct{}

// Method is the name of a remote method, "Service.Method", with its request and reply types.
type Method[Request, Reply any] string

// Call returns when the reply arrives or ctx ends. The remote method continues in the second case.
func (m Method[Request, Reply]) Call(ctx context.Context, client *rpc.Client, request Request) (Reply, error) {
	var reply, noReply Reply
	done := make(chan error, 1)
	// Client.Go would block while the connection does not accept the request.
	go func() { done <- client.Call(string(m), &request, &reply) }()
	select {
	case err := <-done:
		if _, isRemote := errors.AsType[rpc.ServerError](err); err != nil && !isRemote {
			err = fmt.Errorf("%w: %w", ErrDisconnected, err)
		}
		return reply, err
	case <-ctx.Done():
		return noReply, context.Cause(ctx)
	}
}

// ServerConn is the connection of a server. Its context ends when the caller disappears.
type ServerConn struct {
	net.Conn
	idleTimeout time.Duration
	cancel      context.CancelCauseFunc
}

// NewServerConn returns conn and a context that ends when conn fails or, unless idleTimeout is 0,
// is silent for idleTimeout. The end of ctx closes conn.
func NewServerConn(ctx context.Context, conn net.Conn, idleTimeout time.Duration) (context.Context, *ServerConn) {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return ctx, &ServerConn{Conn: conn, idleTimeout: idleTimeout, cancel: cancel}
}

func (c *ServerConn) Read(buffer []byte) (count int, err error) {
	if c.idleTimeout > 0 {
		err = c.SetReadDeadline(time.Now().Add(c.idleTimeout))
	}
	if err == nil {
		count, err = c.Conn.Read(buffer)
	}
	if err != nil {
		c.cancel(fmt.Errorf("%w: %w", ErrDisconnected, err))
	}
	return count, err
}

// Serve serves the exported methods of service until the connection ends and all calls have returned.
func (c *ServerConn) Serve(serviceName string, service any) error {
	defer c.cancel(ErrDisconnected)
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, service); err != nil {
		return err
	}
	server.ServeConn(c)
	return nil
}
