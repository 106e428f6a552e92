package checker

import (
	"fmt"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// missedWrite is a read that lacked a write of an earlier revision. The read breaks P3. Unless a later reply
// shows the write again, the write was also lost, which the final audit cannot see once the file is overwritten.
type missedWrite struct {
	occurrence
	revision uint64
}

// recordMiss notes that the read at revision did not find v. A miss of another promise is reported as a loss already.
func (v *fileVersion) recordMiss(promise Promise, read occurrence, revision uint64) {
	v.miss = missedWrite{}
	if promise == Linearizability && revision > v.confirmedRevision {
		v.miss = missedWrite{read, revision}
	}
}

// isShownBy reports whether write, which replaced v, proves that v still existed.
func (v *fileVersion) isShownBy(write *entry) bool {
	if write.getCondition() == wire.Condition_MODIFY_REVISION {
		return write.argument == v.revision
	}
	return write.flags.Has(history.FlagCounter) && v.isCounter && write.value == v.counter+1
}

// reportLostWrite is called when no further reply can show the current version.
func (m *fileModel) reportLostWrite() {
	if v := &m.version; v.miss.exists() {
		m.findings.add(Durability, v.miss.time, listSources(v.miss.source, v.source),
			"the change of revision %d was lost: a read at revision %d lacked it, and no later reply showed it",
			v.revision, v.miss.revision)
	}
}

// findUndecidedPromises returns the promises that cannot count as kept although nothing may prove them violated.
// A violation after a disk fault suggests lost data, and a lost write that is overwritten unread leaves no record.
func (a *analysis) findUndecidedPromises() map[Promise]string {
	for _, restart := range a.run.Restarts {
		if restart.HasDiskFault() && restart.Start < a.findings.latestTime {
			reason := fmt.Sprintf("a violation followed the restart of %s with disk=%s", restart.Replica, restart.Disk)
			return map[Promise]string{Durability: reason, Recovery: reason}
		}
	}
	return nil
}
