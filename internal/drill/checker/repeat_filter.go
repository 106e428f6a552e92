package checker

import (
	"math/bits"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	maxFilterWords = 8 << 20
	// historyBytesPerFilterWord gives a typical record about 16 slots.
	historyBytesPerFilterWord = 64
	slotsPerWord              = 32
	fibonacciMultiplier       = 0x9e3779b97f4a7c15
)

// repeatFilter finds the keys that may occur more than once, so that only those need sorting. It
// has false positives but no false negatives, and is safe for concurrent use. A slot has two bits:
// added once, and added again.
type repeatFilter struct {
	words []atomic.Uint64
}

func newRepeatFilter(historyBytes int64) *repeatFilter {
	const minFilterWords = 1 << 10
	return &repeatFilter{make([]atomic.Uint64, min(maxFilterWords, minFilterWords+historyBytes/historyBytesPerFilterWord))}
}

// measureHistoryBytes ignores unreadable files, which the overview reports.
func measureHistoryBytes(directory string, run *history.Run) (totalBytes int64) {
	for _, file := range run.Files {
		if info, err := os.Stat(filepath.Join(directory, file.Path)); err == nil {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

func (f *repeatFilter) locateSlot(key uint64) (word *atomic.Uint64, addedBit uint64) {
	slot, _ := bits.Mul64(key*fibonacciMultiplier, uint64(len(f.words))*slotsPerWord)
	return &f.words[slot/slotsPerWord], 1 << (slot % slotsPerWord * 2)
}

func (f *repeatFilter) add(key uint64) {
	if word, addedBit := f.locateSlot(key); word.Or(addedBit)&addedBit != 0 {
		word.Or(addedBit << 1)
	}
}

func (f *repeatFilter) mayRepeat(key uint64) bool {
	word, addedBit := f.locateSlot(key)
	return word.Load()&(addedBit<<1) != 0
}
