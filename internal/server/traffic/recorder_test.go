package traffic

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newRead(path string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: path}}}
}

func TestBusiestPathsAreFoundInBoundedMemory(t *testing.T) {
	const pathCount = 50_000
	var recorder Recorder
	sample, failure := recorder.TakeSample(func() {
		for index := range pathCount {
			recorder.RecordRequest(Client{"fleet", fmt.Sprint(index)}, newRead(fmt.Sprint("/files/", index)))
			if index >= pathCount/2 && index%100 == 0 {
				recorder.RecordRequest(Client{"billing", "a"}, newRead("/frequent"))
			}
			if index == pathCount/2 {
				target := recorder.RecordRequest(Client{"export", "b"}, newRead("/large"))
				file := &wire.File{Content: make([]byte, wire.MaxFileSizeBytes)}
				recorder.RecordResponse(Client{"export", "b"}, target,
					&wire.Response{Result: &wire.Response_File{File: file}})
			}
		}
	})
	require.Nil(t, failure)
	require.False(t, recorder.IsActive())
	for _, rows := range sample.tables {
		require.LessOrEqual(t, len(rows), maxTableRows)
	}
	report := sample.BuildReport(1, false)
	require.EqualValues(t, pathCount+251, report.Total.RequestCount)
	require.Equal(t, "/frequent", report.Paths[0].Path)
	require.EqualValues(t, 250, report.Paths[0].RequestCount)
	require.Equal(t, "billing", report.Clients[0].Principal)
	require.EqualValues(t, pathCount, report.Principals[0].RequestCount)
	require.Equal(t, "/large", sample.BuildReport(1, true).Paths[0].Path)
}

func TestConcurrentSamplesAreLimited(t *testing.T) {
	var recorder Recorder
	for range maxConcurrentSamples {
		require.True(t, recorder.startSample(NewSample()))
	}
	_, failure := recorder.TakeSample(func() {})
	require.Equal(t, wire.Code_OVERLOADED, failure.GetCode())
}

func BenchmarkRecordRead(b *testing.B) {
	var requests []*wire.Request
	for index := range 100_000 {
		requests = append(requests, newRead(fmt.Sprint("/files/", index)))
	}
	for _, sampleCount := range []int{0, 1} {
		b.Run(fmt.Sprint("samples=", sampleCount), func(b *testing.B) {
			var recorder Recorder
			for range sampleCount {
				recorder.startSample(NewSample())
			}
			client, response := Client{"worker", "192.0.2.7"}, new(wire.Response)
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if recorder.IsActive() {
					recorder.RecordResponse(client, recorder.RecordRequest(client, requests[index%len(requests)]),
						response)
				}
			}
		})
	}
}
