package localcell

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/rookline/lockcell/internal/network/frameconn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Connection sends requests to one replica, one at a time and without retries. It dials when it
// has no open connection, so it outlives restarts of the replica.
type Connection struct {
	// Dial, if not nil, replaces TCP and TLS. It may be set before the first call.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	address   string
	tlsConfig *tls.Config
	// idle holds the open connection, or nil, while no call is in progress.
	idle chan *frameconn.Conn
}

// NewConnection returns a Connection to a client address. tlsConfig is nil for plain TCP.
func NewConnection(address string, tlsConfig *tls.Config) *Connection {
	connection := &Connection{address: address, tlsConfig: tlsConfig, idle: make(chan *frameconn.Conn, 1)}
	connection.idle <- nil
	return connection
}

// Call returns the first response to request, whose tag it sets. A rejection by the replica is in
// Response.Error, not in the returned error.
func (c *Connection) Call(ctx context.Context, request *wire.Request) (response *wire.Response, err error) {
	var conn *frameconn.Conn
	select {
	case conn = <-c.idle:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	defer func() { c.idle <- conn }()
	isNew := conn == nil
	if isNew {
		socket, err := c.dial(ctx)
		if err != nil {
			return nil, err
		}
		conn = frameconn.New(socket, frameconn.Options{MaxFrameBytes: wire.MaxClientFrameBytes})
	}
	closeConn := conn.Close
	stop := context.AfterFunc(ctx, func() { _ = closeConn() })
	response, err = exchangeRequest(conn, request, isNew)
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = conn.Close()
		conn = nil
		return nil, fmt.Errorf("call %s: %w", c.address, err)
	}
	return response, nil
}

func (c *Connection) dial(ctx context.Context) (net.Conn, error) {
	if c.Dial != nil {
		return c.Dial(ctx, c.address)
	}
	if c.tlsConfig != nil {
		return (&tls.Dialer{Config: c.tlsConfig}).DialContext(ctx, "tcp", c.address)
	}
	return (&net.Dialer{}).DialContext(ctx, "tcp", c.address)
}

func exchangeRequest(conn *frameconn.Conn, request *wire.Request, needsHello bool) (*wire.Response, error) {
	if needsHello {
		if err := conn.Send(&wire.ClientHello{ProtocolVersion: wire.ProtocolVersion}); err != nil {
			return nil, err
		}
		hello := &wire.ServerHello{}
		if err := conn.ReadMessage(hello); err != nil {
			return nil, err
		}
		if err := ConvertError(hello.GetError()); err != nil {
			return nil, err
		}
	}
	request.Tag = 1
	if err := conn.Send(request); err != nil {
		return nil, err
	}
	for {
		response := &wire.Response{}
		if err := conn.ReadMessage(response); err != nil || response.GetTag() == request.GetTag() {
			return response, err
		}
	}
}

// ConvertError returns the error of a response as a Go error, or nil if there is none.
func ConvertError(rejection *wire.Error) error {
	if rejection == nil {
		return nil
	}
	return fmt.Errorf("%s: %s", rejection.GetCode().Name(), rejection.GetMessage())
}

// GetStatus returns the status that the replica reports about itself.
func (c *Connection) GetStatus(ctx context.Context) (*wire.ReplicaStatus, error) {
	response, err := c.Call(ctx, &wire.Request{Operation: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}})
	if err != nil {
		return nil, err
	}
	return response.GetStatus(), ConvertError(response.GetError())
}

// InitializeCell makes one attempt to form the cell. A cell that exists already is not an error.
func (c *Connection) InitializeCell(ctx context.Context) error {
	response, err := c.Call(ctx, &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}})
	if err != nil || response.GetError().GetCode() == wire.Code_FAILED_PRECONDITION {
		return err
	}
	return ConvertError(response.GetError())
}

// Close waits for the call in progress and closes the open connection, if any.
func (c *Connection) Close() error {
	conn := <-c.idle
	c.idle <- nil
	if conn == nil {
		return nil
	}
	return conn.Close()
}
