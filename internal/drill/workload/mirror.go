package workload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

// A published file starts with the number of its publication, in publicationNumberBytes.
const publicationNumberBytes = 8

// MirrorClient is implemented by the clients that support client.Mirror.
type MirrorClient interface {
	// Mirror passes the contents of each snapshot of directory to observe, until the Client ends. It returns after the first.
	Mirror(ctx context.Context, directory string, observe func(contents [][]byte)) error
}

// mirrorTask makes every worker mirror one directory. One of them publishes all its files in each transaction.
type mirrorTask struct {
	*taskRun
	// publicationMutex is held during each publication, so that they commit in the order of their numbers.
	publicationMutex sync.Mutex
	publicationCount uint64
}

func (t *mirrorTask) setUpWorker(ctx context.Context, w *worker) error {
	client, err := t.connectClient(ctx, w)
	if err != nil {
		return err
	}
	mirrorClient, isSupported := client.(MirrorClient)
	if !isSupported {
		return errors.New("task mirror needs the native client of lockcell")
	}
	return mirrorClient.Mirror(ctx, t.directory, func(contents [][]byte) { t.recordSnapshot(w, contents) })
}

// recordSnapshot records an update for each publication that the snapshot is the first to reflect.
func (t *mirrorTask) recordSnapshot(w *worker, contents [][]byte) {
	record := history.Record{Kind: history.KindMirrorUpdate, Worker: w.id, Path: t.directory, Completed: clock.Now()}
	previous, number := w.mirroredNumber.Load(), uint64(0)
	if len(contents) > 0 {
		number = parsePublicationNumber(contents[0])
	}
	isMixed := slices.ContainsFunc(contents, func(content []byte) bool { return parsePublicationNumber(content) != number })
	if isMixed || number < previous || len(contents) > 0 && len(contents) != t.Task.KeyCount {
		record.Outcome = history.OutcomeFailed
		t.host.history.Write(&record)
		return
	}
	for record.Value = previous + 1; record.Value <= number; record.Value++ {
		t.host.history.Write(&record)
	}
	w.mirroredNumber.Store(number)
}

func parsePublicationNumber(content []byte) uint64 {
	var encoded [publicationNumberBytes]byte
	copy(encoded[:], content)
	return binary.BigEndian.Uint64(encoded[:])
}

func (t *mirrorTask) formatPath(key int) string { return t.directory + "/" + strconv.Itoa(key) }

func (*mirrorTask) finishSetup(context.Context) error { return nil }

func (t *mirrorTask) scheduleLoad(start time.Duration) {
	if t.Slice.Index != 0 {
		return
	}
	t.scheduler.addPoissonArrivals(start, t.Task.Rate, newRandom(t.random.Uint64(), 0), func(intended time.Duration) {
		if w := t.drawWorker(nil); w != nil {
			t.submitOperation(w, history.ClassWrite, intended, func(ctx context.Context) error { return t.publishFiles(ctx, w, intended) })
		}
	})
}

func (t *mirrorTask) publishFiles(ctx context.Context, w *worker, intended time.Duration) error {
	t.publicationMutex.Lock()
	defer t.publicationMutex.Unlock()
	t.publicationCount++
	files := make([]File, t.Task.KeyCount)
	for key := range files {
		number := binary.BigEndian.AppendUint64(nil, t.publicationCount)
		files[key] = File{t.formatPath(key), slices.Concat(number, t.contents.generateContent(max(t.Task.FileBytes-len(number), minFileBytes)))}
	}
	t.host.history.Write(&history.Record{Kind: history.KindPublication, Worker: w.id, Path: t.directory, Value: t.publicationCount, Completed: intended})
	return w.clients[0].CreateFiles(ctx, files)
}

// verifyState waits until every live mirror has the last publication, so that the figures lack no slow update.
func (t *mirrorTask) verifyState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	workers := t.listLiveWorkers()
	if len(workers) == 0 {
		return nil
	}
	content, err := workers[0].clients[0].Get(ctx, t.formatPath(0))
	if err != nil {
		return ignoreError(err, ErrNotFound)
	}
	for _, w := range workers {
		for expected := parsePublicationNumber(content); w.mirroredNumber.Load() < expected && !w.hasEnded.Load(); {
			if clock.Sleep(ctx, convergencePollInterval) != nil {
				return fmt.Errorf("the mirror of worker %d has publication %d, expected %d", w.id, w.mirroredNumber.Load(), expected)
			}
		}
	}
	return nil
}
