package clienttest

import (
	"context"
	"io"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/frontend"
)

// newService returns a front end of the cell, and the loop of its gateway.
func (c *Cell) newService() (service *frontend.Service, runLoop func(stopped <-chan struct{})) {
	wakeups := make(chan struct{}, 1)
	service = frontend.NewService(frontend.Config{
		Wake: func() { wakeup.Notify(wakeups) },
		WriteBackup: func(_ context.Context, output io.Writer, _ uint64) error {
			_, err := output.Write(make([]byte, BackupSizeBytes))
			return err
		},
	})
	core := gateway.New(gateway.Limits{}, func(call *router.Call) {
		c.commands <- func() {
			c.countRequest(call.Request)
			if class := call.Request.Class(); class == wire.ClassRead || class == wire.ClassOpenRead {
				index := c.getMachine().Position().Index
				service.Post(func(core *gateway.Gateway) { core.ExecuteReads([]*router.Call{call}, index) })
			} else {
				response := c.execute(call.Request)
				service.Post(func(*gateway.Gateway) { call.Done(response) })
			}
		}
	}, service)
	return service, func(stopped <-chan struct{}) {
		for {
			service.Collect()
			core.Advance(time.Since(c.startTime))
			service.Deliver(core)
			core.Flush()
			service.Flush(core)
			select {
			case <-wakeups:
			case <-time.After(core.NextWakeup() - time.Since(c.startTime)):
			case <-stopped:
				return
			}
		}
	}
}
