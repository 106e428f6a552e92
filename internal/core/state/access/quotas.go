package access

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxQuotaCount keeps the list of all quotas within one frame.
const maxQuotaCount = 1000

// Quota limits a subtree or a principal, in addition to the limits of the cell. It has either a path or a principal.
// A limit of 0 does not apply.
type Quota struct {
	Path, Principal                            string
	MaxStoredBytes, MaxSessions, MaxLockClaims uint64

	// StoredBytes covers the files of the subtree that precede UncountedPath, or all if that is empty.
	StoredBytes   uint64
	UncountedPath string
	// ClaimCount is derived from the sessions of the principal, and is not stored.
	ClaimCount uint64
}

func compareQuotas(a, b *Quota) int {
	return cmp.Or(cmp.Compare(a.Principal, b.Principal), cmp.Compare(a.Path, b.Path))
}

// FormatScope names the subtree or the principal of q in a message.
func (q *Quota) FormatScope() string {
	if q.Path != "" {
		return fmt.Sprintf("path %q", q.Path)
	}
	return fmt.Sprintf("principal %q", q.Principal)
}

// CheckLimit returns QUOTA_EXCEEDED if limit, the field of q with name, is neither 0 nor at least required.
func (q *Quota) CheckLimit(name string, required, limit uint64) *wire.Error {
	if limit == 0 || required <= limit {
		return nil
	}
	return txn.CheckQuota(name+" of "+q.FormatScope(), required, limit)
}

// QuotaTable holds the quotas. The tables whose use they limit check and charge them.
type QuotaTable struct {
	tx                  *txn.Txn
	byPath, byPrincipal map[string]*Quota
	// maxPathBytes is at least the length of every key of byPath.
	maxPathBytes int
	// counting has the quotas with an UncountedPath, in order of path.
	counting []*Quota
	// key and value are scratch space.
	key, value []byte
}

// NewQuotaTable returns a table that is ready for Load.
func NewQuotaTable(tx *txn.Txn) *QuotaTable {
	return &QuotaTable{tx: tx, byPath: map[string]*Quota{}, byPrincipal: map[string]*Quota{}}
}

// GetCount returns the number of quotas.
func (t *QuotaTable) GetCount() int { return len(t.byPath) + len(t.byPrincipal) }

func (t *QuotaTable) insert(q *Quota) {
	if q.Path == "" {
		t.byPrincipal[q.Principal] = q
		return
	}
	t.byPath[q.Path] = q
	t.maxPathBytes = max(t.maxPathBytes, len(q.Path))
	if q.UncountedPath != "" {
		t.counting = append(t.counting, q)
		slices.SortFunc(t.counting, compareQuotas)
	}
}

func (t *QuotaTable) remove(q *Quota) {
	delete(t.byPath, q.Path)
	delete(t.byPrincipal, q.Principal)
	t.StopCounting(q)
}

// StopCounting removes q from the candidates of FindCounting.
func (t *QuotaTable) StopCounting(q *Quota) {
	t.counting = slices.DeleteFunc(t.counting, func(other *Quota) bool { return other == q })
}

// ListInOrder returns all quotas, in order of principal and path.
func (t *QuotaTable) ListInOrder() []*Quota {
	quotas := slices.AppendSeq(slices.Collect(maps.Values(t.byPath)), maps.Values(t.byPrincipal))
	slices.SortFunc(quotas, compareQuotas)
	return quotas
}

// SetQuota changes the limits that request has, and removes a quota that has none left. It calls countUse
// for a new quota, before it stores that.
func (t *QuotaTable) SetQuota(request *wire.SetQuota, countUse func(*Quota)) *wire.Error {
	if !t.tx.HasFormat4() {
		return wire.NewError(wire.Code_UNAVAILABLE, "a quota needs state format %d", wire.StateFormat4)
	}
	existing := cmp.Or(t.byPath[request.Path], t.byPrincipal[request.Principal])
	q := cmp.Or(existing, &Quota{Path: strings.Clone(request.Path), Principal: strings.Clone(request.Principal)})
	q.MaxStoredBytes = *cmp.Or(request.MaxStoredBytes, &q.MaxStoredBytes)
	q.MaxSessions = *cmp.Or(request.MaxSessions, &q.MaxSessions)
	q.MaxLockClaims = *cmp.Or(request.MaxLockClaims, &q.MaxLockClaims)
	if q.MaxStoredBytes == 0 && q.MaxSessions == 0 && q.MaxLockClaims == 0 {
		t.remove(q)
		t.key = buildQuotaKey(t.key, q)
		t.tx.Writes.Delete(t.key)
		return nil
	}
	if existing == nil {
		if err := cmp.Or(txn.CheckQuota("the limit of quotas", uint64(t.GetCount())+1, maxQuotaCount),
			t.tx.CheckSettingGrowth(1)); err != nil {
			return err
		}
		t.tx.RecordSettingGrowth(1)
		q.UncountedPath = q.Path
		t.insert(q)
		countUse(q)
	}
	t.WriteQuota(q)
	return nil
}

func buildQuotaKey(buffer []byte, q *Quota) []byte {
	return append(append(codec.BuildPathKey(buffer, codec.KindQuota, q.Path), 0), q.Principal...)
}

// WriteQuota stores the limits of q and its count of bytes.
func (t *QuotaTable) WriteQuota(q *Quota) {
	t.key = buildQuotaKey(t.key, q)
	t.value = codec.AppendNumbers(t.value[:0], q.MaxStoredBytes, q.MaxSessions, q.MaxLockClaims, q.StoredBytes)
	t.value = codec.AppendBytes(t.value, q.UncountedPath)
	t.tx.Writes.Set(t.key, t.value)
}

// Load reads the stored quotas. Their ClaimCount is 0.
func (t *QuotaTable) Load() error {
	return t.tx.ScanKind(codec.KindQuota, func(key, value []byte, _ codec.RecordHash) error {
		path, principal, _ := bytes.Cut(key[1:], []byte{0})
		record := codec.NewDecoder(value)
		q := &Quota{Path: string(path), Principal: string(principal)}
		q.MaxStoredBytes, q.MaxSessions, q.MaxLockClaims = record.ReadNumber(), record.ReadNumber(), record.ReadNumber()
		q.StoredBytes, q.UncountedPath = record.ReadNumber(), string(record.ReadBytes())
		if record.GetError("quota") == nil { // Otherwise ScanKind finds the corruption by the digest.
			t.insert(q)
		}
		return nil
	})
}
