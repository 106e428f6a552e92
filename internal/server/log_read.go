package server

import (
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
)

// ReadLog implements replica.Effects. The core bounds the number of concurrent reads.
func (e *engine) ReadLog(request consensus.LogRead) {
	e.workers.Go(func() {
		entries, err := replica.ReadLog(e.directory.Log(), request)
		if err != nil {
			e.stop(err)
			return
		}
		e.coreInbox.put(func(core *replica.Core) { core.FinishLogRead(request, entries) })
	})
}
