package node

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/logcache"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/subscriber"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// SubscriberWorkers does the blocking work of a subscriber.
type SubscriberWorkers interface {
	Workers
	// WriteLog takes the log writes of one round. The log writer passes them to subscriber.WriteLog in order, and then
	// to subscriber.Core.FinishWrite.
	WriteLog(writes []subscriber.LogWrite)
	// FetchSnapshot has the contract of subscriber.Effects. The caller reports Installed in place of ResetState.
	FetchSnapshot(source string, request *peerwire.SnapshotRequest)
}

// OpenSubscriber is OpenVoter for a subscriber.
func OpenSubscriber(
	disk replica.Disk, options subscriber.Options, workers SubscriberWorkers, getTime func() time.Duration,
) (Attach, error) {
	r := &Replica{workers: workers}
	effects := &subscriberEffects{memberEffects: memberEffects{r}, workers: workers}
	core, machine, err := subscriber.Open(disk, options, effects, getTime)
	if err != nil {
		return Attach{}, err
	}
	r.Subscriber, r.dispatchWrites = core, effects.dispatchWrites
	return r.finishOpen(core, core.Log(), machine, options.Timing), nil
}

// subscriberEffects implements subscriber.Effects.
type subscriberEffects struct {
	memberEffects
	workers   SubscriberWorkers
	logWrites []subscriber.LogWrite
}

func (e *subscriberEffects) WriteLog(write subscriber.LogWrite) {
	e.logWrites = append(e.logWrites, write)
}

func (e *subscriberEffects) dispatchWrites() {
	if len(e.logWrites) > 0 {
		e.workers.WriteLog(e.logWrites)
	}
	e.logWrites = nil
}

func (e *subscriberEffects) ReadLog(request logcache.Request) {
	e.startLogRead(request, e.log.FinishRead)
}

func (e *subscriberEffects) FetchSnapshot(source string, request *peerwire.SnapshotRequest) {
	e.workers.FetchSnapshot(source, request)
}
