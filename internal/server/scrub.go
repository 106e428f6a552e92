package server

import (
	"cmp"
	"errors"
	"time"

	"github.com/rookline/lockcell/internal/clock"
	"github.com/rookline/lockcell/internal/kv"
	"github.com/rookline/lockcell/internal/storage"
	"github.com/rookline/lockcell/internal/wire"
)

const (
	defaultScrubDelay    = 15 * time.Minute
	defaultScrubInterval = 24 * time.Hour
)

// runScrubber looks for damage in the state files that no request reads, which could otherwise
// accumulate on a majority. It returns the damage once the cell can repair this replica. The delays
// are random, so that replicas that started together neither scrub nor set their data aside together.
func (e *engine) runScrubber() error {
	s := e.server
	shortDelay := cmp.Or(s.config.ScrubDelay, defaultScrubDelay)
	for delay := shortDelay; clock.Sleep(e.ctx, clock.AddJitter(delay)) == nil; {
		startedAt := time.Now()
		err := e.directory.ScrubState(e.ctx)
		delay = shortDelay
		switch {
		case err == nil:
			s.logger.Info("the scrub found no damage", "duration", time.Since(startedAt))
			delay = cmp.Or(s.config.ScrubInterval, defaultScrubInterval)
		case e.ctx.Err() != nil, errors.Is(err, storage.ErrClosed): // The engine stops, or a snapshot has replaced the state.
		case errors.Is(err, kv.ErrCorrupt) && e.hasMajorityWithoutSelf():
			return err
		default:
			// The undamaged blocks may be the cell's last copy, and a read of a damaged one still fails its checksum.
			s.logger.Error("the scrub failed; damaged data is set aside only while the other voters are a healthy majority", "cause", err)
			s.metrics.storageFailures.Inc()
		}
	}
	return e.ctx.Err()
}

// hasMajorityWithoutSelf reports whether the primary confirms that the cell can lose this replica.
func (e *engine) hasMajorityWithoutSelf() bool {
	check := &wire.Administer{Action: wire.Administer_CHECK_STOP, Name: e.server.config.Name}
	result := make(chan bool, 1)
	e.server.Submit(&wire.Request{Operation: &wire.Request_Administer{Administer: check}}, nil,
		func(response *wire.Response) { result <- response.Error == nil })
	select {
	case hasMajority := <-result:
		return hasMajority
	case <-e.ctx.Done():
		return false
	}
}
