package historyclient

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxBatchBytes limits each transaction of a revert that needs several, so that it delays other writes little.
	maxBatchBytes = wire.MaxFileSizeBytes
	// maxGuardAttempts bounds the commits of one transaction while irrelevant changes fail its guard.
	maxGuardAttempts = 50
)

// RevertOptions describes a revert.
type RevertOptions struct {
	Selection
	To *wire.Point
	// IfUnchangedAfter is the revision whose files are reverted, or 0 for the current one. Each later change is a
	// conflict, unless the revert would make it too. With this field and a revision in To, a revert is idempotent.
	IfUnchangedAfter uint64
	// Conditions, which are of kind SEQUENCER, are added to every transaction.
	Conditions []*wire.Condition
	// RequiresAtomicity refuses a revert that needs several transactions.
	RequiresAtomicity bool
	IsDryRun          bool
	// ReportProgress is called after each transaction. It may be nil.
	ReportProgress func(revertedCount, totalCount int)
}

// Reversion is the result of a revert.
type Reversion struct {
	// Revision is one at which the files had their old contents again. In a dry run, it is the current revision.
	Revision   uint64
	ToRevision uint64
	// IsAtomic says that the changes fit in one transaction.
	IsAtomic bool
	// Changes are in order of path. From is the replaced version, and To the restored one.
	Changes []*wire.FileChange
	// EphemeralCount is the number of files that are not restored because an ephemeral file has their path.
	EphemeralCount int
}

// reverter is one revert in progress. Up to Reversion.Revision, no change conflicts with it.
type reverter struct {
	Cell
	RevertOptions
	Reversion
	changeByPath map[string]*wire.FileChange
	// pending has the changes that are yet to be made, in the order of their commits.
	pending      []*wire.FileChange
	hasCommitted bool
}

// Revert writes the contents at options.To as new versions, and deletes the permanent files that were absent then. It
// uses one transaction if the changes fit. A concurrent change fails it with REVISION_MISMATCH. After the first of
// several transactions every failure is OUTCOME_UNKNOWN, because the other codes say that nothing has changed.
func (c Cell) Revert(options RevertOptions) (Reversion, error) {
	r := &reverter{Cell: c, RevertOptions: options, changeByPath: make(map[string]*wire.FileChange)}
	if err := r.planChanges(); err != nil {
		return Reversion{}, err
	}
	err := r.commitChanges()
	if err == nil && !r.hasCommitted {
		err = r.checkSequencers()
	}
	if err != nil && r.hasCommitted {
		err = &Error{Cause: err, Failure: wire.NewError(wire.Code_OUTCOME_UNKNOWN,
			"the revert to revision %d stopped after %d of %d files: %v",
			r.ToRevision, len(r.Changes)-len(r.pending), len(r.Changes), err)}
	}
	return r.Reversion, err
}

func (r *reverter) planChanges() error {
	var base *wire.Point
	if r.IfUnchangedAfter != 0 {
		base = wire.NewRevisionPoint(r.IfUnchangedAfter)
	}
	for page, err := range r.ReadChangePages(r.Selection, r.To, base) {
		if err != nil {
			return err
		}
		r.ToRevision, r.Revision = page.GetFromRevision(), page.GetToRevision()
		for changes := range slices.Chunk(page.GetChanges(), wire.MaxGetFilesPaths) {
			if err := r.addInverseChanges(changes); err != nil {
				return err
			}
		}
	}
	// Deletions come last, so that a renamed file is never absent between two transactions.
	isDeletion := func(change *wire.FileChange) bool { return change.GetTo() == nil }
	r.pending = slices.DeleteFunc(slices.Clone(r.Changes), isDeletion)
	for _, change := range r.Changes {
		if isDeletion(change) {
			r.pending = append(r.pending, change)
		}
	}
	r.IsAtomic = len(r.selectBatch(wire.MaxTransactionBytes)) == len(r.pending)
	if r.RequiresAtomicity && !r.IsAtomic {
		return newError(wire.Code_TOO_LARGE,
			"the revert changes %d files, and one transaction has at most %d files and %d bytes",
			len(r.pending), wire.MaxTransactionConditions-len(r.Conditions), wire.MaxTransactionBytes)
	}
	return nil
}

// addInverseChanges plans the undoing of changes, except where an ephemeral file has replaced the old one.
func (r *reverter) addInverseChanges(changes []*wire.FileChange) error {
	var absentPaths []string
	for _, change := range changes {
		if change.GetTo() == nil {
			absentPaths = append(absentPaths, change.GetPath())
		}
	}
	files, err := r.ReadFiles(absentPaths, 0)
	if err != nil {
		return err
	}
	isEphemeral := make(map[string]bool)
	for _, file := range files {
		isEphemeral[file.GetPath()] = file.GetInfo().GetEphemeralSessionId() != 0
	}
	for _, change := range changes {
		switch {
		case isEphemeral[change.GetPath()]:
			r.EphemeralCount++
		case change.ChangesContent():
			inverse := &wire.FileChange{Path: change.GetPath(), From: change.GetTo(), To: change.GetFrom()}
			r.Changes, r.changeByPath[inverse.Path] = append(r.Changes, inverse), inverse
		}
	}
	return nil
}

