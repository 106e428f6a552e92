package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// appendingWriter copies writes as a batch of the base store does.
type appendingWriter struct{ data []byte }

func (w *appendingWriter) Set(key, value []byte) { w.data = append(append(w.data, key...), value...) }

func (w *appendingWriter) Delete(key []byte) { w.Set(key, nil) }

func (w *appendingWriter) DeleteRange(lower, upper []byte) { w.Set(lower, upper) }

// BenchmarkSortWrites sorts and copies full buffers in turn, which together exceed the CPU's cache.
func BenchmarkSortWrites(b *testing.B) {
	deltas, value := make([]*delta, 8), make([]byte, 700)
	for index := range deltas {
		d := newDelta(0)
		for d.sizeBytes < flushThresholdBytes {
			key := fmt.Appendf(nil, "%c/drill/files/%d/%d", 'a'+rand.IntN(4), rand.IntN(1000), rand.IntN(1000))
			d.appendRecord(record{key, value[:rand.IntN(len(value))], true})
			d.indexRecords()
		}
		d.committedEnd.Store(d.end)
		deltas[index] = d
	}
	writer := &appendingWriter{make([]byte, 0, flushThresholdBytes)}
	for index := 0; b.Loop(); index++ {
		writer.data = writer.data[:0]
		deltas[index%len(deltas)].sortWrites()(writer)
	}
}
