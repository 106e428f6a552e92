package txn

import "math"

// One request or timer can cause far more work than its size suggests: the end of a session, or a
// release with a long queue. That work proceeds in steps, each of which stops at Bounds.MaxWorkPerStep and
// stores that it is unfinished. Later entries continue it in their expiry batches.
//
// Work is counted in units that depend only on the log. One takes 1 to 5 microseconds.
const (
	// recordWork is the deletion of a record with a short key.
	recordWork = 1
	// ChangeWork is a change that needs a lookup, such as that of a file or a claim.
	ChangeWork           = 4
	pathBytesPerWorkUnit = 32
	// UnlimitedWork is the budget of a step that must complete.
	UnlimitedWork = math.MaxInt / 2
)

// WorkCounter counts the work of one phase of an entry. The current step ends when done reaches stepEnd.
type WorkCounter struct {
	done, stepEnd int
}

// BeginStep starts a step that ends after maxWork units.
func (c *WorkCounter) BeginStep(maxWork int) { c.stepEnd = c.done + maxWork }

// IsStepOver reports whether the current step has used its units.
func (c *WorkCounter) IsStepOver() bool { return c.done >= c.stepEnd }

// AddChange counts a change that needs a lookup, of a file or a claim whose path has pathBytes.
func (c *WorkCounter) AddChange(pathBytes int) { c.done += ChangeWork + pathBytes/pathBytesPerWorkUnit }

// AddDeletion counts the deletion of a record with a short key.
func (c *WorkCounter) AddDeletion() { c.done += recordWork }

// BeginPhase starts the count of the commands of an entry, or of one kind of its expiries.
func (c *WorkCounter) BeginPhase() { c.done = 0 }

// GetDone returns the work of the current phase.
func (c *WorkCounter) GetDone() int { return c.done }

// HasCommandBudget is true until the commands of the current entry have caused one full step of work.
func (t *Txn) HasCommandBudget() bool { return t.Work.done < t.getMaxWorkPerStep() }

// BeginCommandStep always allows one change, so that a release hands its lock to the next waiter.
func (t *Txn) BeginCommandStep() {
	if t.HasCommandBudget() {
		t.Work.BeginStep(t.getMaxWorkPerStep())
	} else {
		t.Work.BeginStep(1)
	}
}
