package state

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The count of a new quota is interleaved with writes, expirations and restarts, and must end at the sum of a listing.
func TestPathQuotaEqualsTheSumOfItsFiles(t *testing.T) {
	quotaPaths := rapid.SampledFrom([]string{"/a", "/a/b", "/ab"})
	filePaths := rapid.StringMatching(`/(a|a-|ab|a/b)(/[a-f])?`)
	rapid.Check(t, func(t *rapid.T) {
		running, reopened := newHarness(t, 0), newHarness(t, 0)
		running.tx.Bounds.MaxWorkPerStep, reopened.tx.Bounds.MaxWorkPerStep = 1, 1
		var sessionID uint64
		for range rapid.IntRange(20, 60).Draw(t, "entry count") {
			var request *wire.Request
			switch kind := rapid.IntRange(0, 9).Draw(t, "kind"); kind {
			case 9, 8:
				limit := rapid.SampledFrom([]uint64{1 << 20, 0, 500}).Draw(t, "limit")
				request = newRequest(&wire.SetQuota{Path: quotaPaths.Draw(t, "path"), MaxStoredBytes: &limit})
			case 7:
				request = newRequest(new(wire.CreateSession))
				sessionID++
			case 6:
				request = newDeleteRequest(filePaths.Draw(t, "path"))
			default:
				request = newPutRequest(filePaths.Draw(t, "path"), make([]byte, rapid.IntRange(0, 99).Draw(t, "size")))
				if kind == 5 {
					request.GetTransaction().Operations[0].EphemeralSessionId = sessionID
				}
			}
			entry := newLogEntry(nil, request)
			entry.ClockAdvanceNs, entry.DefersDueWork = int64(time.Second), rapid.Bool().Draw(t, "defers")
			reopened.reopen()
			require.Equal(t, formatMessages(running.applyLogEntry(entry)),
				formatMessages(reopened.applyLogEntry(entry)))
			require.Equal(t, running.getDigest(), reopened.getDigest())
		}
		running.completeDueWork()
		entries := running.Read(newRequest(&wire.ListDirectory{Path: "/", Recursive: true}),
			nil).GetDirectory().GetEntries()
		for _, q := range running.DescribeQuotas() {
			var expectedBytes uint64
			for _, file := range entries {
				if path := "/" + file.Name; strings.HasPrefix(path+"/", q.Path+"/") {
					expectedBytes += files.GetChargedBytes(path, file.Info.Size)
				}
			}
			require.False(t, q.Counting)
			require.Equal(t, expectedBytes, q.StoredBytes, q.Path)
		}
	})
}
