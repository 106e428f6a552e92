package sim

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
)

// serialWorker is a thread that spends settings.requestTime on each request, in order of arrival.
type serialWorker struct{ idleAt time.Duration }

func (w *serialWorker) addWork(now, duration time.Duration) { w.idleAt = max(w.idleAt, now) + duration }

// finishAfterWork calls done when worker has processed requestCount more requests. Without a requestTime, that is at once.
func (p *process) finishAfterWork(worker *serialWorker, requestCount int, done func()) {
	s := p.simulation
	if s.requestTime == 0 {
		done()
		return
	}
	worker.addWork(s.now, time.Duration(requestCount)*s.requestTime+1)
	s.schedule(&p.tasks, worker.idleAt-s.now, done)
}

// countTimedCommands returns 0 if commands take no time.
func (s *simulation) countTimedCommands(batches []*logwire.CommittedBatch) (commandCount int) {
	if s.requestTime == 0 {
		return 0
	}
	for _, batch := range batches {
		for _, entry := range batch.Entries {
			var body logwire.Entry
			s.requireNoError(body.UnmarshalVTUnsafe(entry.Payload))
			for _, commands := range body.Batches {
				commandCount += len(commands.Commands)
			}
		}
	}
	return commandCount
}
