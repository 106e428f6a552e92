package filehistory

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	openRevision = math.MaxUint64
	// maxPeriodCount exceeds the number of rules. Forgetting the periods that ended first only denies more.
	maxPeriodCount = access.MaxRuleCount + 4096
)

// subject identifies an access rule.
type subject struct{ path, principal string }

// period says that a rule had the read permission at some time in each revision of [firstRevision, lastRevision].
type period struct{ firstRevision, lastRevision uint64 }

// updateReadPeriods follows a change of rule at revision.
func (t *Table) updateReadPeriods(rule *wire.AclRule, revision uint64) {
	s := subject{strings.Clone(rule.Path), strings.Clone(rule.Principal)}
	periods, mayRead := t.readPeriods[s], rule.Permissions&wire.PermissionRead != 0
	last := len(periods) - 1
	switch isOpen := last >= 0 && periods[last].lastRevision == openRevision; {
	case isOpen == mayRead:
		return
	case isOpen:
		periods[last].lastRevision = revision
	case last >= 0 && periods[last].lastRevision == revision:
		periods[last].lastRevision = openRevision
	default:
		periods, last = append(periods, period{revision, openRevision}), last+1
		t.header.ReadPeriodCount++
	}
	t.readPeriods[s] = periods
	t.tx.Writes.Set(buildPeriodKey(s, periods[last]), codec.AppendNumbers(nil, periods[last].lastRevision))
	if t.header.ReadPeriodCount > maxPeriodCount {
		t.forgetOldestPeriod()
	}
}

func (t *Table) forgetOldestPeriod() {
	var oldest subject
	oldestRevision := uint64(openRevision)
	for s, periods := range t.readPeriods {
		if cmp.Or(cmp.Compare(periods[0].lastRevision, oldestRevision), cmp.Compare(s.path, oldest.path),
			cmp.Compare(s.principal, oldest.principal)) < 0 {
			oldest, oldestRevision = s, periods[0].lastRevision
		}
	}
	t.tx.Writes.Delete(buildPeriodKey(oldest, t.readPeriods[oldest][0]))
	t.header.ReadPeriodCount--
	t.readPeriods[oldest] = t.readPeriods[oldest][1:]
	if len(t.readPeriods[oldest]) == 0 {
		delete(t.readPeriods, oldest)
	}
}

// hadReadPermission reports whether principal could read path at some time in [firstRevision, endRevision).
func (t *Table) hadReadPermission(principal, path string, firstRevision, endRevision uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	overlaps := func(p period) bool { return p.firstRevision < endRevision && firstRevision <= p.lastRevision }
	for end := 1; end <= len(path); end++ {
		if (end == 1 || end == len(path) || path[end] == '/') &&
			(slices.ContainsFunc(t.readPeriods[subject{path[:end], principal}], overlaps) ||
				slices.ContainsFunc(t.readPeriods[subject{path[:end], access.AnyPrincipal}], overlaps)) {
			return true
		}
	}
	return false
}
