package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Promise identifies one guarantee of the cell.
type Promise string

// The promises.
const (
	Durability      Promise = "P1"
	AtMostOnce      Promise = "P2"
	Linearizability Promise = "P3"
	MutualExclusion Promise = "P4"
	LeaseExpiry     Promise = "P5"
	SessionSurvival Promise = "P6"
	Majority        Promise = "P7"
	Recovery        Promise = "P8"
	WatchDelivery   Promise = "watch"
)

const (
	maxViolationsPerPromise = 10
	maxInconclusiveReasons  = 20
)

// finding is a violation whose records have not been loaded yet.
type finding struct {
	promise Promise
	time    time.Duration
	message string
	// sources starts with the record that revealed the violation.
	sources []reference
	// content, if set, also cites every put of this checksum to this path.
	content *contentKey
	// isCrossCheck sorts the finding last, because the models explain the same defect better.
	isCrossCheck bool
}

type contentKey struct {
	path     groupKey
	checksum uint64
}

// findings keeps the earliest violations of each promise. It is safe for concurrent use.
type findings struct {
	mutex      sync.Mutex
	earliest   map[Promise][]finding
	counts     map[Promise]int
	latestTime time.Duration
	// startTime excludes the findings that the check of an earlier branch reports.
	startTime    time.Duration
	inconclusive []string
}

func newFindings() *findings {
	return &findings{earliest: map[Promise][]finding{}, counts: map[Promise]int{}}
}

// listSources returns the records that prove a violation, the one that revealed it first. Zeros are ignored.
func listSources(sources ...reference) []reference { return sources }

func (f *findings) add(promise Promise, instant time.Duration, sources []reference, format string, arguments ...any) {
	f.addFinding(finding{promise: promise, time: instant, sources: sources, message: fmt.Sprintf(format, arguments...)})
}

func (f *findings) addFinding(next finding) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if next.time < f.startTime {
		return
	}
	f.counts[next.promise]++
	f.latestTime = max(f.latestTime, next.time)
	kept := f.earliest[next.promise]
	index, _ := slices.BinarySearchFunc(kept, next, compareFindings)
	kept = slices.Insert(kept, index, next)
	f.earliest[next.promise] = kept[:min(len(kept), maxViolationsPerPromise)]
}

func compareFindings(a, b finding) int {
	if a.isCrossCheck != b.isCrossCheck {
		if a.isCrossCheck {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.promise, b.promise), cmp.Compare(a.message, b.message))
}

func (f *findings) addInconclusive(format string, arguments ...any) {
	reason := fmt.Sprintf(format, arguments...)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.inconclusive) < maxInconclusiveReasons && !slices.Contains(f.inconclusive, reason) {
		f.inconclusive = append(f.inconclusive, reason)
	}
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Microsecond) }
