package files

import (
	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// GetChargedBytes returns what a file at path with size bytes counts against a quota.
func GetChargedBytes(path string, size uint64) uint64 {
	return uint64(len(path)) + size + txn.RecordOverheadBytes
}

// A new quota of a subtree counts the existing files in order of path, in bounded steps. Meanwhile a write is charged
// only if the count has passed its path, because the count includes the others when it reaches them.

// getChargedBytes returns what the file at path counts against a quota.
func (f fileInfo) getChargedBytes(path string) uint64 {
	if !f.exists() {
		return 0
	}
	return GetChargedBytes(path, f.size)
}

// checkPathQuotas refuses operations that together grow a subtree beyond its quota. replaced has their previous files.
func (t *Table) checkPathQuotas(operations []*wire.FileOperation, replaced []fileInfo) *wire.Error {
	if !t.quotas.HasPathQuotas() {
		return nil
	}
	growthByQuota := map[*access.Quota]int64{}
	for index, operation := range operations {
		growth := -int64(replaced[index].getChargedBytes(operation.Path))
		if operation.Kind == wire.FileOperation_PUT {
			growth += int64(GetChargedBytes(operation.Path, uint64(len(operation.Content))))
		}
		for q := range t.quotas.FindCoveringQuotas(operation.Path) {
			growthByQuota[q] += growth
		}
	}
	// The order of a map must not select the error.
	for _, operation := range operations {
		for q := range t.quotas.FindCoveringQuotas(operation.Path) {
			growth := growthByQuota[q]
			if required := q.StoredBytes + uint64(growth); growth > 0 && required > q.MaxStoredBytes {
				return q.CheckLimit("max_stored_bytes", required, q.MaxStoredBytes)
			}
		}
	}
	return nil
}

// chargePathQuotas records that the file at path has changed from previous to next. Either may be absent.
func (t *Table) chargePathQuotas(path string, previous, next fileInfo) {
	freedBytes, addedBytes := previous.getChargedBytes(path), next.getChargedBytes(path)
	if !t.quotas.HasPathQuotas() || freedBytes == addedBytes {
		return
	}
	for q := range t.quotas.FindCoveringQuotas(path) {
		if q.UncountedPath == "" || path < q.UncountedPath {
			q.StoredBytes += addedBytes - freedBytes
			t.quotas.WriteQuota(q)
		}
	}
}

// ContinueCountingFiles performs one step of the first unfinished count, if there is one.
func (t *Table) ContinueCountingFiles() {
	if q := t.quotas.FindCounting(); q != nil {
		t.tx.Work.BeginStep(t.tx.Bounds.MaxWorkPerStep)
		t.CountFiles(q)
		t.quotas.WriteQuota(q)
	}
}

// CountFiles advances q.UncountedPath until the current step is over.
func (t *Table) CountFiles(q *access.Quota) {
	prefix := q.Path + "/"
	if q.UncountedPath == q.Path {
		q.StoredBytes += t.ReadChargedBytes(q.Path)
		q.UncountedPath = prefix
	}
	lower := codec.BuildPathKey(nil, codec.KindFileInfo, q.UncountedPath)
	upper := codec.GetPrefixEnd(codec.BuildPathKey(nil, codec.KindFileInfo, prefix))
	q.UncountedPath = ""
	t.tx.Writes.RecordError(kv.ScanRange(t.tx.Writes.GetReader(), lower, upper, func(key, _ []byte) (bool, error) {
		path := string(key[1:])
		if t.tx.Work.IsStepOver() {
			q.UncountedPath = path
			return false, nil
		}
		q.StoredBytes += t.ReadChargedBytes(path)
		t.tx.Work.AddChange(len(path))
		return true, nil
	}))
	if q.UncountedPath == "" {
		t.quotas.StopCounting(q)
	}
}

// ReadChargedBytes returns what the file at path counts against the storage quota, or 0 if it is absent.
func (t *Table) ReadChargedBytes(path string) uint64 {
	return t.getFileInfo(path).getChargedBytes(path)
}
