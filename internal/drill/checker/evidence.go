package checker

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/rookline/lockcell/internal/drill/history"
)

// maxReferencedPuts bounds the puts that a finding cites by their content.
const maxReferencedPuts = 3

// Violation is one broken promise with its proof.
type Violation struct {
	Promise Promise `json:"promise"`
	Message string  `json:"message"`
	// TimeMs, like all times of a violation, counts from the start of the run.
	TimeMs float64 `json:"time_ms"`
	// Operations are in order of their send times.
	Operations []Operation `json:"operations"`
}

// Operation is one record of the history.
type Operation struct {
	File        string  `json:"file"`
	RecordIndex int     `json:"record_index"`
	Worker      uint64  `json:"worker,string"`
	Kind        string  `json:"kind"`
	Path        string  `json:"path,omitempty"`
	Result      string  `json:"result,omitempty"`
	Details     string  `json:"details,omitempty"`
	SentMs      float64 `json:"sent_ms"`
	CompletedMs float64 `json:"completed_ms"`
}

// evidenceLoader is a pass over the history that describes the referenced records. All goroutines of the
// pass share it.
type evidenceLoader struct {
	run                 *history.Run
	isReferenced        map[reference]bool
	isReferencedContent map[contentKey]bool

	mutex      sync.Mutex
	operations map[reference]Operation
	puts       map[contentKey][]reference
}

// Visit implements history.Visitor.
func (l *evidenceLoader) Visit(fileIndex, recordIndex int, record *history.Record) {
	source := newReference(fileIndex, recordIndex)
	var content contentKey
	if record.Kind == history.KindPut {
		content = contentKey{buildPathKey(domainFile, record.Path), record.Checksum}
	}
	if !l.isReferenced[source] && !l.isReferencedContent[content] {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isReferencedContent[content] && len(l.puts[content]) < maxReferencedPuts {
		l.puts[content] = append(l.puts[content], source)
	} else if !l.isReferenced[source] {
		return
	}
	operation := Operation{
		File: l.run.Files[fileIndex].Path, RecordIndex: recordIndex, Worker: record.Worker,
		Kind: record.Kind.String(), Path: record.Path, Details: describeFields(record),
		SentMs: l.run.MeasureElapsedMs(cmp.Or(record.Sent, record.Completed)), CompletedMs: l.run.MeasureElapsedMs(record.Completed),
	}
	if record.Code != 0 {
		operation.Result = record.Code.Name()
	} else if record.Kind.IsCall() {
		operation.Result = "ok"
	}
	l.operations[source] = operation
}

// describeViolations reads the history once more to load the records that the findings cite.
func (a *analysis) describeViolations(ctx context.Context) []Violation {
	kept := slices.Concat(slices.Collect(maps.Values(a.findings.earliest))...)
	if len(kept) == 0 {
		return nil
	}
	slices.SortFunc(kept, compareFindings)
	loader := &evidenceLoader{
		run: a.run, isReferenced: map[reference]bool{}, isReferencedContent: map[contentKey]bool{},
		operations: map[reference]Operation{}, puts: map[contentKey][]reference{},
	}
	for _, found := range kept {
		for _, source := range found.sources {
			loader.isReferenced[source] = true
		}
		if found.content != nil {
			loader.isReferencedContent[*found.content] = true
		}
	}
	// The overview has reported the files that cannot be read.
	history.Scan(ctx, a.directory, a.run, func() *evidenceLoader { return loader })
	violations := make([]Violation, len(kept))
	for index, found := range kept {
		violations[index] = Violation{found.promise, found.message, a.run.MeasureElapsedMs(found.time), loader.listOperations(found)}
	}
	return violations
}

func (l *evidenceLoader) listOperations(found finding) []Operation {
	sources := slices.Clone(found.sources)
	if found.content != nil {
		sources = append(sources, l.puts[*found.content]...)
	}
	slices.Sort(sources)
	operations := []Operation{}
	for _, source := range slices.Compact(sources) {
		if operation, isLoaded := l.operations[source]; isLoaded {
			operations = append(operations, operation)
		}
	}
	slices.SortStableFunc(operations, func(a, b Operation) int { return cmp.Compare(a.SentMs, b.SentMs) })
	return operations
}

// describeFields lists the fields of record that are set and that Operation has no field for.
func describeFields(record *history.Record) string {
	var fields []string
	addField := func(isSet bool, format string, arguments ...any) {
		if isSet {
			fields = append(fields, fmt.Sprintf(format, arguments...))
		}
	}
	addField(record.EventType != 0, "event=%s", strings.ToLower(record.EventType.String()))
	addField(record.Revision != 0, "revision=%d", record.Revision)
	addField(record.ModifyRevision != 0, "modify_revision=%d", record.ModifyRevision)
	addField(record.CreateRevision != 0, "create_revision=%d", record.CreateRevision)
	addField(record.Checksum != 0, "checksum=%016x size=%d", record.Checksum, record.Size)
	addField(record.Condition != 0, "condition=%s", strings.ToLower(record.Condition.String()))
	addField(record.ConditionRevision != 0, "condition_revision=%d", record.ConditionRevision)
	addField(record.LockPath != "", "lock=%q", record.LockPath)
	addField(record.Sequencer != 0, "sequencer=%d", record.Sequencer)
	addField(record.Session != 0, "session=%d", record.Session)
	addField(record.Value != 0, "value=%d", record.Value)
	addField(record.RequestID != 0, "request=%016x", record.RequestID)
	addField(record.Replica != "", "replica=%q", record.Replica)
	addField(record.Flags.Has(history.FlagShared), "shared")
	addField(record.Flags.Has(history.FlagDeduplicated), "deduplicated")
	addField(record.Flags.Has(history.FlagDiscarded), "discarded")
	addField(record.Flags.Has(history.FlagAudit), "audit")
	return strings.Join(fields, " ")
}
