package state

// sessionsPerTimer adjacent records share one timer, for the earliest of their deadlines. Reading
// them in sequence costs less than moving a timer for each through the heap.
const sessionsPerTimer = 32

func (t *sessionTable) getTimer(r reference) timer {
	s := t.get(r)
	return timer{deadline: s.deadline, id: s.id, target: r}
}

// scheduleExpiry takes a new session. Its deadline may rise afterwards without another call.
func (t *sessionTable) scheduleExpiry(r reference) {
	if int(r/sessionsPerTimer) == len(t.groupTimers) {
		t.groupTimers = append(t.groupTimers, timer{})
	}
	if added, valid := t.getTimer(r), &t.groupTimers[r/sessionsPerTimer]; valid.target == none || added.precedes(*valid) {
		*valid = added
		t.timers.add(added)
	}
}

// buildTimers schedules the expiry of all loaded sessions.
func (t *sessionTable) buildTimers() {
	t.groupTimers = make([]timer, t.newest/sessionsPerTimer+1)
	for group := range reference(len(t.groupTimers)) {
		if earliest, exists := t.updateGroupTimer(group); exists {
			t.timers.add(earliest)
		}
	}
}

// refreshTimer is the argument of timerHeap.findDue.
func (t *sessionTable) refreshTimer(due timer) (timer, bool) {
	group := due.target / sessionsPerTimer
	if t.groupTimers[group] != due {
		return timer{}, false
	}
	return t.updateGroupTimer(group)
}

// updateGroupTimer returns false if group has no session, other than those in the removalTable.
func (t *sessionTable) updateGroupTimer(group reference) (earliest timer, exists bool) {
	for r := group * sessionsPerTimer; r < (group+1)*sessionsPerTimer && r <= t.newest; r++ {
		if r == none {
			continue
		}
		if candidate := t.getTimer(r); candidate.id != 0 && t.get(r).endCause == 0 && (!exists || candidate.precedes(earliest)) {
			earliest, exists = candidate, true
		}
	}
	t.groupTimers[group] = earliest
	return earliest, exists
}
