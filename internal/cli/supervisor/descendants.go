package supervisor

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// processIdentity names one process, even after the kernel has reused its ID.
type processIdentity struct {
	// id is the argument for system calls.
	id       int
	procID   procID
	parentID procID
	// startTime is 0 if /proc hides the process.
	startTime       uint64
	hasDetectorName bool
}

func (p processIdentity) isSameProcess(other processIdentity) bool {
	return p.id == other.id && (p.startTime == other.startTime || p.startTime == 0 || other.startTime == 0)
}

// trackDescendants makes orphaned descendants children of this process, and returns the table that lists them.
func trackDescendants() (*processTable, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("become a subreaper: %w", err)
	}
	table, err := openProcessTable()
	if err != nil {
		return nil, fmt.Errorf("the command was not started, because its processes could not be ended reliably: %w", err)
	}
	return table, nil
}

// listDescendants returns the descendants of this process, each parent before its children, without the
// subtrees of excluded. It may miss a process that is created or reparented during the call. It also misses a hidden
// child of a hidden parent, until that parent exits and this process adopts the child. A caller that kills the listed
// processes until none is left therefore reaches all.
func (t *processTable) listDescendants(excluded ...processIdentity) []processIdentity {
	getChildrenByParent := sync.OnceValue(t.scanAllProcesses)
	var descendants []processIdentity
	appendChildren := func(parentID procID, isParentHidden bool) {
		childIDs := t.readChildren(parentID)
		if isParentHidden || !t.hasChildrenFiles {
			childIDs = getChildrenByParent()[parentID]
		}
		for _, childID := range childIDs {
			stat, isReadable := t.readStat(childID)
			child := processIdentity{id: t.getLocalID(childID), procID: childID, parentID: parentID, startTime: stat.startTime}
			child.hasDetectorName = stat.hasDetectorName
			exists := child.id != 0 && (isReadable || t.hasProcess(child))
			if exists && !slices.ContainsFunc(excluded, child.isSameProcess) {
				descendants = append(descendants, child)
			}
		}
	}
	appendChildren(t.selfID, false)
	for index := 0; index < len(descendants); index++ { //nolint:intrange // The loop appends to descendants.
		appendChildren(descendants[index].procID, descendants[index].startTime == 0)
	}
	return descendants
}

// hasProcess reports whether the ID of process still belongs to it.
func (t *processTable) hasProcess(process processIdentity) bool {
	stat, isReadable := t.readStat(process.procID)
	if isReadable && process.startTime != 0 {
		return stat.startTime == process.startTime
	}
	if errors.Is(syscall.Kill(process.id, 0), syscall.ESRCH) { // readChildren would read a file for each thread of the parent.
		return false
	}
	return slices.Contains(t.readChildren(process.parentID), process.procID) ||
		slices.Contains(t.readChildren(t.selfID), process.procID)
}

// signalProcesses skips the processes that have exited, and reports whether the kernel denied the
// permission to signal one.
func (t *processTable) signalProcesses(processes []processIdentity, signal syscall.Signal) (isDenied bool) {
	for _, process := range processes {
		handle, _ := os.FindProcess(process.id) // It opens a pidfd, and never fails on Unix.
		if t.hasProcess(process) {
			isDenied = os.IsPermission(handle.Signal(signal)) || isDenied
		}
		_ = handle.Release() // It fails only on Windows.
	}
	return isDenied
}
