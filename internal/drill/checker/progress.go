package checker

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	progressInterval = 2 * time.Second
	// progressStep is how many items a goroutine processes between updates of the shared count.
	progressStep = 1024
)

// progress prints the current stage of a check periodically.
type progress struct {
	mutex                 sync.Mutex
	stage                 string
	doneCount, totalCount int64
	stopped               chan struct{}
	printer               sync.WaitGroup
}

// startProgress prints to output, unless it is nil, until stop is called.
func startProgress(output io.Writer) *progress {
	p := &progress{stopped: make(chan struct{})}
	if output == nil {
		return p
	}
	p.printer.Go(func() {
		for {
			select {
			case <-p.stopped:
				return
			case <-time.After(progressInterval):
				fmt.Fprintln(output, p.formatDescription())
			}
		}
	})
	return p
}

func (p *progress) formatDescription() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.totalCount == 0 {
		return fmt.Sprintf("check: %s: %d records", p.stage, p.doneCount)
	}
	return fmt.Sprintf("check: %s: %d%%", p.stage, 100*p.doneCount/p.totalCount)
}

// startStage begins a stage of totalCount items; 0 means that the number is unknown.
func (p *progress) startStage(stage string, totalCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stage, p.doneCount, p.totalCount = stage, 0, totalCount
}

// countItem counts one item in localCount, which the calling goroutine owns.
func (p *progress) countItem(localCount *int64) {
	*localCount++
	if *localCount%progressStep == 0 {
		p.mutex.Lock()
		p.doneCount += progressStep
		p.mutex.Unlock()
	}
}

func (p *progress) stop() {
	close(p.stopped)
	p.printer.Wait()
}