// selectBatch returns the first pending changes that fit in one transaction with maxBytes of content.
func (r *reverter) selectBatch(maxBytes uint64) []*wire.FileChange {
	batch := r.pending[:min(len(r.pending), wire.MaxTransactionConditions-len(r.Conditions))]
	var totalBytes uint64
	for index, change := range batch {
		totalBytes += change.GetTo().GetSize()
		if totalBytes > maxBytes {
			return batch[:index]
		}
	}
	return batch
}

func (r *reverter) commitChanges() error {
	if _, err := r.checkLaterVersions(); err != nil || r.IsDryRun {
		return err
	}
	maxBytes := uint64(maxBatchBytes)
	if r.IsAtomic {
		maxBytes = wire.MaxTransactionBytes
	}
	for len(r.pending) > 0 {
		if err := r.commitBatch(r.selectBatch(maxBytes)); err != nil {
			return err
		}
		if r.ReportProgress != nil {
			r.ReportProgress(len(r.Changes)-len(r.pending), len(r.Changes))
		}
	}
	return nil
}

// commitBatch succeeds once r.pending has shrunk, which another copy of the revert can also cause.
func (r *reverter) commitBatch(batch []*wire.FileChange) error {
	transaction, err := r.buildTransaction(batch)
	if err != nil {
		return err
	}
	for range maxGuardAttempts {
		request := &wire.Request{Operation: &wire.Request_Transaction{Transaction: proto.CloneOf(transaction)}}
		if r.IsRecursive {
			request.FileGuard = &wire.FileGuard{
				Path: r.Path, UnchangedAfterRevision: r.Revision, CoversPermanentFiles: true, CoversDeletions: true,
			}
		}
		response, err := r.Execute(request)
		if err == nil {
			r.Revision, r.pending, r.hasCommitted = response.GetRevision(), r.pending[len(batch):], true
			return nil
		}
		code := r.GetCode(err)
		if code != wire.Code_FAILED_PRECONDITION && code != wire.Code_REVISION_MISMATCH {
			return err
		}
		if hasProgressed, conflict := r.checkLaterVersions(); conflict != nil || hasProgressed {
			return conflict
		}
		if code == wire.Code_REVISION_MISMATCH { // An ephemeral file has taken a path.
			return err
		}
	}
	return newError(wire.Code_REVISION_MISMATCH, "other writes preceded each of %d attempts", maxGuardAttempts)
}

func (r *reverter) buildTransaction(batch []*wire.FileChange) (*wire.Transaction, error) {
	transaction := &wire.Transaction{Conditions: slices.Clone(r.Conditions)}
	var writtenPaths []string
	for _, change := range batch {
		condition := wire.NewUnchangedCondition(change.GetPath(), change.GetFrom().GetModifyRevision())
		transaction.Conditions = append(transaction.Conditions, condition)
		if change.GetTo() != nil {
			writtenPaths = append(writtenPaths, change.GetPath())
		} else {
			deletion := &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: change.GetPath()}
			transaction.Operations = append(transaction.Operations, deletion)
		}
	}
	files, err := r.ReadFiles(writtenPaths, r.ToRevision)
	for _, file := range files {
		write := &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: file.GetPath(), Content: file.GetContent()}
		transaction.Operations = append(transaction.Operations, write)
	}
	return transaction, err
}

// checkLaterVersions advances r.Revision to the current one, unless a version after it is a conflict. A version that
// makes a planned change is none, and leaves r.pending.
func (r *reverter) checkLaterVersions() (hasProgressed bool, err error) {
	isReverted := make(map[string]bool)
	var currentRevision uint64
	// The first page is small, because a long request would let the guard's revision become too old.
	for request := r.NewVersionsRequest("", 1); request != nil; {
		response, err := r.Execute(request)
		if err != nil {
			return false, err
		}
		page := response.GetVersions()
		if page.GetOldestRevision() > r.Revision {
			return false, newError(wire.Code_HISTORY_COMPACTED,
				"the changes of %q after revision %d are no longer retained", r.Path, r.Revision)
		}
		currentRevision, request = cmp.Or(currentRevision, response.GetRevision()), nil
		if page.GetNextPageToken() != "" {
			request = r.NewVersionsRequest(page.GetNextPageToken(), 0)
		}
		for _, version := range page.GetVersions() {
			if version.GetRevision() <= r.Revision {
				request = nil
				break
			}
			if !r.isPlanned(version) {
				return false, newError(wire.Code_REVISION_MISMATCH, "file %q was changed at revision %d, after %d",
					version.GetPath(), version.GetRevision(), cmp.Or(r.IfUnchangedAfter, r.Revision))
			}
			isReverted[version.GetPath()] = true
		}
	}
	pendingCount := len(r.pending)
	r.pending = slices.DeleteFunc(r.pending, func(change *wire.FileChange) bool { return isReverted[change.GetPath()] })
	r.Revision = currentRevision
	return len(r.pending) < pendingCount, nil
}

func (r *reverter) isPlanned(version *wire.FileVersion) bool {
	change, exists := r.changeByPath[version.GetPath()]
	remainder := &wire.FileChange{To: change.GetTo()}
	if version.GetType() != wire.Event_FILE_DELETED {
		remainder.From = &wire.FileInfo{Size: version.GetSize(), Checksum: version.GetChecksum()}
	}
	return exists && !remainder.ChangesContent()
}

func (r *reverter) checkSequencers() error {
	for _, condition := range r.Conditions {
		check := &wire.CheckSequencer{Path: condition.GetPath(), Sequencer: condition.GetValue()}
		request := &wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: check}}
		if _, err := r.Execute(request); err != nil {
			return err
		}
	}
	return nil
}
