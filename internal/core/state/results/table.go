package results

import (
	"github.com/rookline/lockcell/internal/base/cpucache"
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Executor holds the functions with which the table has a request executed, or predicts its outcome.
type Executor struct {
	// Execute performs a mutation. If it returns an error, it has changed nothing.
	Execute func(*wire.Request, *logwire.Caller) *wire.Error
	// CheckDiskPressure returns the error with which Execute would refuse a request for lack of disk space.
	CheckDiskPressure func(*wire.Request) *wire.Error
	// IsRemoval reports whether a request either removes a part of the state or has no effect.
	IsRemoval func(*wire.Request) bool
	// ReadChargedBytes returns what the file at a path counts against the storage quota.
	ReadChargedBytes func(path string) uint64
	// ResumeWait takes a copy of a keyed acquire that was answered with its stored result.
	ResumeWait func(*wire.Request, *logwire.Caller)
}

// Table executes each request ID at most once, and answers a repeat with the stored result.
type Table struct {
	tx       *txn.Txn
	acl      *access.RuleTable
	quotas   *access.QuotaTable
	sessions *sessions.Table
	executor Executor

	slots      slab.Slab[sessionResult]
	resultRuns slab.TimerHeap
	// key and value are scratch space.
	key, value []byte
}

// NewTable returns an empty table.
func NewTable(
	tx *txn.Txn, acl *access.RuleTable, quotas *access.QuotaTable, sessions *sessions.Table, functions Executor,
) *Table {
	return &Table{tx: tx, acl: acl, quotas: quotas, sessions: sessions, executor: functions}
}

// ApplyRequest deduplicates and executes a mutation, and completes the reply of the transaction.
func (t *Table) ApplyRequest(request *wire.Request, caller *logwire.Caller) {
	var err *wire.Error
	switch id := request.GetId(); {
	case id == nil || request.GetRenewSessions() != nil || defect.IsEnabled(defect.SkipDeduplication):
		t.tx.CompleteReply(t.executor.Execute(request, caller))
	case id.SessionId != 0:
		err = t.applySessionRequest(request, caller)
	default:
		err = t.applyRetainedRequest(request, caller)
	}
	if err != nil {
		t.tx.CompleteReply(err)
	}
}

// PrefetchRequester loads the results that the next request of s replaces and follows into the CPU's cache.
func (t *Table) PrefetchRequester(s *sessions.Session) {
	if s.Results.Last != slab.None {
		cpucache.Prefetch(t.slots.Get(s.Results.First))
		cpucache.Prefetch(t.slots.Get(s.Results.Last))
	}
}

// IsEmpty reports whether no result of a session remains in memory.
func (t *Table) IsEmpty() bool { return t.slots.GetCount() == 0 }
