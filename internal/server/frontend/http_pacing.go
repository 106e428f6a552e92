package frontend

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/network/transport"
)

const (
	maxRunnablePerCore = 64
	// Reads pass in batches. A batch waits for at most maxBatchDelay, so other load cannot starve HTTP.
	batchReadsPerCore = 4
	maxBatchDelay     = 4 * time.Millisecond
)

// readPacer delays the input of HTTP connections, in order of arrival, while the CPU is saturated. net/http
// starts goroutines for a request before any admission, and consensus waits in the same run queues.
type readPacer struct {
	countRunnable func() int
	coreCount     int

	// mutex also guards the calls of countRunnable.
	mutex     sync.Mutex
	readCount int
	// Closing a channel admits its reads. admitBatches runs while there is one.
	batches []chan struct{}
}

func newReadPacer() *readPacer {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	return &readPacer{coreCount: runtime.GOMAXPROCS(0), countRunnable: func() int {
		metrics.Read(samples)
		return int(samples[0].Value.Uint64())
	}}
}

func (p *readPacer) isSaturated() bool { return p.countRunnable() > p.coreCount*maxRunnablePerCore }

func (p *readPacer) waitForAdmission() {
	if admitted := p.joinBatch(); admitted != nil {
		<-admitted
	}
}

// joinBatch returns nil if the read need not wait.
func (p *readPacer) joinBatch() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readCount = (p.readCount + 1) % (p.coreCount * batchReadsPerCore)
	if p.readCount == 0 && (len(p.batches) > 0 || p.isSaturated()) {
		if p.batches = append(p.batches, make(chan struct{})); len(p.batches) == 1 {
			go p.admitBatches()
		}
	}
	if len(p.batches) == 0 {
		return nil
	}
	return p.batches[len(p.batches)-1]
}

func (p *readPacer) admitBatches() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.batches) > 0 {
		for start := time.Now(); p.isSaturated() && time.Since(start) < maxBatchDelay; {
			p.mutex.Unlock()
			time.Sleep(pollInterval)
			p.mutex.Lock()
		}
		close(p.batches[0])
		p.batches = p.batches[1:]
	}
}

// httpSocket is an HTTP connection within MaxConnections, below TLS.
type httpSocket struct {
	transport.CoalescingSocket
	pacer *readPacer
}

func (s *httpSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if byteCount > 0 {
		s.pacer.waitForAdmission()
	}
	return byteCount, err
}

// CloseWrite is used only by HTTP/1, which defers no write.
func (s *httpSocket) CloseWrite() error { return s.Conn.(*countedSocket).CloseWrite() }
