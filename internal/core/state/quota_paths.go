package state

import (
	"iter"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A new quota of a subtree counts the existing files in order of path, in bounded steps. Meanwhile a write is charged
// only if the count has passed its path, because the count includes the others when it reaches them.

// findCoveringQuotas yields the quotas of path and of its ancestors, outermost first.
func (t *quotaTable) findCoveringQuotas(path string) iter.Seq[*quota] {
	return func(yield func(*quota) bool) {
		for end := 1; end <= min(len(path), t.maxPathBytes); end++ {
			if end < len(path) && path[end] != '/' {
				continue
			}
			if q := t.byPath[path[:end]]; q != nil && !yield(q) {
				return
			}
		}
	}
}

// getChargedBytes returns what the file at path counts against a quota.
func (f fileInfo) getChargedBytes(path string) uint64 {
	if !f.exists() {
		return 0
	}
	return getChargedFileBytes(path, f.size)
}

// checkPathQuotas refuses operations that together grow a subtree beyond its quota. replaced has their previous files.
func (m *Machine) checkPathQuotas(operations []*wire.FileOperation, replaced []fileInfo) *wire.Error {
	if len(m.quotas.byPath) == 0 {
		return nil
	}
	growthByQuota := map[*quota]int64{}
	for index, operation := range operations {
		growth := -int64(replaced[index].getChargedBytes(operation.Path))
		if operation.Kind == wire.FileOperation_PUT {
			growth += int64(getChargedFileBytes(operation.Path, uint64(len(operation.Content))))
		}
		for q := range m.quotas.findCoveringQuotas(operation.Path) {
			growthByQuota[q] += growth
		}
	}
	// The order of a map must not select the error.
	for _, operation := range operations {
		for q := range m.quotas.findCoveringQuotas(operation.Path) {
			growth := growthByQuota[q]
			if required := q.storedBytes + uint64(growth); growth > 0 && required > q.maxStoredBytes {
				return q.checkLimit("max_stored_bytes", required, q.maxStoredBytes)
			}
		}
	}
	return nil
}

// chargePathQuotas records that the file at path has changed from previous to next. Either may be absent.
func (m *Machine) chargePathQuotas(path string, previous, next fileInfo) {
	freedBytes, addedBytes := previous.getChargedBytes(path), next.getChargedBytes(path)
	if len(m.quotas.byPath) == 0 || freedBytes == addedBytes {
		return
	}
	for q := range m.quotas.findCoveringQuotas(path) {
		if q.uncountedPath == "" || path < q.uncountedPath {
			q.storedBytes += addedBytes - freedBytes
			m.writeQuota(q)
		}
	}
}

// continueCountingFiles performs one step of the first unfinished count, if there is one.
func (m *Machine) continueCountingFiles() {
	if len(m.quotas.counting) > 0 {
		q := m.quotas.counting[0]
		m.work.beginStep(m.bounds.maxWorkPerStep)
		m.countFiles(q)
		m.writeQuota(q)
	}
}

// countFiles advances q.uncountedPath until the current step is over.
func (m *Machine) countFiles(q *quota) {
	prefix := q.path + "/"
	if q.uncountedPath == q.path {
		q.storedBytes += m.getFileInfo(q.path).getChargedBytes(q.path)
		q.uncountedPath = prefix
	}
	lower := buildPathKey(nil, kindFileInfo, q.uncountedPath)
	upper := getPrefixEnd(buildPathKey(nil, kindFileInfo, prefix))
	q.uncountedPath = ""
	m.writes.recordError(scanRange(m.writes.batch, lower, upper, func(key, _ []byte) (bool, error) {
		path := string(key[1:])
		if m.work.isStepOver() {
			q.uncountedPath = path
			return false, nil
		}
		q.storedBytes += m.getFileInfo(path).getChargedBytes(path)
		m.work.addChange(len(path))
		return true, nil
	}))
	if q.uncountedPath == "" {
		m.quotas.stopCounting(q)
	}
}
