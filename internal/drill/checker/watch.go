package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// watch is one recorded watch. It must deliver every matching event in (startRevision, dueRevision].
type watch struct {
	key                        uint64
	target                     watchTarget
	worker                     uint64
	startRevision, dueRevision uint64
	start, end                 occurrence
	hasFailed                  bool

	lastEvent reference
	// delivered holds the events of the newest revision, to detect duplicates.
	delivered []eventIdentity
}

type watchTarget struct {
	domain      domain
	path        string
	isRecursive bool
}

type eventIdentity struct {
	path      string
	eventType wire.Event_Type
	session   uint64
}

func buildWatchKey(fileIndex int, watchID uint64) uint64 {
	return watchID*fibonacciMultiplier + uint64(fileIndex)
}

func getEventDomain(eventType wire.Event_Type) domain {
	if eventType >= wire.Event_LOCK_ACQUIRED {
		return domainLock
	}
	return domainFile
}

func (t watchTarget) matches(event *history.Record) bool {
	suffix, hasPrefix := strings.CutPrefix(event.Path, t.path)
	return t.domain == getEventDomain(event.EventType) && hasPrefix && (suffix == "" || t.isRecursive && suffix[0] == '/')
}

// observeWatch follows the records of each watch in delivery order.
func (s *overviewBuilder) observeWatch(fileIndex int, record *history.Record, e *entry) {
	key := buildWatchKey(fileIndex, record.Value)
	switch w := s.openWatches[key]; {
	case record.Kind == history.KindWatchStart:
		target := watchTarget{domainFile, strings.TrimSuffix(record.Path, "/"), record.Flags.Has(history.FlagRecursive)}
		if record.Flags.Has(history.FlagLockWatch) {
			target.domain = domainLock
		}
		w = &watch{
			key: key, target: target, worker: record.Worker, start: occurrence{e.completed, e.source},
			startRevision: record.Revision, dueRevision: record.Revision,
		}
		s.openWatches[key], s.watchList = w, append(s.watchList, w)
	case w == nil:
		s.analysis.findings.addInconclusive("the history has a %v of a watch that is not open", record.Kind)
	case record.Kind == history.KindWatchEvent:
		w.checkEvent(record, e, s.analysis.findings)
	default:
		w.dueRevision, w.delivered = max(w.dueRevision, record.Revision), nil
		w.end, w.hasFailed = occurrence{e.completed, e.source}, record.Code != 0
		delete(s.openWatches, key)
	}
}

func (w *watch) checkEvent(record *history.Record, e *entry, found *findings) {
	if record.Revision > w.dueRevision {
		w.dueRevision, w.delivered = record.Revision, w.delivered[:0]
	}
	identity := eventIdentity{record.Path, record.EventType, record.Session}
	switch {
	case !w.target.matches(record):
		found.add(WatchDelivery, e.completed, listSources(e.source, w.start.source), "a watch delivered an event that it does not select")
	case record.Revision < w.dueRevision || record.Revision <= w.startRevision || slices.Contains(w.delivered, identity):
		found.add(WatchDelivery, e.completed, listSources(e.source, w.lastEvent, w.start.source),
			"a watch delivered revision %d after it had reached revision %d", record.Revision, w.dueRevision)
	default:
		w.lastEvent, w.delivered = e.source, append(w.delivered, identity)
	}
}

// watchDeliveryBound is how long after its commit an event must have reached a healthy watcher.
const watchDeliveryBound = 15 * time.Second

// scopeID is an index into watchIndex.scopes. 0 means that no watch selects a path.
type scopeID uint32

// watchScope holds the watches of one target.
type watchScope struct {
	watches                      []*watch
	startRevisions, dueRevisions []uint64 // each sorted
	parent                       scopeID  // the nearest recursive target that contains this one
}

// watchIndex counts the watches that must deliver a change, in time logarithmic in their number.
type watchIndex struct {
	idByTarget map[watchTarget]scopeID
	scopes     []watchScope
}

