package breadth

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/health"
)

var lockOperations = []operation{
	{
		name: "acquire", before: openSession, after: closeSession,
		goClient: acquireLock,
		http:     func(c *call) error { return c.postJSON("locks"+c.path, `{"session_id":"%d"}`, c.session.ID()) },
	},
	{
		name: "release", before: chainSteps(openSession, acquireLock), after: closeSession,
		goClient: releaseLock,
		http:     releaseLockOverHTTP,
	},
	{
		name: "release until the waiter's grant", before: chainSteps(openSession, acquireLock, queueWaiter),
		goClient: chainSteps(releaseLock, waitForResult),
		http:     chainSteps(releaseLockOverHTTP, waitForResult),
		after:    chainSteps(releaseLock, closeSession),
	},
	{
		name:     "session, acquire and close",
		goClient: chainSteps(openSession, acquireLock, closeSession),
		cli:      func(c *call) error { return c.runCLI("lock", c.path, "--", "true") },
	},
	{
		name: "check sequencer",
		goClient: func(c *call) error {
			return c.cell.CheckSequencer(c.ctx, c.heldLock.Path(), c.heldLock.Sequencer())
		},
		http: func(c *call) error {
			return c.getHTTP(fmt.Sprint("locks", c.heldLock.Path(), "?sequencer=", c.heldLock.Sequencer()))
		},
		cli: func(c *call) error {
			return c.runCLI("locks", "check", c.heldLock.Path(), fmt.Sprint(c.heldLock.Sequencer()))
		},
	},
	{
		name:     "show lock",
		goClient: func(c *call) error { return getError(c.cell.GetLock(c.ctx, c.heldLock.Path())) },
		http:     func(c *call) error { return c.getHTTP("locks" + c.heldLock.Path()) },
		cli:      func(c *call) error { return c.runCLI("locks", "show", c.heldLock.Path()) },
	},
	{
		name:     "list locks",
		goClient: func(c *call) error { return getError(c.cell.ListLocks(c.ctx, c.prefix, client.PageOptions{})) },
		http:     func(c *call) error { return c.getHTTP("lock-list" + c.prefix) },
		cli:      func(c *call) error { return c.runCLI("locks", "ls", c.prefix) },
	},
	{
		name: "lock history",
		goClient: func(c *call) error {
			return getError(c.cell.GetLockHistory(c.ctx, c.heldLock.Path(), client.PageOptions{}))
		},
		http: func(c *call) error { return c.getHTTP("lock-history" + c.heldLock.Path()) },
		cli:  func(c *call) error { return c.runCLI("locks", "history", c.heldLock.Path()) },
	},
}

var sessionOperations = []operation{
	{
		name:     "create session",
		goClient: openSession,
		http:     func(c *call) error { return c.postJSON("sessions", "{}") },
		after:    closeCreatedSession,
	},
	{
		name: "renew session",
		http: func(c *call) error { return c.postJSON(fmt.Sprintf("sessions/%d/renew", c.sharedSession.ID()), "{}") },
	},
	{
		name: "close session", before: openSession, after: closeSession,
		goClient: closeSession,
		http: func(c *call) error {
			return c.sendHTTP(http.MethodDelete, fmt.Sprint("sessions/", c.session.ID()), nil)
		},
	},
	{
		name:     "show session",
		goClient: func(c *call) error { return getError(c.cell.GetSession(c.ctx, c.sharedSession.ID())) },
		http:     func(c *call) error { return c.getHTTP(fmt.Sprint("sessions/", c.sharedSession.ID())) },
		cli:      func(c *call) error { return c.runCLI("session", "show", fmt.Sprint(c.sharedSession.ID())) },
	},
	{
		name:     "list sessions",
		goClient: func(c *call) error { return getError(c.cell.ListSessions(c.ctx, client.PageOptions{})) },
		http:     func(c *call) error { return c.getHTTP("sessions") },
		cli:      func(c *call) error { return c.runCLI("session", "ls") },
	},
	{
		name:     "status",
		goClient: func(c *call) error { return getError(c.cell.GetStatus(c.ctx)) },
		http:     func(c *call) error { return c.getHTTP("status") },
		cli:      runStatusCommand,
	},
}

// runStatusCommand accepts a degraded cell, because a backup may be catching up with the earlier writes.
func runStatusCommand(c *call) error {
	if err := c.runCLI("status"); !bytes.Contains(c.output, []byte("The cell is "+health.StateDegraded)) {
		return err
	}
	return nil
}

func openSession(c *call) (err error) {
	c.session, err = c.cell.NewSession(c.ctx)
	return err
}

func closeSession(c *call) error { return c.session.Close(c.ctx) }

// closeCreatedSession closes the session of either the Go client or an HTTP reply.
func closeCreatedSession(c *call) error {
	if c.session != nil {
		return closeSession(c)
	}
	var created struct {
		SessionID string `json:"session_id"`
	}
	if err := json.Unmarshal(c.output, &created); err != nil {
		return err
	}
	return c.sendHTTP(http.MethodDelete, "sessions/"+created.SessionID, nil)
}

func acquireLock(c *call) (err error) {
	c.lock, err = c.session.TryAcquire(c.ctx, c.path)
	return err
}

func releaseLock(c *call) error { return c.lock.Release(c.ctx) }

func releaseLockOverHTTP(c *call) error {
	return c.sendHTTP(http.MethodDelete,
		fmt.Sprintf("locks%s?session_id=%d&sequencer=%d", c.path, c.session.ID(), c.lock.Sequencer()), nil)
}

// queueWaiter queues the shared session. waitForResult then replaces c.lock with its grant.
func queueWaiter(c *call) error {
	var lock *client.Lock
	queued, finished := make(chan struct{}), make(chan error, 1)
	go func() {
		var err error
		lock, err = c.sharedSession.Acquire(c.ctx, c.path, client.OnQueued(func() { close(queued) }))
		finished <- err
	}()
	c.waitForResult = func() error {
		err := <-finished
		c.lock = lock
		return err
	}
	select {
	case <-queued:
		return nil
	case err := <-finished:
		return fmt.Errorf("the acquire of %q was not queued: %w", c.path, err)
	}
}

func waitForResult(c *call) error { return c.waitForResult() }
