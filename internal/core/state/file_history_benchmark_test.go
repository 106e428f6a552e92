package state

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// BenchmarkPastRead reads files of a directory whose history has 600,000 later changes in 30 segments. A write precedes
// each read, as on a busy cell, and is not timed.
func BenchmarkPastRead(b *testing.B) {
	const fileCount, filesPerEntry, roundCount = 100_000, 100, 6
	r := openSteadyReplica(b, filepath.Join(b.TempDir(), "replica"))
	defer r.directory.Close()
	r.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1 << 50}})
	content := make([]byte, 600)
	writeFiles := func(directory string, count int, newRequest func(path string) *wire.Request) {
		for start := 0; start < count; start += filesPerEntry {
			var requests []*wire.Request
			for index := range filesPerEntry {
				requests = append(requests, newRequest(fmt.Sprintf("/data/%s/%06d", directory, start+index)))
			}
			r.requireSuccess(requests...)
			r.events = nil
		}
	}
	put := func(path string) *wire.Request { return newPutRequest(path, content) }
	for _, directory := range []string{"unchanged", "changed", "deleted", "hot"} {
		writeFiles(directory, fileCount, put)
	}
	at := wire.NewRevisionPoint(r.Position().Revision)
	for round := range roundCount - 2 {
		writeFiles("changed", fileCount, put)
		for range fileCount / filesPerEntry / 4 {
			writeFiles("hot", filesPerEntry, put)
		}
		if round == 1 {
			writeFiles("deleted", fileCount, newDeleteRequest)
		}
	}
	for _, test := range []struct {
		directory string
		fileCount int
		at        *wire.Point
	}{
		{"unchanged", fileCount, nil}, {"unchanged", fileCount, at}, {"changed", fileCount, at},
		{"hot", filesPerEntry, at}, {"deleted", fileCount, at}, {"absent", fileCount, at},
	} {
		b.Run(fmt.Sprintf("%s/past=%t", test.directory, test.at != nil), func(b *testing.B) {
			var readSeconds float64
			for b.Loop() {
				r.requireSuccess(put(fmt.Sprint("/data/other/", rand.IntN(fileCount))))
				path := fmt.Sprintf("/data/%s/%06d", test.directory, rand.IntN(test.fileCount))
				request := newRequest(&wire.GetFile{Path: path, At: test.at})
				start := time.Now()
				response := r.Read(request, nil)
				readSeconds += time.Since(start).Seconds()
				require.Equal(b, test.directory == "absent", response.Error != nil, response.Error)
			}
			b.ReportMetric(readSeconds*1e6/float64(b.N), "us/read")
		})
	}
}
