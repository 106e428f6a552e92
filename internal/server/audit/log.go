// Package audit records administrative changes and denied requests at a bounded rate.
package audit

import (
	"context"
	"hash/maphash"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	changesPerSecond = 100
	changeBurst      = 10_000
	// Any client can cause a denial or an unknown outcome, so neither uses the budget of changes.
	unknownOutcomesPerSecond = 1
	unknownOutcomeBurst      = 100
	// A hash of the principal selects one of the denial budgets, so one principal cannot exhaust all.
	denialBudgetCount = 32
	denialsPerSecond  = 1
	denialBurst       = 50
)

// Client identifies the sender of a request.
type Client struct {
	// Principal is empty without a client certificate.
	Principal  string
	RemoteHost string
}

// Log is safe for concurrent use, and blocks only if a handler does. A nil Log records nothing.
type Log struct {
	changes, unknownOutcomes *budget
	denials                  [denialBudgetCount]*budget
	seed                     maphash.Seed
	omittedCount             atomic.Uint64
}

// budget limits the rate of one class of records.
type budget struct {
	handler slog.Handler
	limiter *rate.Limiter
	// omittedCount is the number of records since the last one that limiter allowed.
	omittedCount atomic.Uint64
}

// NewLog returns a Log that ignores the minimum level of its handlers.
func NewLog(changeHandler, denialHandler slog.Handler) *Log {
	l := &Log{
		changes:         &budget{handler: changeHandler, limiter: rate.NewLimiter(changesPerSecond, changeBurst)},
		unknownOutcomes: &budget{handler: changeHandler, limiter: rate.NewLimiter(unknownOutcomesPerSecond, unknownOutcomeBurst)},
		seed:            maphash.MakeSeed(),
	}
	for index := range l.denials {
		l.denials[index] = &budget{handler: denialHandler, limiter: rate.NewLimiter(denialsPerSecond, denialBurst)}
	}
	return l
}

// RecordChange records change unless failure, which is nil after a success, says that it had no effect.
// revision is 0 if the change has none.
func (l *Log) RecordChange(client Client, change *Change, revision uint64, failure *wire.Error) {
	if l == nil || failure != nil && failure.GetCode() != wire.Code_OUTCOME_UNKNOWN {
		return
	}
	limit, outcome := l.changes, "succeeded"
	if failure != nil {
		limit, outcome = l.unknownOutcomes, "unknown"
	}
	if !l.admitRecord(limit) {
		return
	}
	record := newRecord(slog.LevelInfo, "audit: administrative change", client, change.operation)
	record.Add(change.arguments...)
	record.Add("outcome", outcome)
	if revision != 0 {
		record.Add("revision", formatNumber(revision))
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
	if limit := l.getDenialBudget(client.Principal); l.admitRecord(limit) {
		record := newRecord(slog.LevelWarn, "audit: request denied", client, operation)
		record.Add("reason", reason)
		limit.writeRecord(record)
	}
}

// OmittedCount returns the number of records that exceeded a rate limit.
func (l *Log) OmittedCount() uint64 { return l.omittedCount.Load() }

func (l *Log) getDenialBudget(principal string) *budget {
	return l.denials[maphash.String(l.seed, principal)%denialBudgetCount]
}

func (l *Log) admitRecord(limit *budget) bool {
	if limit.limiter.Allow() {
		return true
	}
	limit.omittedCount.Add(1)
	l.omittedCount.Add(1)
	return false
}

func newRecord(level slog.Level, message string, client Client, operation string) slog.Record {
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.Add("principal", client.Principal, "remote_host", client.RemoteHost, "operation", operation)
	return record
}

func (b *budget) writeRecord(record slog.Record) {
	if omittedCount := b.omittedCount.Swap(0); omittedCount > 0 {
		record.Add("omitted_records", omittedCount)
	}
	_ = b.handler.Handle(context.Background(), record) // The log queue counts the lines that it cannot write.
}
