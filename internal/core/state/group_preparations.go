package state

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// preparation belongs to a shard's successor that was queued without a revocation of the owner. It ends with that
// successor's place in the queue, so an owner that crashes meanwhile leaves the shard to the worker that has prepared.
type preparation struct {
	// Revision is that of the SHARD_PREPARE, or of the WAITER_ADDED of a worker that does not prepare. It is not 0.
	Revision   uint64
	Reason     wire.Event_Cause
	StartedAt  time.Duration
	IsPrepared bool
}

func (p preparation) appendEncoded(buffer []byte) []byte {
	return appendNumbers(buffer, p.Revision, uint64(p.Reason), uint64(p.StartedAt), encodeBool(p.IsPrepared))
}

func decodePreparation(record *decoder) (p preparation) {
	p.Revision, p.Reason = record.readNumber(), wire.Event_Cause(record.readNumber())
	p.StartedAt, p.IsPrepared = time.Duration(record.readNumber()), record.readNumber() != 0
	return p
}

func (m *Machine) setPreparation(g *group, index uint32, p preparation) {
	storeShardRecord(m, g, tagPreparation, g.preparations, index, p)
}

// beginPreparation follows the event with which successor has become a waiter.
func (m *Machine) beginPreparation(successor *worker, index uint32, reason wire.Event_Cause) {
	if successor.prepares {
		m.emitWorkerEvent(wire.Event_SHARD_PREPARE, reason, successor, index, 0)
	}
	m.setPreparation(successor.group, index, preparation{
		Revision: m.header.Revision, Reason: reason, StartedAt: m.header.LeaseClock, IsPrepared: !successor.prepares,
	})
}

// cancelPreparation follows the event with which successor has left the queue without a grant.
func (m *Machine) cancelPreparation(successor *worker, index uint32, cause wire.Event_Cause) {
	if successor.group.preparations[index].Revision != 0 && successor.prepares {
		m.emitWorkerEvent(wire.Event_SHARD_PREPARE_CANCELLED, cause, successor, index, 0)
	}
	m.setPreparation(successor.group, index, preparation{})
}

func (m *Machine) reportPreparations(request *wire.ReportPreparations, caller *logwire.Caller) *wire.Error {
	w, err := m.authenticateWorker(request.Path, request.SessionId, caller)
	if err.GetCode() == wire.Code_NOT_FOUND {
		return nil
	} else if err != nil {
		return err
	}
	g := w.group
	for _, report := range request.Preparations {
		current := g.preparations[report.Index]
		switch {
		case g.successors[report.Index] != w || current.Revision != report.Revision || current.IsPrepared:
		case report.Failure != "":
			m.failPreparation(w, report.Index, report.Failure)
		default:
			current.IsPrepared = true
			m.setPreparation(g, report.Index, current)
		}
	}
	return nil
}

func (m *Machine) failPreparation(successor *worker, index uint32, message string) {
	m.attributeFailure(successor, index, message, false)
	m.removeSuccessor(successor.group, index)
}

// resolvePreparation executes the actions REVOKE, CANCEL and TIME_OUT. owner may be nil.
func (m *Machine) resolvePreparation(g *group, owner *worker, assignment *wire.ShardAssignment) (hasEffect bool) {
	index := assignment.Index
	current, successor := g.preparations[index], g.successors[index]
	// The owner keeps a shard whose move can wait, if the successor would not be granted it.
	keepsOwner := m.areGrantsDeferred() && (current.Reason == wire.Event_REBALANCE || current.Reason == wire.Event_SHARD_PINNED)
	switch {
	case current.Revision == 0 || successor.sessionID != assignment.SessionId || g.grants[index].IsRevoked:
		return false
	case assignment.Action == wire.ShardAssignment_REVOKE && !keepsOwner:
		return current.IsPrepared && m.revokeShard(owner, index, assignment.Sequencer, current.Reason)
	case assignment.Action == wire.ShardAssignment_REVOKE || assignment.Action == wire.ShardAssignment_CANCEL:
		m.removeSuccessor(g, index)
		return true
	case current.IsPrepared || m.header.LeaseClock < current.StartedAt+g.PrepareTimeout:
		return false
	default:
		m.failPreparation(successor, index, fmt.Sprintf("not prepared within the prepare timeout of %v", g.PrepareTimeout))
		return true
	}
}
