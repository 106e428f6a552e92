package state

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// BenchmarkLockHistory applies entries of 50 acquires and their releases, and then reads histories. With
// -benchtime 100000x it has 10 million events, which fill a generation if few locks repeat.
func BenchmarkLockHistory(b *testing.B) {
	for _, lockCount := range []int{1, 10_000, 100_000_000} {
		b.Run(fmt.Sprint(lockCount, " locks"), func(b *testing.B) { runLockCycles(b, lockCount) })
	}
}

func runLockCycles(b *testing.B, lockCount int) {
	b.Helper()
	const sessionCount, cyclesPerEntry, readCount = 10_000, 50, 200
	r := openSteadyReplica(b, filepath.Join(b.TempDir(), "replica"))
	defer r.directory.Close()
	r.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1 << 50}})
	firstSessionID := populateFleetAs(r.harness, sessionCount, nil, nil)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var applyTime, maxApplyTime time.Duration
	for b.Loop() {
		var requests []*wire.Request
		for index := range uint64(cyclesPerEntry) {
			path, id := formatTaskPath("jobs", rand.IntN(lockCount)), firstSessionID+rand.Uint64N(sessionCount)
			acquire := &wire.Acquire{Path: path, SessionId: id}
			release := &wire.Release{Path: path, SessionId: id, Sequencer: r.tx.Header.Sequencer + index + 1}
			requests = append(requests, &wire.Request{Operation: &wire.Request_Acquire{Acquire: acquire}},
				&wire.Request{Operation: &wire.Request_Release{Release: release}})
		}
		entry := Entry{Index: r.Position().Index + 1, Term: 1, Body: newLogEntry(nil, requests...)}
		entry.Body.TimeUnixUs = time.Now().UnixMicro()
		cpuTimeBefore := readThreadTime()
		_, err := r.Apply([]Entry{entry}, 0)
		elapsed := readThreadTime() - cpuTimeBefore
		applyTime, maxApplyTime = applyTime+elapsed, max(maxApplyTime, elapsed)
		require.NoError(b, err)
	}
	startedAt := time.Now()
	for range readCount {
		request := newRequest(&wire.GetLockHistory{Path: formatTaskPath("jobs", rand.IntN(lockCount))})
		require.Nil(b, r.Read(request, nil).Error)
	}
	b.ReportMetric(time.Since(startedAt).Seconds()*1e6/readCount, "us/read")
	b.ReportMetric(applyTime.Seconds()*1e6/float64(2*cyclesPerEntry*b.N), "us/command")
	b.ReportMetric(maxApplyTime.Seconds()*1e3, "max-apply-ms")
	history := r.tx.Header.LockHistory
	b.ReportMetric(float64(history.Generation*r.tx.Bounds.LockHistoryGenerationBytes+history.GenerationBytes)/1e6, "MB")
}
