package client

import (
	"cmp"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ShardPreparation tells a worker that it is to be the next owner of a shard. It grants nothing: the current owner
// serves the shard until after Finish. It ends with a grant that refers to it, or is cancelled.
type ShardPreparation struct {
	Index int

	membership *Membership
	revision   uint64
	cancelled  chan struct{}
}

// Cancelled returns a channel that is closed if the worker is no longer to be the next owner.
func (p *ShardPreparation) Cancelled() <-chan struct{} { return p.cancelled }

// Finish tells the cell that the worker is ready for the shard or, unless failure is nil, why it cannot take it.
// It returns when the cell has answered or the session has ended.
func (p *ShardPreparation) Finish(failure error) error {
	m, report := p.membership, &wire.ShardPreparation{Index: uint32(p.Index), Revision: p.revision}
	if failure != nil {
		report.Failure = cmp.Or(sanitizeFailure(failure.Error()), "the preparation failed")
	}
	return m.preparationReports.submitItem(report, func(reports []*wire.ShardPreparation) error {
		return m.mutate(m.session.lifetime, &wire.Request{Operation: &wire.Request_ReportPreparations{
			ReportPreparations: &wire.ReportPreparations{Path: m.path, SessionId: m.session.id, Preparations: reports},
		}})
	})
}

// applyPreparation takes a preparation that has not ended, which may be known already.
func (m *Membership) applyPreparation(index uint32, revision uint64) {
	if known := m.preparations[index]; known != nil && known.revision == revision {
		return
	}
	m.cancelPreparation(index)
	p := &ShardPreparation{Index: int(index), membership: m, revision: revision, cancelled: make(chan struct{})}
	m.preparations[index] = p
	if m.prepare != nil {
		m.prepare(p)
		return
	}
	// An earlier join of the session has asked for preparations. If the report fails, the cell's timeout applies.
	go func() { _ = p.Finish(nil) }()
}

func (m *Membership) cancelPreparation(index uint32) {
	if p := m.preparations[index]; p != nil {
		close(p.cancelled)
		delete(m.preparations, index)
	}
}

// replacePreparations takes the preparations of a read, after its grants.
func (m *Membership) replacePreparations(current []*wire.ShardPreparation) {
	isCurrent := make(map[uint32]bool, len(current))
	for _, p := range current {
		isCurrent[p.GetIndex()] = true
		m.applyPreparation(p.GetIndex(), p.GetRevision())
	}
	for index := range m.preparations {
		if !isCurrent[index] {
			m.cancelPreparation(index)
		}
	}
}
