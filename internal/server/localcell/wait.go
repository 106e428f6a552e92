package localcell

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	pollInterval = 20 * time.Millisecond
	// statusTimeout bounds the wait for a paused replica.
	statusTimeout = 500 * time.Millisecond
)

// WaitUntil calls check until it returns nil. If ctx ends first, the error names action and
// includes the last error of check.
func WaitUntil(ctx context.Context, action string, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if clock.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%s: %w: %w", action, context.Cause(ctx), lastErr)
		}
	}
}

// WaitUntilListening waits until the replica answers a status request. It fails at once, with the
// end of the log, if the process exits.
func (r *Replica) WaitUntilListening(ctx context.Context) error {
	var exitErr error
	err := WaitUntil(ctx, "wait for replica "+r.Name, func() error {
		_, err := r.pollStatus(ctx)
		if !r.IsRunning() {
			exitErr = errors.Join(fmt.Errorf("replica %s exited: %s", r.Name, ReadLogTail(r.LogPath)), r.Process().Wait())
			return nil
		}
		return err
	})
	return errors.Join(err, exitErr)
}

func (r *Replica) pollStatus(ctx context.Context) (*wire.ReplicaStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return r.GetStatus(ctx)
}

// WaitForPrimary returns the replica that is a ready primary in the highest reported term.
func (c *Cell) WaitForPrimary(ctx context.Context) (primary *Replica, err error) {
	err = WaitUntil(ctx, "wait for a primary", func() (err error) {
		primary, err = c.findPrimary(ctx)
		return err
	})
	return primary, err
}

func (c *Cell) findPrimary(ctx context.Context) (*Replica, error) {
	statuses := make([]*wire.ReplicaStatus, len(c.Replicas))
	var group sync.WaitGroup
	for index, replica := range c.Replicas {
		group.Go(func() { statuses[index], _ = replica.pollStatus(ctx) })
	}
	group.Wait()
	var highestTerm uint64
	for _, status := range statuses {
		highestTerm = max(highestTerm, status.GetTerm())
	}
	for index, status := range statuses {
		if status.GetRole() == wire.RolePrimary && status.GetReady() && status.GetTerm() == highestTerm {
			return c.Replicas[index], nil
		}
	}
	return nil, fmt.Errorf("no replica is a ready primary in term %d", highestTerm)
}

// WaitUntilHealthy waits until every running replica is ready and one of them is the primary.
func (c *Cell) WaitUntilHealthy(ctx context.Context) error {
	return WaitUntil(ctx, "wait until the cell is healthy", func() error {
		for _, replica := range c.ListMembers() {
			if !replica.IsRunning() {
				continue
			}
			status, err := replica.pollStatus(ctx)
			if err != nil {
				return fmt.Errorf("replica %s: %w", replica.Name, err)
			}
			if !status.GetReady() {
				return fmt.Errorf("replica %s is not ready: %s", replica.Name, status.GetProblem())
			}
		}
		_, err := c.findPrimary(ctx)
		return err
	})
}
