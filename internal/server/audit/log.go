// Package audit records administrative changes and denied requests at a bounded rate. It writes only to its logger.
package audit

import (
	"log/slog"
	"strconv"
	"time"

	"github.com/rookline/lockcell/internal/protocol/administration"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Each principal has its own budgets, so that none can displace the records of another. Those for changes are also
// separate for each operation, so that a principal cannot hide one kind of change behind many of another.
const (
	changesPerSecond = 100
	changeBurst      = 10_000
	// Any client can cause a denial or an unknown outcome, so their rates are low.
	unknownOutcomesPerSecond = 1
	unknownOutcomeBurst      = 100
	denialsPerSecond         = 1
	denialBurst              = 50
)

// Handlers creates the handlers for the records of one principal.
type Handlers struct {
	NewChangeHandler, NewDenialHandler func(principal string) slog.Handler
}

// ShareHandler returns Handlers that pass all records to handler.
func ShareHandler(handler slog.Handler) *Handlers {
	getHandler := func(string) slog.Handler { return handler }
	return &Handlers{NewChangeHandler: getHandler, NewDenialHandler: getHandler}
}

// Log is safe for concurrent use, and blocks only if a handler does. A nil Log records nothing.
type Log struct {
	changes, unknownOutcomes, denials *budgetTable
}

// NewLog returns a Log that ignores the minimum level of its handlers.
func NewLog(handlers *Handlers) *Log {
	return &Log{
		changes:         newBudgetTable(changesPerSecond, changeBurst, handlers.NewChangeHandler),
		unknownOutcomes: newBudgetTable(unknownOutcomesPerSecond, unknownOutcomeBurst, handlers.NewChangeHandler),
		denials:         newBudgetTable(denialsPerSecond, denialBurst, handlers.NewDenialHandler),
	}
}

// RecordChange records change unless failure, which is nil after a success, says that it had no effect.
// revision is 0 if the change has none.
func (l *Log) RecordChange(client Client, change *administration.Change, revision uint64, failure *wire.Error) {
	if l == nil || failure != nil && failure.GetCode() != wire.Code_OUTCOME_UNKNOWN {
		return
	}
	budgets, outcome := l.changes, "succeeded"
	if failure != nil {
		budgets, outcome = l.unknownOutcomes, "unknown"
	}
	limit := budgets.admitRecord(budgetKey{principal: client.Principal, operation: change.Operation})
	if limit == nil {
		return
	}
	record := newRecord(slog.LevelInfo, "audit: administrative change", client, change.Operation)
	record.Add(change.Arguments...)
	record.Add("outcome", outcome)
	if revision != 0 {
		record.Add("revision", strconv.FormatUint(revision, 10))
	}
	limit.writeRecord(record)
}

// IsDenial reports whether failure, which may be nil, is one of authentication or authorization.
func IsDenial(failure *wire.Error) bool {
	return failure != nil && (failure.Code == wire.Code_PERMISSION_DENIED || failure.Code == wire.Code_UNAUTHENTICATED)
}

// RecordDenial records that an operation of client was denied.
func (l *Log) RecordDenial(client Client, operation, reason string) {
	if l == nil {
		return
	}
	limit := l.denials.admitRecord(budgetKey{principal: client.Principal})
	if limit != nil {
		record := newRecord(slog.LevelWarn, "audit: request denied", client, operation)
		record.Add("reason", reason)
		limit.writeRecord(record)
	}
}

// OmittedCount returns the number of records that exceeded a rate limit.
func (l *Log) OmittedCount() uint64 {
	return l.changes.omittedCount.Load() + l.unknownOutcomes.omittedCount.Load() + l.denials.omittedCount.Load()
}

func newRecord(level slog.Level, message string, client Client, operation string) slog.Record {
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.Add(client.getAttributes()...)
	record.Add("operation", operation)
	return record
}
