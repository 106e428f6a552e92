package locks

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sort"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	// MaxLockPageBytes ends a page of locks early. One more lock adds at most 2.7 MiB, so the page fits a frame.
	MaxLockPageBytes = 1 << 20
	// maxLockPageClaims does the same, because each claim takes a lookup of its session.
	maxLockPageClaims = 4 * wire.MaxPageSize
)

// lockPageBuilder turns records of KindLock, in key order, into a page.
type lockPageBuilder struct {
	view                  kv.Reader
	header                *txn.Header
	pageSize              int
	pageBytes, claimCount int
	page                  *wire.LockList
	current               *wire.LockInfo
}

// ListLocks reads the store, which has the locks in path order. The page token is the next lock's path.
// It holds memoryLock, which must exclude entries, while it compares the page with the memory.
func (t *Table) ListLocks(
	view kv.Reader, h *txn.Header, request *wire.ListLocks, memoryLock sync.Locker,
) (*wire.Response, error) {
	builder := lockPageBuilder{
		view: view, header: h, pageSize: codec.GetPageSize(request.PageSize), page: new(wire.LockList),
	}
	start := codec.BuildPathKey(nil, codec.KindLock, request.PageToken)
	for _, separator := range [...]byte{0, '/'} { // The lock at the path, then those below it.
		lower := append(codec.BuildPathKey(nil, codec.KindLock, strings.TrimSuffix(request.Path, "/")), separator)
		upper := codec.GetPrefixEnd(lower)
		if bytes.Compare(start, lower) > 0 {
			lower = start
		}
		if builder.page.NextPageToken == "" && bytes.Compare(lower, upper) < 0 {
			if err := builder.addRange(lower, upper); err != nil {
				return nil, err
			}
		}
	}
	expected := t.describeUnchangedLocks(builder.page.Locks, h, memoryLock)
	for index, listed := range builder.page.Locks {
		if expected[index] != nil && !proto.Equal(listed, expected[index]) {
			return nil, fmt.Errorf("%w: the records of lock %q or of its sessions differ from the memory",
				kv.ErrCorrupt, listed.Path)
		}
		if listed.WaiterCount > wire.MaxPageSize {
			listed.WaiterCount = max(listed.WaiterCount, t.countWaiters(listed.Path, memoryLock))
		}
	}
	return &wire.Response{Result: &wire.Response_Locks{Locks: builder.page}}, nil
}

// describeUnchangedLocks returns, from the memory, what a view with header h must show for each listed lock. It returns
// nil for a lock that may have changed since.
func (t *Table) describeUnchangedLocks(
	listed []*wire.LockInfo, h *txn.Header, memoryLock sync.Locker,
) []*wire.LockInfo {
	expected := make([]*wire.LockInfo, len(listed))
	memoryLock.Lock()
	defer memoryLock.Unlock()
	for index := range listed {
		path := listed[index].Path
		switch found := t.Find(path); {
		case t.getChangeIndex(path) > h.Index:
		case found == slab.None:
			expected[index] = new(wire.LockInfo) // No listed lock has an empty path.
		default:
			l, info := t.get(found), t.DescribeLock(path)
			info.WaiterCount, info.DelayRemainingMs = min(info.WaiterCount, wire.MaxPageSize+1), 0
			if l.delaySerial != 0 {
				info.DelayRemainingMs = getRemainingDelayMs(h, l.delayedUntil)
			}
			expected[index] = info
		}
	}
	return expected
}

// countWaiters reads the memory, which can be of a later revision than a view.
func (t *Table) countWaiters(path string, memoryLock sync.Locker) uint32 {
	memoryLock.Lock()
	defer memoryLock.Unlock()
	if found := t.Find(path); found != slab.None {
		return t.get(found).waiterCount
	}
	return 0
}

func (b *lockPageBuilder) addRange(lower, upper []byte) error {
	iterator, err := b.view.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; {
		isValid, err = b.addRecord(iterator)
	}
	return errors.Join(err, iterator.Close())
}

// addRecord adds the record at iterator, and moves iterator to the next one that the page can show.
func (b *lockPageBuilder) addRecord(iterator kv.Iterator) (isValid bool, err error) {
	path, position, keyErr := parseLockKey(iterator.Key())
	value, valueErr := iterator.Value()
	if err := errors.Join(keyErr, valueErr); err != nil {
		return false, err
	}
	if b.current == nil || b.current.Path != string(path) {
		b.pageBytes += b.current.SizeVT()
		if len(b.page.Locks) == b.pageSize || b.pageBytes >= MaxLockPageBytes || b.claimCount >= maxLockPageClaims {
			b.page.NextPageToken = string(path)
			return false, nil
		}
		b.current = &wire.LockInfo{Path: string(path)}
		b.page.Locks = append(b.page.Locks, b.current)
	}
	if position != lockDelayPosition {
		return b.addClaim(iterator, position, value)
	}
	_, until, err := decodeLockDelay(value)
	b.current.DelayRemainingMs = getRemainingDelayMs(b.header, until)
	return iterator.Next(), err
}

func (b *lockPageBuilder) addClaim(iterator kv.Iterator, position uint64, value []byte) (isValid bool, err error) {
	record, err := decodeClaim(value)
	if err != nil {
		return false, err
	}
	claims := &b.current.Holders
	if record.Sequencer == 0 {
		claims = &b.current.Waiters
		b.current.WaiterCount++
		if len(*claims) == wire.MaxPageSize {
			return iterator.SeekGE(BuildLockKey(nil, []byte(b.current.Path), math.MaxUint64)), nil
		}
	} else if len(*claims) == wire.MaxPageSize {
		return skipHolders(iterator, []byte(b.current.Path), position)
	}
	b.claimCount++
	name, found, err := sessions.ReadName(b.view, record.sessionID)
	if found {
		*claims = append(*claims, newLockClaim(record.ClaimFields, record.sessionID, name, record.value))
	}
	return iterator.Next(), err
}

// skipHolders moves iterator past the holders of the lock at path, one of which is at position.
func skipHolders(iterator kv.Iterator, path []byte, position uint64) (isValid bool, err error) {
	seek := func(offset int) bool { return iterator.SeekGE(BuildLockKey(nil, path, position+uint64(offset))) }
	prefix := append(codec.BuildPathKey(nil, codec.KindLock, path), 0)
	endOffset := sort.Search(math.MaxInt, func(offset int) bool {
		if !seek(offset) || !bytes.HasPrefix(iterator.Key(), prefix) {
			return true
		}
		value, valueErr := iterator.Value()
		record, decodeErr := decodeClaim(value)
		err = errors.Join(err, valueErr, decodeErr)
		return record.Sequencer == 0
	})
	return seek(endOffset), err
}
