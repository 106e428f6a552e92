package latency

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// AddConditions reports in status what has delayed requests in the last seconds.
func (m *Monitor) AddConditions(status *wire.ReplicaStatus) {
	now := m.readClock()
	addWarning := func(subject, format string, arguments ...any) {
		status.AddCondition(wire.ConditionSeverity_WARNING, wire.SlowConditionPrefix+subject, format, arguments...)
	}
	if delay := m.stalls.getSlowDelay(now); delay > 0 {
		addWarning("replica", "the process stalls repeatedly, which delays its work by about %v; "+
			"check its CPU quota, and the machine's other load, swapping and steal time", delay)
		return // A stall also lengthens every other measurement.
	}
	if delay := m.stages[StageFsync].getSlowDelay(now); delay > 0 {
		addWarning("disk", "many syncs of the log take about %v; check the disk, and what else writes to it", delay)
	}
	applyDelay, queueDelay := m.stages[StageApply].getSlowDelay(now), m.stages[StageQueue].getSlowDelay(now)
	const loadRemedy = "'lockcell top' shows who loads the cell"
	switch {
	case applyDelay > 0:
		addWarning("replica", "it needs about %v to apply a batch of entries; check its CPU and disk; %s", applyDelay, loadRemedy)
	case queueDelay > 0:
		addWarning("replica", "requests wait about %v in its queue; %s", queueDelay, loadRemedy)
	}
	if descriptions := m.describeSlowPeers(now); len(descriptions) > 0 {
		addWarning("link", "many round trips are slow: %s; check the network, unless that member reports slow_replica",
			strings.Join(descriptions, ", "))
	}
	if interval := m.pacing.getSlowDelay(now); interval > 0 {
		addWarning("client_link", "the link to its clients is full, so they wait up to %v between two packets; "+
			"add gateway-only members; %s", interval, loadRemedy)
	}
}

func (m *Monitor) describeSlowPeers(now time.Duration) []string {
	m.peerMutex.Lock()
	defer m.peerMutex.Unlock()
	var descriptions []string
	for name, member := range m.peerByName {
		if excess := member.excess.getSlowDelay(now); excess > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%s answers about %v late", name, excess))
		}
	}
	slices.Sort(descriptions)
	return descriptions
}
