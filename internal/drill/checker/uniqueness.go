package checker

import "github.com/rookline/lockcell/internal/drill/history"

// requestModel checks that all replies to one request agree.
type requestModel struct {
	findings *findings
	answer   entry
	// notExecuted is the record in which the library told its caller that no copy was executed.
	notExecuted reference
}

func (m *requestModel) apply(e *entry) {
	switch {
	case e.isUnknown():
	case !isAnswer(e.getCode()):
		// Closing a session that has ended is not a failure: an earlier copy may have closed it.
		if !e.flags.Has(history.FlagDiscarded) && e.kind != history.KindCloseSession {
			m.notExecuted = e.source
		}
	case m.answer.source == 0:
		m.answer = *e
	case e.code != m.answer.code || e.identity != m.answer.identity || e.session != m.answer.session || e.revision != m.answer.revision:
		m.findings.add(AtMostOnce, max(e.completed, m.answer.completed), listSources(e.source, m.answer.source),
			"two replies to one %v request have different results", e.kind)
	}
}

func (m *requestModel) finishKey() {
	if m.notExecuted != 0 && m.answer.source != 0 && m.answer.code == 0 {
		m.findings.add(AtMostOnce, m.answer.completed, listSources(m.answer.source, m.notExecuted),
			"a %v request took effect, but its caller was told that it did not", m.answer.kind)
	}
	*m = requestModel{findings: m.findings}
}

// revisionModel checks that only one mutation produced a revision.
type revisionModel struct {
	findings *findings
	producer entry
}

func (m *revisionModel) apply(e *entry) {
	if m.producer.source == 0 {
		m.producer = *e
		return
	}
	isSameRequest := e.requestID == m.producer.requestID && (e.requestID != 0 || (e.flags | m.producer.flags).Has(history.FlagDiscarded))
	if !isSameRequest {
		m.findings.add(Durability, e.completed, listSources(e.source, m.producer.source),
			"two mutations were acknowledged at revision %d, so one of them is not in the log", e.revision)
	}
}

func (m *revisionModel) finishKey() { m.producer = entry{} }

// grantModel checks that sequencers come from one cell-wide counter. entry.argument identifies the path.
type grantModel struct {
	findings *findings
	previous entry
	// previousDirect is the last grant made by an acquire, whose revision is therefore exact.
	previousDirect entry
}

func (m *grantModel) apply(e *entry) {
	switch {
	case e.identity == m.previous.identity && (e.session != m.previous.session || e.argument != m.previous.argument):
		m.findings.add(MutualExclusion, e.completed, listSources(e.source, m.previous.source), "sequencer %d was granted twice", e.identity)
	case e.identity > m.previousDirect.identity && e.revision < m.previousDirect.revision:
		m.findings.add(MutualExclusion, m.previousDirect.completed, listSources(m.previousDirect.source, e.source),
			"sequencer %d was granted after the larger sequencer %d", m.previousDirect.identity, e.identity)
	}
	m.previous = *e
	if e.rank == rankMutation {
		m.previousDirect = *e
	}
}

func (m *grantModel) finishKey() { *m = grantModel{findings: m.findings} }
