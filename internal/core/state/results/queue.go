package results

import (
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// queueElement describes a retained result.
type queueElement struct {
	expiresAt time.Duration
	// chargedBytes counts against the storage quota.
	chargedBytes uint64
	// accountBytes counts against account. Neither is stored if it is 0.
	accountBytes uint64
	account      string
}

func (t *Table) enqueueResult(queueIndex uint64, resultKey []byte, element queueElement) {
	queue := &t.tx.Header.ResultQueues[queueIndex]
	if queue.Head == queue.Tail {
		queue.CheckAfter = element.expiresAt
	}
	t.value = codec.AppendBytes(codec.AppendNumbers(t.value[:0], uint64(element.expiresAt), element.chargedBytes),
		resultKey)
	if element.accountBytes != 0 {
		t.value = codec.AppendBytes(codec.AppendNumbers(t.value, element.accountBytes), element.account)
	}
	t.key = codec.BuildNumberKey(t.key, codec.KindResultQueue, queueIndex, queue.Tail)
	t.tx.Writes.Replace(t.key, t.value, codec.AbsentRecord)
	queue.Tail++
	t.tx.Header.StoredBytes += element.chargedBytes
	if element.accountBytes != 0 {
		t.chargeAccount(queueIndex, element.account, int64(element.accountBytes))
	}
	if index, exists := t.findUncheckedResult(); exists && queueIndex == callerQueue && index+1 == queue.Tail {
		t.checkResultOrder(index, element.expiresAt)
	}
}

// readQueueElement leaves the element's key in t.key, and the key of its result in t.value.
func (t *Table) readQueueElement(queueIndex, index uint64) (element queueElement, isValid bool) {
	t.key = codec.BuildNumberKey(t.key, codec.KindResultQueue, queueIndex, index)
	value, _ := t.tx.Writes.Get(t.key)
	record := codec.NewDecoder(value)
	element.expiresAt, element.chargedBytes = time.Duration(record.ReadNumber()), record.ReadNumber()
	t.value = append(t.value[:0], record.ReadBytes()...)
	if record.HasMore() {
		element.accountBytes, element.account = record.ReadNumber(), string(record.ReadBytes())
	}
	err := record.GetError("result queue element")
	t.tx.Writes.RecordError(err)
	return element, err == nil
}

func (t *Table) findUncheckedResult() (index uint64, exists bool) {
	h := &t.tx.Header
	index = max(h.ResultOrder.CheckedEnd, h.ResultQueues[callerQueue].Head)
	return index, h.Format != txn.OldestFormatVersion && index < h.ResultQueues[callerQueue].Tail
}

// checkResultOrder takes the element of findUncheckedResult.
func (t *Table) checkResultOrder(index uint64, expiresAt time.Duration) {
	if queue := &t.tx.Header.ResultQueues[callerQueue]; queue.Head < index &&
		expiresAt < t.tx.Header.ResultOrder.LastExpiry {
		t.storeResultRun(txn.ResultQueue{Head: queue.Head, Tail: index, CheckAfter: queue.CheckAfter})
		queue.Head, queue.CheckAfter = index, expiresAt
	}
	t.tx.Header.ResultOrder = txn.ResultOrder{CheckedEnd: index + 1, LastExpiry: expiresAt}
}

// storeResultRun takes a run that is not in t.resultRuns, and deletes it if it is empty.
func (t *Table) storeResultRun(run txn.ResultQueue) {
	t.key = codec.BuildNumberKey(t.key, codec.KindResultRun, run.Tail)
	if run.Head == run.Tail {
		t.tx.Writes.Delete(t.key)
	} else {
		t.value = codec.AppendNumbers(t.value[:0], run.Head, uint64(run.CheckAfter))
		t.tx.Writes.Set(t.key, t.value)
		t.resultRuns.Add(slab.Timer{Deadline: run.CheckAfter, ID: run.Tail})
	}
	t.tx.Header.ResultRunCount = uint64(len(t.resultRuns))
}

func decodeResultRun(key, value []byte) (txn.ResultQueue, error) {
	record := codec.NewDecoder(value)
	run := txn.ResultQueue{
		Head: record.ReadNumber(), Tail: codec.ParseKeyNumber(key, 0), CheckAfter: time.Duration(record.ReadNumber()),
	}
	return run, record.GetError("result run")
}

func (t *Table) hasDueResultRun() bool {
	return len(t.resultRuns) > 0 && t.resultRuns[0].Deadline < t.tx.Header.LeaseClock
}

// HasDueRetainedResult reports whether ExpireQueuedResults or ExpireResultRuns has work.
func (t *Table) HasDueRetainedResult() bool {
	_, hasUnchecked := t.findUncheckedResult()
	return hasUnchecked || t.hasDueResultRun() ||
		slices.ContainsFunc(t.tx.Header.ResultQueues[:],
			func(queue txn.ResultQueue) bool { return queue.IsDue(t.tx.Header.LeaseClock) })
}

// The expire functions read at most budget elements, and return the rest of budget.

// ExpireQueuedResults deletes the expired results at the head of each queue.
func (t *Table) ExpireQueuedResults(budget int) int {
	for queueIndex := range uint64(txn.ResultQueueCount) {
		budget = t.expireResults(queueIndex, &t.tx.Header.ResultQueues[queueIndex], budget)
	}
	return budget
}

// ExpireResultRuns also searches the unchecked elements for runs.
func (t *Table) ExpireResultRuns(budget int) int {
	for budget > 0 && t.hasDueResultRun() {
		t.key = codec.BuildNumberKey(t.key, codec.KindResultRun, t.resultRuns[0].ID)
		value, _ := t.tx.Writes.Get(t.key)
		run, err := decodeResultRun(t.key, value)
		t.tx.Writes.RecordError(err)
		t.resultRuns.RemoveFirst()
		budget = t.expireResults(callerQueue, &run, budget)
		t.storeResultRun(run)
	}
	for index, exists := t.findUncheckedResult(); exists && budget > 0; index, exists = t.findUncheckedResult() {
		element, _ := t.readQueueElement(callerQueue, index)
		t.checkResultOrder(index, element.expiresAt)
		budget--
	}
	return budget
}

func (t *Table) expireResults(queueIndex uint64, queue *txn.ResultQueue, budget int) int {
	for ; budget > 0 && queue.IsDue(t.tx.Header.LeaseClock); budget-- {
		element, isValid := t.readQueueElement(queueIndex, queue.Head)
		if !isValid {
			return 0
		}
		queue.CheckAfter = element.expiresAt
		if queue.IsDue(t.tx.Header.LeaseClock) {
			t.tx.Writes.Delete(t.key)
			t.deleteRetainedResult(t.value)
			t.tx.Header.StoredBytes -= element.chargedBytes
			if element.accountBytes != 0 {
				t.chargeAccount(queueIndex, element.account, -int64(element.accountBytes))
			}
			queue.Head++
		}
	}
	return budget
}

// deleteRetainedResult needs the record only for the digest, so one that fails its checksum does not fail the entry.
func (t *Table) deleteRetainedResult(key []byte) {
	if _, _, err := t.tx.Writes.TryGet(key); errors.Is(err, kv.ErrCorrupt) {
		t.tx.Corruption.Record(err)
		t.tx.Writes.Remove(key, codec.AbsentRecord)
	} else {
		t.tx.Writes.Delete(key)
	}
}
