package state

import "math"

// One request or timer can cause far more work than its size suggests: the end of a session, or a
// release with a long queue. That work proceeds in steps, each of which stops at bounds.maxWorkPerStep and
// stores that it is unfinished. Later entries continue it as due work.
//
// Work is counted in units that depend only on the log. One takes 1 to 5 microseconds.
const (
	// recordWork is the deletion of a record with a short key.
	recordWork = 1
	// changeWork is a change that needs a lookup, such as that of a file or a claim.
	changeWork           = 4
	pathBytesPerWorkUnit = 32
	// smallStepRecordCount covers a session with a few locks and its spare results.
	smallStepRecordCount = 2 * spareResultSlots
	unlimitedWork        = math.MaxInt / 2
)

// workCounter counts the work of one phase of an entry. The current step ends when done reaches stepEnd.
type workCounter struct {
	done, stepEnd int
	// defersLargeSteps is set in an entry without a slice.
	defersLargeSteps bool
}

func (c *workCounter) beginStep(maxWork int)   { c.stepEnd = c.done + maxWork }
func (c *workCounter) isStepOver() bool        { return c.done >= c.stepEnd }
func (c *workCounter) addChange(pathBytes int) { c.done += changeWork + pathBytes/pathBytesPerWorkUnit }

// hasCommandBudget is true until the commands of the current entry have caused one full step of work.
func (m *Machine) hasCommandBudget() bool { return m.work.done < m.getMaxWorkPerStep() }

// hasCloseBudget leaves a large session to an entry with a slice, because the primary paces only those.
func (m *Machine) hasCloseBudget(closed *session) bool {
	return m.hasCommandBudget() && (!m.work.defersLargeSteps || closed.claimCount+uint32(closed.ephemeralFileCount) <= smallStepRecordCount)
}

// beginCommandStep always allows one change, so that a release hands its lock to the next waiter.
func (m *Machine) beginCommandStep() {
	if m.hasCommandBudget() {
		m.work.beginStep(m.getMaxWorkPerStep())
	} else {
		m.work.beginStep(1)
	}
}

// performDueWork gives sessions, locks and retained results a budget each, so that none delays another.
// The budget grows with commandCount, so that due work keeps its share of a saturated cell.
func (m *Machine) performDueWork(commandCount int, hasSlice bool) {
	budget := changeWork * commandCount
	if hasSlice {
		budget = max(budget, m.bounds.maxExpiryWorkPerEntry)
	}
	m.performSteps(budget, hasSlice, m.findRemovableSession, m.removeSession, func(r reference) int { return m.sessions.get(r).countRecords() })
	m.performSteps(budget, hasSlice, m.findDueLock, m.endLockDelay, func(r reference) int { return int(m.locks.get(r).waiterCount) })
	// A command retains at most two results, so removal keeps up with any load.
	m.expireResultRuns(m.expireQueuedResults(budget/changeWork + commandCount + 1))
	if hasSlice {
		m.continueCountingFiles()
	}
}

// performSteps lets its last step exceed budget, so an entry without a slice begins no large step.
func (m *Machine) performSteps(budget int, hasSlice bool, findDue func() reference, performStep func(reference), countRecords func(reference) int) {
	for m.work.done = 0; m.work.done < min(budget, m.bounds.maxExpiryWorkPerEntry); {
		due := findDue()
		if due == none || !hasSlice && countRecords(due) > max(budget/changeWork, smallStepRecordCount) {
			break
		}
		m.work.done += recordWork
		m.work.beginStep(m.bounds.maxWorkPerStep)
		performStep(due)
	}
}

func (m *Machine) hasDueWork() bool {
	return m.findRemovableSession() != none || m.findDueLock() != none || m.hasDueRetainedResult() || len(m.quotas.counting) > 0
}
