package state

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxQuotaCount keeps the list of all quotas within one frame.
const maxQuotaCount = 1000

// quota limits a subtree or a principal, in addition to the limits of the cell. It has either a path or a principal.
// A limit of 0 does not apply.
type quota struct {
	path, principal                            string
	maxStoredBytes, maxSessions, maxLockClaims uint64

	// storedBytes covers the files of the subtree that precede uncountedPath, or all if that is empty.
	storedBytes   uint64
	uncountedPath string
	// claimCount is derived from the sessions of the principal, and is not stored.
	claimCount uint64
}

func compareQuotas(a, b *quota) int {
	return cmp.Or(cmp.Compare(a.principal, b.principal), cmp.Compare(a.path, b.path))
}

func (q *quota) formatScope() string {
	if q.path != "" {
		return fmt.Sprintf("path %q", q.path)
	}
	return fmt.Sprintf("principal %q", q.principal)
}

func (q *quota) checkLimit(name string, required, limit uint64) *wire.Error {
	if limit == 0 || required <= limit {
		return nil
	}
	return checkQuota(name+" of "+q.formatScope(), required, limit)
}

type quotaTable struct {
	byPath, byPrincipal map[string]*quota
	// maxPathBytes is at least the length of every key of byPath.
	maxPathBytes int
	// counting has the quotas with an uncountedPath, in order of path.
	counting []*quota
}

func (t *quotaTable) getCount() int { return len(t.byPath) + len(t.byPrincipal) }

func (t *quotaTable) insert(q *quota) {
	if q.path == "" {
		t.byPrincipal[q.principal] = q
		return
	}
	t.byPath[q.path] = q
	t.maxPathBytes = max(t.maxPathBytes, len(q.path))
	if q.uncountedPath != "" {
		t.counting = append(t.counting, q)
		slices.SortFunc(t.counting, compareQuotas)
	}
}

func (t *quotaTable) remove(q *quota) {
	delete(t.byPath, q.path)
	delete(t.byPrincipal, q.principal)
	t.stopCounting(q)
}

func (t *quotaTable) stopCounting(q *quota) {
	t.counting = slices.DeleteFunc(t.counting, func(other *quota) bool { return other == q })
}

func (t *quotaTable) listInOrder() []*quota {
	quotas := slices.AppendSeq(slices.Collect(maps.Values(t.byPath)), maps.Values(t.byPrincipal))
	slices.SortFunc(quotas, compareQuotas)
	return quotas
}

// setQuota changes the limits that request has, and removes a quota that has none left.
func (m *Machine) setQuota(request *wire.SetQuota) *wire.Error {
	if !m.hasFormat4() {
		return wire.NewError(wire.Code_UNAVAILABLE, "a quota needs state format %d", wire.StateFormat4)
	}
	existing := cmp.Or(m.quotas.byPath[request.Path], m.quotas.byPrincipal[request.Principal])
	q := cmp.Or(existing, &quota{path: strings.Clone(request.Path), principal: strings.Clone(request.Principal)})
	q.maxStoredBytes = *cmp.Or(request.MaxStoredBytes, &q.maxStoredBytes)
	q.maxSessions = *cmp.Or(request.MaxSessions, &q.maxSessions)
	q.maxLockClaims = *cmp.Or(request.MaxLockClaims, &q.maxLockClaims)
	if q.maxStoredBytes == 0 && q.maxSessions == 0 && q.maxLockClaims == 0 {
		m.quotas.remove(q)
		m.key = buildQuotaKey(m.key, q)
		m.writes.delete(m.key)
		return nil
	}
	if existing == nil {
		if err := cmp.Or(checkQuota("the limit of quotas", uint64(m.quotas.getCount())+1, maxQuotaCount), m.checkSettingGrowth(1)); err != nil {
			return err
		}
		m.recordSettingGrowth(1)
		m.addQuota(q)
	}
	m.writeQuota(q)
	return nil
}

func (m *Machine) addQuota(q *quota) {
	q.uncountedPath = q.path
	m.quotas.insert(q)
	if q.path != "" {
		m.countFiles(q)
	} else {
		m.countPrincipalClaims()
	}
}

func buildQuotaKey(buffer []byte, q *quota) []byte {
	return append(append(buildPathKey(buffer, kindQuota, q.path), 0), q.principal...)
}

func (m *Machine) writeQuota(q *quota) {
	m.key = buildQuotaKey(m.key, q)
	m.value = appendNumbers(m.value[:0], q.maxStoredBytes, q.maxSessions, q.maxLockClaims, q.storedBytes)
	m.value = appendBytes(m.value, q.uncountedPath)
	m.writes.set(m.key, m.value)
}

// loadQuotas requires the sessions and their claims.
func (l *loader) loadQuotas() error {
	l.quotas = quotaTable{byPath: map[string]*quota{}, byPrincipal: map[string]*quota{}}
	err := l.scanKind(kindQuota, func(key, value []byte, _ recordHash) error {
		path, principal, _ := bytes.Cut(key[1:], []byte{0})
		record := decoder{data: value}
		q := &quota{path: string(path), principal: string(principal)}
		q.maxStoredBytes, q.maxSessions, q.maxLockClaims = record.readNumber(), record.readNumber(), record.readNumber()
		q.storedBytes, q.uncountedPath = record.readNumber(), string(record.readBytes())
		if !record.isTruncated { // Otherwise scanKind finds the damage by the digest.
			l.quotas.insert(q)
		}
		return nil
	})
	l.countPrincipalClaims()
	return err
}
