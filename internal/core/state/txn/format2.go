package txn

import (
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// The rules of format 2, for the entries that precede the upgrade. They must never change.

// ComputeRecordDigest derives the digest of a state in format 2. It reads no file content.
func ComputeRecordDigest(reader kv.Reader, h *Header) (d RecordDigest, err error) {
	var tasks []func() error
	for kind := byte(firstKind); kind <= lastKind; kind++ {
		if kind == codec.KindFileContent || kind == codec.KindHeader {
			continue
		}
		tasks = append(tasks, func() error {
			var sum, newestSum codec.RecordHash
			err := codec.ScanPrefix(reader, []byte{kind}, func(key, value []byte) error {
				hash := codec.HashRecord(key, value)
				sum += hash
				if kind == codec.KindWatchHistory &&
					codec.ParseKeyNumber(key, 0) > h.WatchHistory.SegmentStartRevision ||
					kind == codec.KindLockHistory && codec.ParseKeyNumber(key, 0) == h.LockHistory.Generation {
					newestSum += hash
				}
				return nil
			})
			d.replaceRecord(kind, codec.AbsentRecord, newestSum)
			d.sums[kind-firstKind] = sum
			return err
		})
	}
	err = codec.RunInParallel(tasks...)
	return d, err
}

// getMaxWorkPerStep is unlimited in format 2, which ends a session or advances a queue in one step.
func (t *Txn) getMaxWorkPerStep() int {
	if t.Header.Format == OldestFormatVersion {
		return UnlimitedWork
	}
	return t.Bounds.MaxWorkPerStep
}
