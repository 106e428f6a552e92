// Package traffic finds the busiest clients and paths of a replica. It counts only while somebody waits for the result,
// and in bounded memory. It touches only its own counters. See journal/decisions/traffic-sampling.md.
package traffic

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const maxConcurrentSamples = 8

// Client identifies the sender of a request.
type Client struct{ Principal, Host string }

// Recorder passes requests and responses to the running samples. The zero Recorder is ready for concurrent use.
type Recorder struct {
	isActive atomic.Bool
	mutex    sync.RWMutex
	samples  []*Sample
}

// IsActive reports whether a sample is running. Otherwise the caller can skip RecordRequest and RecordResponse.
func (r *Recorder) IsActive() bool { return r.isActive.Load() }

// TakeSample returns the traffic during the call of wait.
func (r *Recorder) TakeSample(wait func()) (*Sample, *wire.Error) {
	sample := NewSample()
	if !r.startSample(sample) {
		return nil, wire.NewError(wire.Code_OVERLOADED, "this replica is already taking %d samples of its traffic",
			maxConcurrentSamples)
	}
	defer r.stopSample(sample)
	wait()
	return sample, nil
}

func (r *Recorder) startSample(sample *Sample) (isStarted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.samples) == maxConcurrentSamples {
		return false
	}
	r.samples = append(r.samples, sample)
	r.isActive.Store(true)
	return true
}

func (r *Recorder) stopSample(sample *Sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = slices.DeleteFunc(r.samples, func(other *Sample) bool { return other == sample })
	r.isActive.Store(len(r.samples) > 0)
}

// RecordRequest counts a valid request, unless it only controls the connection. It returns the argument for
// RecordResponse, which may be nil.
func (r *Recorder) RecordRequest(client Client, request *wire.Request) *Target {
	operation := request.Describe()
	if operation.Class == wire.ClassLocal && operation.Lane == wire.LaneNone {
		return nil
	}
	target := findTarget(request)
	r.record(client, target, counters{requestCount: 1, requestBytes: uint64(request.SizeVT())})
	return target
}

// RecordResponse counts the bytes of response.
func (r *Recorder) RecordResponse(client Client, target *Target, response *wire.Response) {
	r.record(client, target, counters{responseBytes: uint64(response.SizeVT())})
}

func (r *Recorder) record(client Client, target *Target, increment counters) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, sample := range r.samples {
		sample.record(client, target, increment)
	}
}
