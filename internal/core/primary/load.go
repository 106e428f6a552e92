package primary

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/logstream"
)

// loadReportTimeout ends the effect of the report of a voter that has fallen silent.
const loadReportTimeout = time.Second

// memberLoad describes the clients of a voter and of the gateways below it.
type memberLoad struct {
	// connectionCount includes that of gateways.
	connectionCount uint32
	// gateways.ApplyLagSumMs includes the voter itself.
	gateways logstream.Load
}

// loadReport has raftID 0 for the primary itself.
type loadReport struct {
	memberLoad
	raftID     uint64
	receivedAt time.Duration
}

// loadTable sums the latest report of each voter, so the primary covers all gateways without a message from any.
type loadTable struct {
	reports []loadReport
	total   memberLoad
	// lateSince is 0 unless most clients are on gateways for which the log is too fast.
	lateSince time.Duration
}

func (t *loadTable) record(report loadReport) {
	now := report.receivedAt
	t.reports = append(slices.DeleteFunc(t.reports, func(other loadReport) bool {
		return other.raftID == report.raftID || now-other.receivedAt > loadReportTimeout
	}), report)
	t.total = memberLoad{}
	for _, known := range t.reports {
		t.total.connectionCount += known.connectionCount
		t.total.gateways.Add(known.gateways)
	}
	if t.total.gateways.LateConnectionCount <= t.total.connectionCount/2 {
		t.lateSince = 0
	} else if t.lateSince == 0 {
		t.lateSince = now
	}
}

// getMeanApplyLag returns by how much the applier of the average client connection is late.
func (t *loadTable) getMeanApplyLag() time.Duration {
	all := logstream.Load{ConnectionCount: t.total.connectionCount, ApplyLagSumMs: t.total.gateways.ApplyLagSumMs}
	return all.GetMeanApplyLag()
}

func (t *loadTable) areMostClientsOnGateways() bool {
	return t.total.gateways.ConnectionCount > t.total.connectionCount/2
}

// SetLoad reports in each round the clients of the gateways below this voter, and the number of its own connections.
func (p *Proposer) SetLoad(childLoad logstream.Load, ownConnectionCount uint32) {
	p.childLoad = childLoad
	if p.term != nil {
		p.recordLoad(0, memberLoad{childLoad.ConnectionCount + ownConnectionCount, childLoad})
	}
}

func (p *Proposer) recordLoad(raftID uint64, load memberLoad) {
	p.term.loads.record(loadReport{load, raftID, p.now})
	p.term.admission.isTreeLate = p.term.loads.lateSince != 0
	p.checkGatewayBacklog()
}
