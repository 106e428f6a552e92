// Package filetree imports, exports and deletes all files below one path of a cell. Only an import can be
// atomic, and each job can be run again after an interruption.
package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxReportedFailures bounds the length of an error about many files.
const maxReportedFailures = 10

// ErrNoFiles says that there is no file at or below Tree.Path.
var ErrNoFiles = errors.New("no file")

// Tree is a directory of a cell. It runs one job.
type Tree struct {
	Path string
	// Conditions, which are of kind SEQUENCER, are added to every transaction.
	Conditions []*wire.Condition
	// At is the point that Export reads, or nil for the current files.
	At *wire.Point
	// Execute sends a request with retries. It must be safe for concurrent use.
	Execute func(*wire.Request) (*wire.Response, error)

	hasCommitted, hasUnknownOutcome atomic.Bool
	// firstListedRevision is the revision of the first page that listFiles has read.
	firstListedRevision uint64

	mutex        sync.Mutex
	progress     Progress
	failures     []error
	failureCount int
}

// Progress counts the files of a job.
type Progress struct {
	FoundFiles     int    `json:"found_files"`
	ChangedFiles   int    `json:"changed_files"`
	ChangedBytes   uint64 `json:"changed_bytes"`
	UnchangedFiles int    `json:"unchanged_files"`
	// EphemeralFiles counts the files that were not exported or not pruned.
	EphemeralFiles int `json:"ephemeral_files"`
	// PrunedFiles counts the deletions of Import, which are not part of ChangedFiles.
	PrunedFiles int `json:"pruned_files"`
	// Revision is that of an atomic import that changed a file, or of an exported backup or point.
	Revision uint64 `json:"revision,string,omitempty"`
}

// GetProgress may be called while the job runs.
func (t *Tree) GetProgress() Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.progress
}

func (t *Tree) addProgress(increment Progress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.FoundFiles += increment.FoundFiles
	t.progress.ChangedFiles += increment.ChangedFiles
	t.progress.ChangedBytes += increment.ChangedBytes
	t.progress.UnchangedFiles += increment.UnchangedFiles
	t.progress.EphemeralFiles += increment.EphemeralFiles
	t.progress.PrunedFiles += increment.PrunedFiles
	t.progress.Revision = max(t.progress.Revision, increment.Revision)
}

// recordFailure notes a file that cannot be copied. The job continues, to report all such files.
func (t *Tree) recordFailure(name string, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.failureCount++; t.failureCount <= maxReportedFailures {
		t.failures = append(t.failures, fmt.Errorf("%q: %w", name, err))
	}
}

func (t *Tree) getFailures() error {
	if omittedCount := t.failureCount - len(t.failures); omittedCount > 0 {
		return errors.Join(append(t.failures, fmt.Errorf("and %d more files", omittedCount))...)
	}
	return errors.Join(t.failures...)
}

// listFiles passes each page of files below t.Path to visit. Their names are relative paths.
func (t *Tree) listFiles(ctx context.Context, visit func([]*wire.DirectoryEntry)) error {
	for pageToken := ""; ctx.Err() == nil; {
		list := &wire.ListDirectory{Path: t.Path, PageToken: pageToken, Recursive: true, At: t.At}
		response, err := t.Execute(&wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: list}})
		if err != nil {
			return err
		}
		t.firstListedRevision = cmp.Or(t.firstListedRevision, response.GetRevision())
		visit(response.GetDirectory().GetEntries())
		if pageToken = response.GetDirectory().GetNextPageToken(); pageToken == "" {
			return nil
		}
	}
	return context.Cause(ctx)
}

// HasFiles reports whether a file is below t.Path.
func (t *Tree) HasFiles() (bool, error) {
	for pageToken := ""; ; {
		list := &wire.ListDirectory{Path: t.Path, PageToken: pageToken, PageSize: 1, At: t.At}
		response, err := t.Execute(&wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: list}})
		page := response.GetDirectory()
		if pageToken = page.GetNextPageToken(); len(page.GetEntries()) > 0 || pageToken == "" {
			return len(page.GetEntries()) > 0, err
		}
	}
}

// findOwnFile returns the file at t.Path as an entry of its parent directory, or nil if there is none.
func (t *Tree) findOwnFile() (*wire.DirectoryEntry, error) {
	if t.Path == "/" {
		return nil, nil
	}
	read := &wire.GetFile{Path: t.Path, MetadataOnly: true, At: t.At}
	response, err := t.Execute(&wire.Request{Operation: &wire.Request_GetFile{GetFile: read}})
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	t.addProgress(Progress{FoundFiles: 1})
	return &wire.DirectoryEntry{Name: path.Base(t.Path), Info: response.GetFile().GetInfo()}, nil
}

// processFiles lists the files below t.Path and passes them to process in concurrent chunks.
func (t *Tree) processFiles(ctx context.Context, chunkSize, concurrency int, process func([]*wire.DirectoryEntry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	err := t.listFiles(ctx, func(entries []*wire.DirectoryEntry) {
		t.addProgress(Progress{FoundFiles: len(entries)})
		startChunks(ctx, group, entries, chunkSize, process)
	})
	return cmp.Or(group.Wait(), err)
}

// startChunks runs process on each chunk of items, until ctx ends.
func startChunks[Item any](ctx context.Context, group *errgroup.Group, items []Item, chunkSize int, process func([]Item) error) {
	for chunk := range slices.Chunk(items, chunkSize) {
		group.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return process(chunk)
		})
	}
}

func (t *Tree) commit(operations []*wire.FileOperation, changedBytes uint64, fileConditions ...*wire.Condition) error {
	transaction := &wire.Transaction{Conditions: slices.Concat(t.Conditions, fileConditions), Operations: operations}
	if _, err := t.executeTransaction(transaction); err != nil {
		return err
	}
	t.addProgress(Progress{ChangedFiles: len(operations), ChangedBytes: changedBytes})
	return nil
}

func (t *Tree) executeTransaction(transaction *wire.Transaction) (*wire.Response, error) {
	return t.executeMutation(newTransactionRequest(transaction))
}

func (t *Tree) executeMutation(request *wire.Request) (*wire.Response, error) {
	response, err := t.Execute(request)
	if err == nil {
		t.hasCommitted.Store(true)
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		t.hasUnknownOutcome.Store(true)
	}
	return response, err
}

// MayHaveChangedCell reports whether a transaction of the job was committed or has an unknown outcome.
func (t *Tree) MayHaveChangedCell() bool { return t.hasCommitted.Load() || t.hasUnknownOutcome.Load() }

// MaybeCheckSequencers checks t.Conditions, unless a transaction of the job has done so.
func (t *Tree) MaybeCheckSequencers() error {
	if t.hasCommitted.Load() {
		return nil
	}
	for _, condition := range t.Conditions {
		check := &wire.CheckSequencer{Path: condition.GetPath(), Sequencer: condition.GetValue()}
		if _, err := t.Execute(&wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: check}}); err != nil {
			return err
		}
	}
	return nil
}

func newTransactionRequest(transaction *wire.Transaction) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}}
}

// getRelativePath requires that filePath is below t.Path.
func (t *Tree) getRelativePath(filePath string) string {
	return strings.TrimPrefix(filePath[len(t.Path):], "/")
}
