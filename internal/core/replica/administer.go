package replica

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const maxPendingOperations = 256

// operation is an operator's request that waits on the primary.
type operation struct {
	consensus.Administration
	deadline time.Duration
	done     func(*wire.Response)
}

// Administer serves router.Effects.Administer.
func (c *Core) Administer(request *wire.Administer, principal string, done func(*wire.Response)) {
	c.updateRole()
	if c.primary == nil || len(c.primary.operations) >= maxPendingOperations {
		done(c.newUnavailableResponse())
		return
	}
	c.primary.operations = append(
		c.primary.operations,
		&operation{
			consensus.Administration{Request: request, Principal: principal},
			c.now + router.CallTimeout,
			done,
		},
	)
}

func (c *Core) continueAdministration() {
	c.primary.operations = slices.DeleteFunc(c.primary.operations, func(pending *operation) bool {
		switch done, failure := c.Node.Administer(&pending.Administration); {
		case failure != nil:
			pending.done(&wire.Response{Error: failure})
		case done && (pending.Request.IsReadOnly() || len(c.Proposer().ListUnrecordedMemberChanges()) == 0):
			pending.done(&wire.Response{Result: &wire.Response_Status{Status: c.Status()}})
		case c.now >= pending.deadline:
			pending.done(c.newUnavailableResponse())
		default:
			return false
		}
		return true
	})
}

func (c *Core) abandonAdministration() {
	for _, pending := range c.primary.operations {
		pending.done(c.newUnavailableResponse())
	}
}

func (c *Core) newUnavailableResponse() *wire.Response {
	return wire.NewErrorResponse(
		wire.Code_UNAVAILABLE,
		"replica %q cannot complete the request as primary",
		c.options.Name,
	)
}
