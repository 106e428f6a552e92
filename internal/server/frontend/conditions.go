package frontend

import (
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// refusalReportPeriod is how long a refusal remains a condition. It is one default scrape interval.
	refusalReportPeriod = 15 * time.Second
	// Above limitWarningFraction, three replicas of five cannot take over the clients of the other two.
	limitWarningFraction = 0.6
)

// refusalTime is the time of the last refusal of one kind.
type refusalTime struct{ last atomic.Pointer[time.Time] }

func (r *refusalTime) record() { r.last.Store(new(time.Now())) }

func (r *refusalTime) isRecent() bool {
	last := r.last.Load()
	return last != nil && time.Since(*last) < refusalReportPeriod
}

// refusalTimes is needed beside the current use, because admission refuses a client at its share of a limit,
// and because a burst can end between two queries of the status.
type refusalTimes struct{ connection, watch, lockWait, otherRequest refusalTime }

func (r *refusalTimes) recordRequest(operation string) {
	switch operation {
	case "watch":
		r.watch.record()
	case "wait_lock":
		r.lockWait.record()
	default:
		r.otherRequest.record()
	}
}

// ReportOverload is for a request that an HTTP handler has refused itself.
func (s *Service) ReportOverload() { s.refusals.otherRequest.record() }

// AddConditions reports in status the limits of this replica that refuse requests, or are close to it.
func (s *Service) AddConditions(status *wire.ReplicaStatus) {
	addLimit := func(name, unit string, used int64, limit int, refusal *refusalTime, remedy string) {
		switch {
		case used >= int64(limit) || refusal.isRecent():
			status.AddCondition(wire.ConditionSeverity_REFUSING, name+"_reached",
				"%s are refused, or were in the last %v, and %d of %d are open; %s", unit, refusalReportPeriod, used, limit, remedy)
		case float64(used) > limitWarningFraction*float64(limit):
			status.AddCondition(wire.ConditionSeverity_WARNING, name+"_near",
				"%d of %d %s are open, which leaves little room for those of failed replicas; %s", used, limit, unit, remedy)
		}
	}
	load := s.Statistics()
	addLimit("connection_limit", "connections", load.Connections, s.config.MaxConnections, &s.refusals.connection,
		"raise --max-connections and the descriptor limit, or add gateway-only members")
	addLimit("watch_limit", "watches", load.Watches, s.config.MaxWatches, &s.refusals.watch,
		"raise --max-watches, of which one client gets half, or add gateway-only members")
	addLimit("lock_wait_limit", "lock waits", load.LockWaits, s.config.MaxLockWaits, &s.refusals.lockWait,
		"wait for fewer locks, or add gateway-only members")
	if s.refusals.otherRequest.isRecent() {
		status.AddCondition(wire.ConditionSeverity_REFUSING, "overloaded",
			"requests were refused as overloaded in the last %v; reduce the load, or give the replicas more CPU and faster disks", refusalReportPeriod)
	}
}
