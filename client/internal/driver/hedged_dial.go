package driver

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxHandshakeCount bounds the sockets of one dial. A client that lists five replicas can have as many.
const maxHandshakeCount = 5

// connectWithHedges is connect with another socket after each interval, until a gateway accepts one or the first fails. The
// earlier sockets stay open, because each may have a position in the queue of a busy replica. At maxHandshakeCount, a new
// socket replaces the latest one, which a replica then skips without a handshake.
func (d *Driver) connectWithHedges(
	ctx context.Context, address string, interval time.Duration, onConnected func(net.Conn),
) (selected *socket, selectedHello *wire.ServerHello, selectedErr error) {
	if interval == clientcore.Never {
		return d.connect(ctx, address, onConnected)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var selection sync.Once
	var handshakes sync.WaitGroup
	var stopLatest func()
	for index := 0; index == 0 || clock.Sleep(ctx, interval) == nil; index++ {
		if index >= maxHandshakeCount {
			stopLatest()
		}
		handshakeContext, cancelHandshake := context.WithCancel(ctx)
		ended := make(chan struct{})
		stopLatest = func() {
			cancelHandshake()
			<-ended
		}
		handshakes.Go(func() {
			defer close(ended)
			s, hello, err := d.connect(handshakeContext, address, onConnected)
			isSelected := false
			if index == 0 || (err == nil && hello.Error == nil) {
				selection.Do(func() { selected, selectedHello, selectedErr, isSelected = s, hello, err, true })
				cancel()
			}
			if err == nil && !isSelected {
				s.close()
			}
		})
	}
	handshakes.Wait()
	return selected, selectedHello, selectedErr
}
