package results

import (
	"cmp"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
)

// Loader fills an empty table in these steps: LoadResults; then, once the sessions are loaded, LinkResults.
type Loader struct {
	*Table
	// resultOwners has the same references as Table.slots.
	resultOwners slab.Slab[resultOwner]
}

// NewLoader takes an empty table.
func NewLoader(table *Table) *Loader { return &Loader{Table: table} }

// LoadResults reads the numbers and slots of the results of sessions.
func (l *Loader) LoadResults() error {
	l.slots.Reserve(int(l.tx.Header.SessionCount))
	l.resultOwners.Reserve(int(l.tx.Header.SessionCount))
	return l.tx.ScanKind(codec.KindSessionResult, func(key, value []byte, hash codec.RecordHash) error {
		record := codec.NewDecoder(value)
		_, result := l.slots.Allocate()
		_, owner := l.resultOwners.Allocate()
		result.number, result.slot, result.hash = record.ReadNumber(), codec.ParseKeyNumber(key, 1), hash
		owner.id, owner.lowestOutstanding = codec.ParseKeyNumber(key, 0), record.ReadNumber()
		return record.GetError("session result")
	})
}

// LinkResults merges the results with the sessions; both are in order of session ID.
func (l *Loader) LinkResults() error {
	var owned []slab.Reference
	next := slab.Reference(1)
	for _, owner := range l.sessions.IterateAll() {
		for owned = owned[:0]; next <= l.slots.GetNewest() && l.resultOwners.Get(next).id == owner.ID; next++ {
			owned = append(owned, next)
			owner.LowestOutstanding = max(owner.LowestOutstanding, l.resultOwners.Get(next).lowestOutstanding)
		}
		slices.SortFunc(owned,
			func(a, b slab.Reference) int { return cmp.Compare(l.slots.Get(a).number, l.slots.Get(b).number) })
		for _, result := range owned {
			owner.Results.InsertAfter(owner.Results.Last, result, l.getResultLinks)
		}
		owner.ResultCount = uint32(len(owned))
	}
	if next <= l.slots.GetNewest() {
		return sessions.NewAbsentSessionError(l.resultOwners.Get(next).id)
	}
	return nil
}

type resultOwner struct{ id, lowestOutstanding uint64 }

// LoadResultRuns schedules the expiry of the stored runs.
func (t *Table) LoadResultRuns() error {
	return t.tx.ScanKind(codec.KindResultRun, func(key, value []byte, _ codec.RecordHash) error {
		run, err := decodeResultRun(key, value)
		t.resultRuns.Add(slab.Timer{Deadline: run.CheckAfter, ID: run.Tail})
		return err
	})
}
