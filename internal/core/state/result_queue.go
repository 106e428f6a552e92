package state

import (
	"container/heap"
	"errors"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// resultQueue holds the stored elements with indexes in [Head, Tail).
type resultQueue struct {
	Head, Tail uint64
	// CheckAfter is a lower bound of the time at which the element at Head expires.
	CheckAfter time.Duration
}

func (q resultQueue) isDue(now time.Duration) bool { return q.Head < q.Tail && q.CheckAfter < now }

// resultOrder keeps callerQueue in order of expiry. Where a shorter retention breaks that order, the
// preceding elements become a run: a queue of their own, stored in a record of kindResultRun.
type resultOrder struct {
	// The elements below CheckedEnd are in order, and the last of them expires at LastExpiry. Only a queue
	// from before the upgrade to format 3 has further elements.
	CheckedEnd uint64
	LastExpiry time.Duration
}

// queueElement describes a retained result.
type queueElement struct {
	expiresAt time.Duration
	// chargedBytes counts against the storage quota.
	chargedBytes uint64
	// accountBytes counts against account. Neither is stored if it is 0.
	accountBytes uint64
	account      string
}

func (m *Machine) enqueueResult(queueIndex uint64, resultKey []byte, element queueElement) {
	queue := &m.header.ResultQueues[queueIndex]
	if queue.Head == queue.Tail {
		queue.CheckAfter = element.expiresAt
	}
	m.value = appendBytes(appendNumbers(m.value[:0], uint64(element.expiresAt), element.chargedBytes), resultKey)
	if element.accountBytes != 0 {
		m.value = appendBytes(appendNumbers(m.value, element.accountBytes), element.account)
	}
	m.key = buildNumberKey(m.key, kindResultQueue, queueIndex, queue.Tail)
	m.writes.replace(m.key, m.value, absentRecord)
	queue.Tail++
	m.header.StoredBytes += element.chargedBytes
	if element.accountBytes != 0 {
		m.chargeAccount(queueIndex, element.account, int64(element.accountBytes))
	}
	if index, exists := m.findUncheckedResult(); exists && queueIndex == callerQueue && index+1 == queue.Tail {
		m.checkResultOrder(index, element.expiresAt)
	}
}

// readQueueElement leaves the element's key in m.key, and the key of its result in m.value.
func (m *Machine) readQueueElement(queueIndex, index uint64) (element queueElement, isValid bool) {
	m.key = buildNumberKey(m.key, kindResultQueue, queueIndex, index)
	value, _ := m.writes.get(m.key)
	record := decoder{data: value}
	element.expiresAt, element.chargedBytes = time.Duration(record.readNumber()), record.readNumber()
	m.value = append(m.value[:0], record.readBytes()...)
	if len(record.data) > 0 {
		element.accountBytes, element.account = record.readNumber(), string(record.readBytes())
	}
	m.writes.recordError(record.getError("result queue element"))
	return element, !record.isTruncated
}

func (m *Machine) findUncheckedResult() (index uint64, exists bool) {
	h := &m.header
	index = max(h.ResultOrder.CheckedEnd, h.ResultQueues[callerQueue].Head)
	return index, h.Format != oldestFormatVersion && index < h.ResultQueues[callerQueue].Tail
}

// checkResultOrder takes the element of findUncheckedResult.
func (m *Machine) checkResultOrder(index uint64, expiresAt time.Duration) {
	if queue := &m.header.ResultQueues[callerQueue]; queue.Head < index && expiresAt < m.header.ResultOrder.LastExpiry {
		m.storeResultRun(resultQueue{Head: queue.Head, Tail: index, CheckAfter: queue.CheckAfter})
		queue.Head, queue.CheckAfter = index, expiresAt
	}
	m.header.ResultOrder = resultOrder{CheckedEnd: index + 1, LastExpiry: expiresAt}
}

// storeResultRun takes a run that is not in m.resultRuns, and deletes it if it is empty.
func (m *Machine) storeResultRun(run resultQueue) {
	if m.key = buildNumberKey(m.key, kindResultRun, run.Tail); run.Head == run.Tail {
		m.writes.delete(m.key)
	} else {
		m.value = appendNumbers(m.value[:0], run.Head, uint64(run.CheckAfter))
		m.writes.set(m.key, m.value)
		m.resultRuns.add(timer{deadline: run.CheckAfter, id: run.Tail})
	}
	m.header.ResultRunCount = uint64(len(m.resultRuns))
}

func decodeResultRun(key, value []byte) (resultQueue, error) {
	record := decoder{data: value}
	run := resultQueue{Head: record.readNumber(), Tail: parseKeyNumber(key, 0), CheckAfter: time.Duration(record.readNumber())}
	return run, record.getError("result run")
}

func (l *loader) loadResultRuns() error {
	return l.scanKind(kindResultRun, func(key, value []byte, _ recordHash) error {
		run, err := decodeResultRun(key, value)
		l.resultRuns.add(timer{deadline: run.CheckAfter, id: run.Tail})
		return err
	})
}

func (m *Machine) hasDueResultRun() bool {
	return len(m.resultRuns) > 0 && m.resultRuns[0].deadline < m.header.LeaseClock
}

func (m *Machine) hasDueRetainedResult() bool {
	_, hasUnchecked := m.findUncheckedResult()
	return hasUnchecked || m.hasDueResultRun() ||
		slices.ContainsFunc(m.header.ResultQueues[:], func(queue resultQueue) bool { return queue.isDue(m.header.LeaseClock) })
}

// The expire functions read at most budget elements, and return the rest of budget.

func (m *Machine) expireQueuedResults(budget int) int {
	for queueIndex := range uint64(resultQueueCount) {
		budget = m.expireResults(queueIndex, &m.header.ResultQueues[queueIndex], budget)
	}
	return budget
}

// expireResultRuns also searches the unchecked elements for runs.
func (m *Machine) expireResultRuns(budget int) int {
	for budget > 0 && m.hasDueResultRun() {
		m.key = buildNumberKey(m.key, kindResultRun, m.resultRuns[0].id)
		value, _ := m.writes.get(m.key)
		run, err := decodeResultRun(m.key, value)
		m.writes.recordError(err)
		heap.Pop(&m.resultRuns)
		budget = m.expireResults(callerQueue, &run, budget)
		m.storeResultRun(run)
	}
	for index, exists := m.findUncheckedResult(); exists && budget > 0; index, exists = m.findUncheckedResult() {
		element, _ := m.readQueueElement(callerQueue, index)
		m.checkResultOrder(index, element.expiresAt)
		budget--
	}
	return budget
}

func (m *Machine) expireResults(queueIndex uint64, queue *resultQueue, budget int) int {
	for ; budget > 0 && queue.isDue(m.header.LeaseClock); budget-- {
		element, isValid := m.readQueueElement(queueIndex, queue.Head)
		if !isValid {
			return 0
		}
		if queue.CheckAfter = element.expiresAt; queue.isDue(m.header.LeaseClock) {
			m.writes.delete(m.key)
			m.deleteRetainedResult(m.value)
			m.header.StoredBytes -= element.chargedBytes
			if element.accountBytes != 0 {
				m.chargeAccount(queueIndex, element.account, -int64(element.accountBytes))
			}
			queue.Head++
		}
	}
	return budget
}

// deleteRetainedResult needs the record only for the digest, so one that fails its checksum does not fail the entry.
func (m *Machine) deleteRetainedResult(key []byte) {
	if _, _, err := m.writes.tryGet(key); errors.Is(err, kv.ErrCorrupt) {
		m.RecordDamage(err)
		m.writes.remove(key, absentRecord)
	} else {
		m.writes.delete(key)
	}
}
