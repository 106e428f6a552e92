package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// processIdentity names one process, even after the kernel has reused its ID.
type processIdentity struct {
	id        int
	startTime uint64
}

// becomeSubreaper makes orphaned descendants children of this process.
func becomeSubreaper() error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	return nil
}

func identifyProcess(processID int) (processIdentity, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return processIdentity{}, err
	}
	stat, err := process.Stat()
	return processIdentity{id: processID, startTime: stat.Starttime}, err
}

// listDescendants returns the descendants of this process, each parent before its children, without the
// subtrees of excluded. It may miss a process that is created or reparented during the call.
func listDescendants(excluded ...processIdentity) []processIdentity {
	listChildren := readChildren
	if _, err := os.Stat("/proc/thread-self/children"); err != nil { // The kernel lacks CONFIG_PROC_CHILDREN.
		childrenByParent := scanAllProcesses()
		listChildren = func(parentID int) []int { return childrenByParent[parentID] }
	}
	var descendants []processIdentity
	for queue := listChildren(os.Getpid()); len(queue) > 0; queue = queue[1:] {
		if process, err := identifyProcess(queue[0]); err == nil && !slices.Contains(excluded, process) {
			descendants = append(descendants, process)
			queue = append(queue, listChildren(process.id)...)
		}
	}
	return descendants
}

// readChildren ignores errors, which say that a thread of the parent has exited.
func readChildren(parentID int) []int {
	var childIDs []int
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", parentID))
	for _, path := range paths {
		content, _ := os.ReadFile(path + "/children")
		for field := range strings.FieldsSeq(string(content)) {
			if childID, err := strconv.Atoi(field); err == nil {
				childIDs = append(childIDs, childID)
			}
		}
	}
	return childIDs
}

func scanAllProcesses() (childrenByParent map[int][]int) {
	childrenByParent = make(map[int][]int)
	processes, _ := procfs.AllProcs() // The supervisor is started through /proc, so it is mounted.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			childrenByParent[stat.PPID] = append(childrenByParent[stat.PPID], process.PID)
		}
	}
	return childrenByParent
}

// signalProcesses skips the processes that have exited, and reports whether the kernel denied the
// permission to signal one.
func signalProcesses(processes []processIdentity, signal syscall.Signal) (isDenied bool) {
	for _, process := range processes {
		handle, _ := os.FindProcess(process.id) // It opens a pidfd, and never fails on Unix.
		if current, err := identifyProcess(process.id); err == nil && current == process {
			isDenied = os.IsPermission(handle.Signal(signal)) || isDenied
		}
		_ = handle.Release() // It fails only on Windows.
	}
	return isDenied
}
