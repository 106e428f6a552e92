package clienttest

import (
	"context"
	"io"
	"time"

	"github.com/rookline/lockcell/internal/base/handoff"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/network/poller"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/frontend"
)

// newService returns a front end of the cell, and the loop of its gateway.
func (c *Cell) newService() (service *frontend.Service, runLoop func(stopped <-chan struct{})) {
	loopPoller := poller.New()
	scheduler := handoff.NewScheduler(loopPoller.Wake)
	service = frontend.NewService(frontend.Config{
		Poller: loopPoller, Scheduler: scheduler,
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
		defer loopPoller.Close()
		defer scheduler.Close()
		go func() {
			<-stopped
			loopPoller.Wake()
		}()
		for {
			service.Poll(false)
			service.Collect()
			core.Advance(time.Since(c.startTime))
			service.Deliver(core)
			core.Flush()
			service.Flush(core)
			loopPoller.Wait(min(service.FinishRound(false), core.NextWakeup()-time.Since(c.startTime)))
			select {
			case <-stopped:
				return
			default:
			}
		}
	}
}
