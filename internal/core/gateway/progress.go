package gateway

import (
	"maps"
	"slices"
)

// A watch without events gets progress notifications, which keep its cursor within the retained history. The buckets
// of the open reads are a timer wheel, which advances by one step in each ProbePeriod.
const (
	// progressStepBytes of events also advance the wheel, so that one turn spans at most half of the 32 MiB of
	// history that the cell retains. That exceeds the steps of the clock only above 3 MB of events a second.
	progressStepBytes = (16 << 20) / bucketCount
	// recordOverheadBytes is the largest size of a stored record of events, with its key and without its events.
	recordOverheadBytes = 48
	// A notification shares the packet of a reply at most once in sharedProgressStepCount steps.
	sharedProgressStepCount = bucketCount * 3 / 5
	// maxSharedProgressCount limits that to the clients whose notifications fit one packet.
	maxSharedProgressCount = 32
)

type progressWheel struct{ progressStepCount, stepEventBytes int }

func (g *Gateway) getCurrentBucketIndex() uint8 { return uint8(g.progressStepCount % bucketCount) }

func (g *Gateway) advanceProgressWheel() {
	for ; g.stepEventBytes >= progressStepBytes; g.stepEventBytes -= progressStepBytes {
		g.progressStepCount++
		for _, open := range g.buckets[g.getCurrentBucketIndex()] {
			g.requestProgress(open)
		}
	}
}

// maybeShareProgress follows a request of c. It sends the notifications early, and restarts their timers.
func (g *Gateway) maybeShareProgress(c *Client) {
	if g.progressStepCount-c.sharedProgressStep < sharedProgressStepCount || len(c.openReads) > maxSharedProgressCount {
		return
	}
	if len(c.openReads) == 0 { // The watches of a client that has just moved here follow its first requests.
		return
	}
	c.sharedProgressStep = g.progressStepCount
	for _, tag := range slices.Sorted(maps.Keys(c.openReads)) {
		// A mirror answers each notification with a read, so it gets none early.
		if w, isWatch := c.openReads[tag].(*watchCall); isWatch && !w.mirror.isEnabled {
			g.removeFromBucket(&w.openState)
			g.addToBucket(w, g.getCurrentBucketIndex())
			g.requestProgress(w)
		}
	}
}

func (g *Gateway) requestProgress(open openRead) {
	if w, isWatch := open.(*watchCall); isWatch && w.hasSentCursor {
		w.isProgressDue = true
		g.schedule(w)
	}
}

func (g *Gateway) addToBucket(open openRead, bucketIndex uint8) {
	s, bucket := open.getState(), &g.buckets[bucketIndex]
	s.bucketIndex, s.indexInBucket, *bucket = bucketIndex, len(*bucket), append(*bucket, open)
}

func (g *Gateway) removeFromBucket(s *openState) {
	swapRemove(&g.buckets[s.bucketIndex], s.indexInBucket).getState().indexInBucket = s.indexInBucket
}