func newWatchIndex(watches []*watch) *watchIndex {
	x := &watchIndex{idByTarget: map[watchTarget]scopeID{}, scopes: make([]watchScope, 1)}
	for _, w := range watches {
		if x.idByTarget[w.target] == 0 {
			x.idByTarget[w.target] = scopeID(len(x.scopes))
			x.scopes = append(x.scopes, watchScope{})
		}
		scope := &x.scopes[x.idByTarget[w.target]]
		scope.watches = append(scope.watches, w)
	}
	for target, id := range x.idByTarget {
		if !target.isRecursive {
			x.scopes[id].parent = x.findRecursiveScope(target.domain, target.path)
		} else if slash := strings.LastIndexByte(target.path, '/'); slash >= 0 {
			x.scopes[id].parent = x.findRecursiveScope(target.domain, target.path[:slash])
		}
	}
	return x
}

// findScope returns the narrowest scope that selects path.
func (x *watchIndex) findScope(pathDomain domain, path string) scopeID {
	if id := x.idByTarget[watchTarget{pathDomain, path, false}]; id != 0 {
		return id
	}
	return x.findRecursiveScope(pathDomain, path)
}

func (x *watchIndex) findRecursiveScope(pathDomain domain, path string) scopeID {
	for end := len(path); end >= 0; end = strings.LastIndexByte(path[:end], '/') {
		if id := x.idByTarget[watchTarget{pathDomain, path[:end], true}]; id != 0 {
			return id
		}
	}
	return 0
}

// setDueRevisions completes the index. A watch that stalls without an error reports no later cursor,
// so it must also deliver the events that committed long before it was closed.
func (x *watchIndex) setDueRevisions(a *analysis) {
	for id := range x.scopes {
		scope := &x.scopes[id]
		for _, w := range scope.watches {
			window := interval{w.end.time - watchDeliveryBound, w.end.time}
			if w.end.exists() && !w.hasFailed &&
				a.health.measureInterruption(w.worker, window)+a.stalls.measureOverlap(window) < watchDeliveryBound/3 {
				w.dueRevision = max(w.dueRevision, a.frontier.findHighestBefore(window.start).revision)
			}
			scope.startRevisions = append(scope.startRevisions, w.startRevision)
			scope.dueRevisions = append(scope.dueRevisions, w.dueRevision)
		}
		slices.Sort(scope.startRevisions)
		slices.Sort(scope.dueRevisions)
	}
}

func (x *watchIndex) countDueWatches(id scopeID, revision uint64) (dueCount int) {
	for ; id != 0; id = x.scopes[id].parent {
		startedCount, _ := slices.BinarySearch(x.scopes[id].startRevisions, revision)
		endedCount, _ := slices.BinarySearch(x.scopes[id].dueRevisions, revision)
		dueCount += startedCount - endedCount
	}
	return dueCount
}

// findOmittingWatch returns a watch that must deliver revision and whose key is not in sortedKeys.
func (x *watchIndex) findOmittingWatch(id scopeID, revision uint64, sortedKeys []uint64) *watch {
	for ; id != 0; id = x.scopes[id].parent {
		for _, w := range x.scopes[id].watches {
			if _, found := slices.BinarySearch(sortedKeys, w.key); !found && w.startRevision < revision && revision <= w.dueRevision {
				return w
			}
		}
	}
	return nil
}

// deliveryModel checks that every change of a path, known from a reply or from any one watch,
// reached all watches that must deliver it.
type deliveryModel struct {
	*analysis
	change    entry
	watchKeys []uint64
}

func (m *deliveryModel) apply(e *entry) {
	if e.scope == 0 {
		return
	}
	if e.revision != m.change.revision {
		m.finishKey()
		m.change = *e
	}
	if e.kind == history.KindWatchEvent {
		m.watchKeys = append(m.watchKeys, e.value)
	}
}

func (m *deliveryModel) finishKey() {
	if m.change.scope == 0 {
		return
	}
	slices.Sort(m.watchKeys)
	m.watchKeys = slices.Compact(m.watchKeys)
	if len(m.watchKeys) < m.watches.countDueWatches(m.change.scope, m.change.revision) {
		if w := m.watches.findOmittingWatch(m.change.scope, m.change.revision, m.watchKeys); w != nil {
			m.findings.add(WatchDelivery, m.change.completed, listSources(m.change.source, w.start.source, w.end.source),
				"a watch that had to deliver revisions %d to %d omitted the change at revision %d",
				w.startRevision+1, w.dueRevision, m.change.revision)
		}
	}
	m.change, m.watchKeys = entry{}, m.watchKeys[:0]
}
