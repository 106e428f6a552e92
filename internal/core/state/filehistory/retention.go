package filehistory

import (
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ExecuteMutation performs a request for which IsHistoryChange is true. If it returns an error, it has changed nothing.
func (t *Table) ExecuteMutation(request *wire.Request) *wire.Error {
	if t.root == nil {
		return wire.NewStateFormatError(wire.Code_FAILED_PRECONDITION, wire.StateFormat6)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nextEvictionAt = 0
	if purge := request.GetPurgeHistory(); purge != nil {
		return t.purgeChanges(purge)
	}
	return t.setRetention(request.GetSetHistoryRetention())
}

// openAccount returns the account of path, which it may have to create.
func (t *Table) openAccount(path string) (*account, *wire.Error) {
	a := t.accountByPath[path]
	if a == nil {
		const limitName = "the limit of paths with a retention or a recent purge"
		if err := txn.CheckQuota(limitName, uint64(len(t.accounts))+1, maxAccountCount); err != nil {
			return nil, err
		}
		if err := t.tx.CheckSettingGrowth(1); err != nil {
			return nil, err
		}
		t.tx.RecordSettingGrowth(1)
		a = t.addAccount(path)
	}
	t.markChanged(a)
	return a, nil
}

func (t *Table) setRetention(request *wire.SetHistoryRetention) *wire.Error {
	if request.Remove && t.accountByPath[request.Path] == nil {
		return nil
	}
	a, err := t.openAccount(request.Path)
	if err != nil {
		return err
	}
	next := t.getRetention(a)
	if request.DurationSeconds != nil {
		next.duration = time.Duration(*request.DurationSeconds) * time.Second
	}
	if request.MaxBytes != nil {
		next.maxBytes = *request.MaxBytes
	}
	if request.Remove {
		next = defaultRetention
	}
	sizeBytes := a.sizeBytes
	t.setAccountSize(a, 0)
	a.retention, a.hasRetention = next, !request.Remove && a != t.root
	t.setAccountSize(a, sizeBytes)
	if a.hasRetention && !a.isActive {
		a.isActive, a.activeSince = true, t.getCurrentMoment()
	} else if request.Remove && strings.Contains(a.path[1:], "/") {
		a.isActive = false
	}
	return nil
}

// purgeChanges does not reduce the sizes of the segments that it keeps, because it reads no record.
func (t *Table) purgeChanges(request *wire.PurgeHistory) *wire.Error {
	purged, err := t.openAccount(request.Path)
	if err != nil {
		return err
	}
	now := t.dateRevision()
	selected := selection{path: request.Path, hasFile: true, hasChildren: request.Recursive}
	purged.changedAt, purged.purgedFile = t.header.Clock, now
	if request.Recursive {
		for _, a := range append([]*account{purged}, t.listAccountsWithPrefix(selected.getChildPrefix())...) {
			t.dropSegments(a, len(a.segments))
			t.raiseOldestPoint(a, now)
			a.changedAt = t.header.Clock
		}
	}
	for _, a := range t.appendCoveringAccounts(nil, request.Path) {
		for _, s := range a.segments {
			for _, keys := range selected.listKeyRanges(s.id) {
				t.tx.Writes.DeleteRangeWithoutDigest(keys.lower, keys.upper)
			}
			s.isPurged = true
			t.markSegmentChanged(s)
		}
	}
	return nil
}

// ListRetentions returns the default, and the retentions of the paths that caller may read. It is empty before state
// format 6.
func (t *Table) ListRetentions(rules *access.Rules, caller *logwire.Caller) (retentions []*wire.HistoryRetention) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, a := range t.listAccountsWithPrefix(rootPath) {
		sizeBytes := a.sizeBytes
		if a == t.root {
			sizeBytes = t.sharedBytes
		} else if !a.hasRetention || !rules.IsPermitted(caller, a.path, wire.PermissionReadHistory) {
			continue
		}
		retentions = append(retentions, &wire.HistoryRetention{
			Path: a.path, DurationSeconds: uint64(a.retention.duration / time.Second), MaxBytes: a.retention.maxBytes,
			StoredBytes: sizeBytes,
		})
	}
	return retentions
}

// Usage describes the history of all files.
type Usage struct {
	SizeBytes, ChangeCount uint64
	// OldestTimeUnixUs is the oldest time at which all files can be read, or 0 before state format 6.
	OldestTimeUnixUs int64
}

// GetSizeBytes returns Usage.SizeBytes in constant time.
func (t *Table) GetSizeBytes() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.totalBytes
}

// GetUsage returns the current Usage.
func (t *Table) GetUsage() Usage {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	usage := Usage{SizeBytes: t.totalBytes}
	for _, a := range t.listAccountsWithPrefix(rootPath) {
		usage.OldestTimeUnixUs = max(usage.OldestTimeUnixUs, a.dropped.timeUnixUs, a.purgedFile.timeUnixUs)
		for _, s := range a.segments {
			usage.ChangeCount += s.changeCount
		}
	}
	return usage
}
