package checker

import "github.com/rookline/lockcell/internal/drill/history"

// validityModel checks mutual exclusion as applications experience it. In sequencer order, the
// library must stop reporting a grant as valid before any client learns of a later conflicting
// grant, or is told that the grant is stale.
type validityModel struct {
	findings *findings
	// The validity intervals that end last: of the current sequencer, of all lower ones, and of the
	// exclusive lower ones.
	current, earlier, earlierExclusive entry
}

func (m *validityModel) apply(e *entry) {
	if m.current.source != 0 && m.current.identity != e.identity {
		keepLaterEnd(&m.earlier, &m.current)
		if !m.current.isShared() {
			keepLaterEnd(&m.earlierExclusive, &m.current)
		}
		m.current = entry{}
	}
	if e.rank == rankRejected {
		if m.current.sent < e.sent && e.completed < m.current.completed {
			m.findings.add(MutualExclusion, e.completed, listSources(m.current.source, e.source),
				"the library reported sequencer %d as valid for %v after the cell rejected it as stale",
				e.identity, roundDuration(m.current.completed-e.completed))
		}
		return
	}
	grantedBy, conflicting := e.completed, &m.earlier
	if isValidity(e.kind) {
		grantedBy = e.sent
		keepLaterEnd(&m.current, e)
	}
	if e.isShared() {
		conflicting = &m.earlierExclusive
	}
	if conflicting.completed > grantedBy {
		m.findings.add(MutualExclusion, grantedBy, listSources(conflicting.source, e.source),
			"the library reported sequencer %d as valid for %v after another client held the lock with sequencer %d",
			conflicting.identity, roundDuration(conflicting.completed-grantedBy), e.identity)
		*conflicting = entry{}
	}
}

func isValidity(kind history.Kind) bool {
	return kind == history.KindLockValid || kind == history.KindShardOwned
}

func keepLaterEnd(kept, other *entry) {
	if other.completed > kept.completed {
		*kept = *other
	}
}

func (m *validityModel) finishKey() { *m = validityModel{findings: m.findings} }
