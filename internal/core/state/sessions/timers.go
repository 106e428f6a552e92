package sessions

import "github.com/rookline/lockcell/internal/core/state/slab"

// CountPerTimer adjacent records share one timer, for the earliest of their deadlines. Reading
// them in sequence costs less than moving a timer for each through the heap.
const CountPerTimer = 32

func (t *Table) getTimer(r slab.Reference) slab.Timer {
	s := t.Get(r)
	return slab.Timer{Deadline: s.Deadline, ID: s.ID, Target: r}
}

// scheduleExpiry takes a new session. Its deadline may rise afterwards without another call.
func (t *Table) scheduleExpiry(r slab.Reference) {
	if int(r/CountPerTimer) == len(t.groupTimers) {
		t.groupTimers = append(t.groupTimers, slab.Timer{})
	}
	if added, valid := t.getTimer(r), &t.groupTimers[r/CountPerTimer]; valid.Target == slab.None ||
		added.Precedes(*valid) {
		*valid = added
		t.timers.Add(added)
	}
}

// buildTimers schedules the expiry of all loaded sessions.
func (t *Table) buildTimers() {
	t.groupTimers = make([]slab.Timer, t.records.GetNewest()/CountPerTimer+1)
	for group := range slab.Reference(len(t.groupTimers)) {
		if earliest, exists := t.updateGroupTimer(group); exists {
			t.timers.Add(earliest)
		}
	}
}

// refreshTimer is the argument of TimerHeap.FindDue.
func (t *Table) refreshTimer(due slab.Timer) (slab.Timer, bool) {
	group := due.Target / CountPerTimer
	if t.groupTimers[group] != due {
		return slab.Timer{}, false
	}
	return t.updateGroupTimer(group)
}

// updateGroupTimer returns false if group has no session, other than those in the removalTable.
func (t *Table) updateGroupTimer(group slab.Reference) (earliest slab.Timer, exists bool) {
	for r := group * CountPerTimer; r < (group+1)*CountPerTimer && r <= t.records.GetNewest(); r++ {
		if r == slab.None {
			continue
		}
		if candidate := t.getTimer(r); candidate.ID != 0 && t.Get(r).endCause == 0 &&
			(!exists || candidate.Precedes(earliest)) {
			earliest, exists = candidate, true
		}
	}
	t.groupTimers[group] = earliest
	return earliest, exists
}
