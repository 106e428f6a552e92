package sim

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// runFloodOfOnePrincipal keeps 10,000 requests of one principal in flight, and measures the p99 of another.
func runFloodOfOnePrincipal(class wire.Class) func(*simulation) {
	return func(s *simulation) {
		const connectionCount, callsPerConnection, floodTime = 400, 25, 250 * time.Millisecond
		chosen := newSettings(5)
		chosen.linkLatency, chosen.writeLatency, chosen.cachesWholeLog = time.Millisecond, 2*time.Millisecond, true
		chosen.requestTime, chosen.keepsMessageOrder = 10*time.Microsecond, true
		s.startHealthyCell(chosen)
		addClientAs := func(principal string) *client {
			c := s.addClient()
			c.caller = &logwire.Caller{Principal: principal}
			c.createSession(wire.DefaultSessionLease, func() {})
			return c
		}
		s.requireSuccess(s.sendOnce(s.hosts[0], newSetRuleRequest("/", "*", wire.PermissionRead|wire.PermissionWrite)))
		var flooders []*client
		for range connectionCount {
			flooders = append(flooders, addClientAs("flood"))
		}
		others := &fleet{simulation: s, meanInterval: 10 * time.Millisecond}
		for range 20 {
			others.clients = append(others.clients, addClientAs("dispatch"))
		}
		s.runFor(2 * time.Second)
		for _, c := range others.clients {
			others.scheduleOperation(c)
		}
		_, usualP99 := others.measure(time.Second)

		completedCount := 0
		for _, c := range flooders {
			var sendNext func(*operation)
			sendNext = func(*operation) {
				completedCount++
				if class == wire.ClassRead {
					c.startCall(newGetRequest(filePaths[1]), unlimitedTimeout, sendNext)
				} else {
					c.startSessionCall(s.newPutRequest(filePaths[1]), unlimitedTimeout, sendNext)
				}
			}
			for range callsPerConnection {
				sendNext(nil)
			}
		}
		completedCount = 0
		_, p99 := others.measure(floodTime)
		s.tracef("measure", "the usual p99 is %v, and the flood completed %d requests", usualP99, completedCount)
		s.requireWithin(2*usualP99, p99, "the p99 beside the flood")
		applierCapacity := int(floodTime / chosen.requestTime)
		s.requireTrue(2*completedCount >= applierCapacity, fmt.Sprintf("half of %d requests complete, not %d", applierCapacity, completedCount))
	}
}
