package httpapi

import (
	"net"
	"sync"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// shareDivisor gives a client an eighth of what the others leave of a budget, as in the gateway.
const shareDivisor = 8

type account struct{ host, principal string }

// sharedBudget counts what the requests in progress hold of one resource.
type sharedBudget struct {
	limit int64

	mutex         sync.Mutex
	total         int64
	heldByAccount map[account]int64
}

func newSharedBudget(limit int64) *sharedBudget {
	return &sharedBudget{limit: limit, heldByAccount: map[account]int64{}}
}

// addUsage adds amount, which can be negative, and reports whether the client of c then holds at most its share.
func (b *sharedBudget) addUsage(c *call, amount int64) (isWithinShare bool) {
	if amount == 0 {
		return true
	}
	host, _, _ := net.SplitHostPort(c.request.RemoteAddr)
	owner := account{host, c.caller.GetPrincipal()}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	held := b.heldByAccount[owner] + amount
	if b.total, b.heldByAccount[owner] = b.total+amount, held; held == 0 {
		delete(b.heldByAccount, owner)
	}
	return held <= (b.limit-(b.total-held))/shareDivisor
}

// refuseAsOverloaded is for a request that does not reach the Service.
func (c *call) refuseAsOverloaded(format string, arguments ...any) *wire.Error {
	if c.handler.ReportOverload != nil {
		c.handler.ReportOverload()
	}
	return wire.NewError(wire.Code_OVERLOADED, format, arguments...)
}
