package driver

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxHandshakeCount bounds the sockets of one dial. A client that lists five replicas can have as many.
const maxHandshakeCount = 5

// connectWithHedges is connect with another socket after each interval, until a gateway accepts one or the first fails. The
// first stays open, because it may have a position in the queue of a busy replica.
func (d *Driver) connectWithHedges(
	ctx context.Context, address string, interval time.Duration, onConnected func(net.Conn),
) (selected *socket, selectedHello *wire.ServerHello, selectedErr error) {
	if interval == clientcore.Never {
		return d.connect(ctx, address, onConnected)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var selection sync.Once
	var handshakes errgroup.Group
	handshakes.SetLimit(maxHandshakeCount)
	for index := 0; index == 0 || clock.Sleep(ctx, interval) == nil; index++ {
		handshakes.TryGo(func() error {
			s, hello, err := d.connect(ctx, address, onConnected)
			isSelected := false
			if index == 0 || (err == nil && hello.Error == nil) {
				selection.Do(func() { selected, selectedHello, selectedErr, isSelected = s, hello, err, true })
				cancel()
			}
			if err == nil && !isSelected {
				s.close()
			}
			return nil
		})
	}
	_ = handshakes.Wait() // No handshake returns an error.
	return selected, selectedHello, selectedErr
}
