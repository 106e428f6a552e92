package audit

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// minSweptBudgetCount is the smallest number of budgets at which a budgetTable removes the unused ones.
const minSweptBudgetCount = 1024

// budgetKey is bounded by the certificates that the CA has issued, and by the names of the operations.
type budgetKey struct{ principal, operation string }

// budgetTable limits the rate of one class of records, separately for each budgetKey.
type budgetTable struct {
	recordsPerSecond rate.Limit
	burst            int
	newHandler       func(principal string) slog.Handler
	omittedCount     atomic.Uint64

	mutex   sync.Mutex
	budgets map[budgetKey]*budget
	// retainedCount is the number of budgets that the last sweep left.
	retainedCount int
}

type budget struct {
	handler slog.Handler
	limiter *rate.Limiter
	// omittedCount is the number of records since the last one that limiter allowed.
	omittedCount atomic.Uint64
}

func newBudgetTable(
	recordsPerSecond rate.Limit, burst int, newHandler func(principal string) slog.Handler,
) *budgetTable {
	return &budgetTable{
		recordsPerSecond: recordsPerSecond, burst: burst, newHandler: newHandler, budgets: map[budgetKey]*budget{},
	}
}

// admitRecord charges one record to the budget of key. It returns nil if that is exhausted.
func (t *budgetTable) admitRecord(key budgetKey) *budget {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	b := t.budgets[key]
	if b == nil {
		t.maybeSweepLocked()
		b = &budget{handler: t.newHandler(key.principal), limiter: rate.NewLimiter(t.recordsPerSecond, t.burst)}
		t.budgets[key] = b
	}
	if b.limiter.Allow() {
		return b
	}
	b.omittedCount.Add(1)
	t.omittedCount.Add(1)
	return nil
}

// maybeSweepLocked removes the budgets that equal a new one, each time that the table has doubled.
func (t *budgetTable) maybeSweepLocked() {
	if len(t.budgets) < max(minSweptBudgetCount, 2*t.retainedCount) {
		return
	}
	maps.DeleteFunc(t.budgets, func(_ budgetKey, b *budget) bool {
		return b.omittedCount.Load() == 0 && b.limiter.Tokens() >= float64(t.burst)
	})
	t.retainedCount = len(t.budgets)
}

func (b *budget) writeRecord(record slog.Record) {
	omittedCount := b.omittedCount.Swap(0)
	if omittedCount > 0 {
		record.Add("omitted_records", omittedCount)
	}
	_ = b.handler.Handle(context.Background(), record) // The log queue counts the lines that it cannot write.
}
