package groups

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// preparation belongs to a shard's successor that was queued without a revocation of the owner. It ends with that
// successor's claim in the queue, so an owner that crashes meanwhile leaves the shard to the worker that has prepared.
type preparation struct {
	// Revision is that of the SHARD_PREPARE, or of the WAITER_ADDED of a worker that does not prepare. It is not 0.
	Revision   uint64
	Reason     wire.Event_Cause
	StartedAt  time.Duration
	IsPrepared bool
}

func (p preparation) appendEncoded(buffer []byte) []byte {
	return codec.AppendNumbers(buffer, p.Revision, uint64(p.Reason), uint64(p.StartedAt),
		codec.EncodeBool(p.IsPrepared))
}

func decodePreparation(record *codec.Decoder) (p preparation) {
	p.Revision, p.Reason = record.ReadNumber(), wire.Event_Cause(record.ReadNumber())
	p.StartedAt, p.IsPrepared = time.Duration(record.ReadNumber()), record.ReadNumber() != 0
	return p
}

func (t *Table) setPreparation(g *group, index uint32, p preparation) {
	claims := g.getClaims(index)
	if claims.preparation == p {
		return
	}
	key := t.buildGroupNumberKey(g, tagPreparation, uint64(index))
	replaceRecord(t, key, claims.preparation, p)
	claims.preparation = p
	g.setClaims(index, claims)
	t.markShardChanged(g, index)
}

// beginPreparation follows the event with which successor has become a waiter.
func (t *Table) beginPreparation(successor *worker, index uint32, reason wire.Event_Cause) {
	if successor.prepares {
		t.emitWorkerEvent(wire.Event_SHARD_PREPARE, reason, successor, index, 0)
	}
	t.setPreparation(successor.group, index, preparation{
		Revision: t.tx.Header.Revision, Reason: reason, StartedAt: t.tx.Header.LeaseClock,
		IsPrepared: !successor.prepares,
	})
}

// cancelPreparation follows the event with which successor has left the queue without a grant.
func (t *Table) cancelPreparation(successor *worker, index uint32, cause wire.Event_Cause) {
	if successor.group.getClaims(index).preparation.Revision != 0 && successor.prepares {
		t.emitWorkerEvent(wire.Event_SHARD_PREPARE_CANCELLED, cause, successor, index, 0)
	}
	t.setPreparation(successor.group, index, preparation{})
}

func (t *Table) reportPreparations(request *wire.ReportPreparations, caller *logwire.Caller) *wire.Error {
	w, err := t.authenticateWorker(request.Path, request.SessionId, caller)
	if err.GetCode() == wire.Code_NOT_FOUND {
		return nil
	} else if err != nil {
		return err
	}
	g := w.group
	for _, report := range request.Preparations {
		t.prefetch.addShard(g, report.Index)
	}
	t.prefetch.loadShards()
	for _, report := range request.Preparations {
		claims := g.getClaims(report.Index)
		switch current := claims.preparation; {
		case claims.successor != w || current.Revision != report.Revision || current.IsPrepared:
		case report.Failure != "":
			t.failPreparation(w, report.Index, report.Failure)
		default:
			current.IsPrepared = true
			t.setPreparation(g, report.Index, current)
		}
	}
	return nil
}

func (t *Table) failPreparation(successor *worker, index uint32, message string) {
	t.recordFailure(successor, index, message, false)
	t.removeSuccessor(successor.group, index)
}

// resolvePreparation executes the actions REVOKE, CANCEL and TIME_OUT. owner may be nil.
func (t *Table) resolvePreparation(g *group, owner *worker, assignment *wire.ShardAssignment) (hasEffect bool) {
	index := assignment.Index
	current, successor := g.getClaims(index).preparation, g.getClaims(index).successor
	// The owner keeps a shard whose move can wait, if the successor would not be granted it.
	keepsOwner := t.locks.AreGrantsDeferred() &&
		(current.Reason == wire.Event_REBALANCE || current.Reason == wire.Event_SHARD_PINNED)
	switch {
	case current.Revision == 0 || successor.sessionID != assignment.SessionId || g.grants[index].IsRevoked:
		return false
	case assignment.Action == wire.ShardAssignment_REVOKE && !keepsOwner:
		return current.IsPrepared && t.revokeShard(owner, index, assignment.Sequencer, current.Reason)
	case assignment.Action == wire.ShardAssignment_REVOKE || assignment.Action == wire.ShardAssignment_CANCEL:
		t.removeSuccessor(g, index)
		return true
	case current.IsPrepared || t.tx.Header.LeaseClock < current.StartedAt+g.PrepareTimeout:
		return false
	default:
		t.failPreparation(successor, index,
			fmt.Sprintf("not prepared within the prepare timeout of %v", g.PrepareTimeout))
		return true
	}
}
