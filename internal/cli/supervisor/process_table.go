package supervisor

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// procID is a process ID as /proc shows it. It differs from the ID that system calls take if /proc was mounted in
// an outer PID namespace, as under "unshare --pid --fork".
type procID int

// processTable reads /proc. With the mount option hidepid, the files of a process that has gained privileges are
// unreadable, so a failed read never proves that a process has exited.
type processTable struct {
	// root keeps its content if another file system is mounted on /proc.
	root   *os.Root
	selfID procID
	// namespaceDepth is the distance from the PID namespace of /proc to that of this process.
	namespaceDepth int
	// hasChildrenFiles says that the kernel has CONFIG_PROC_CHILDREN. Those files also list hidden children.
	hasChildrenFiles bool
}

// openProcessTable fails unless every child of this process can be found in /proc.
func openProcessTable() (*processTable, error) {
	root, err := os.OpenRoot("/proc")
	if err != nil {
		return nil, err
	}
	selfName, err := root.Readlink("self")
	if err != nil {
		return nil, fmt.Errorf("find this process in /proc: %w", err)
	}
	selfID, err := strconv.Atoi(selfName)
	if err != nil {
		return nil, fmt.Errorf("parse the target of /proc/self: %w", err)
	}
	table := &processTable{root: root, selfID: procID(selfID)}
	table.namespaceDepth = max(len(table.readNamespaceIDs(table.selfID))-1, 0)
	_, err = root.Stat("thread-self/children")
	table.hasChildrenFiles = err == nil

	switch {
	case table.getLocalID(table.selfID) != os.Getpid(), table.namespaceDepth > 0 && mayHideProcesses():
		return nil, errors.New("/proc belongs to another PID namespace and does not show every process; " +
			"mount it in this namespace, as 'unshare --mount-proc' does")
	case !table.hasChildrenFiles && mayHideProcesses():
		return nil, errors.New("/proc is mounted with hidepid, and the kernel lacks CONFIG_PROC_CHILDREN")
	}
	return table, nil
}

func mayHideProcesses() bool {
	mounts, err := procfs.GetMounts()
	return err != nil || slices.ContainsFunc(mounts, func(mount *procfs.MountInfo) bool {
		return mount.MountPoint == "/proc" && mount.SuperOptions["hidepid"] != ""
	})
}

// readStatusField returns the value of a line in /proc/ID/status, or "" if it is unreadable.
func (t *processTable) readStatusField(id procID, name string) string {
	status, _ := t.root.ReadFile(fmt.Sprintf("%d/status", id))
	_, rest, _ := strings.Cut("\n"+string(status), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// readNamespaceIDs returns the IDs of a process, from the PID namespace of /proc to its own.
func (t *processTable) readNamespaceIDs(id procID) []int {
	return parseIDs[int](t.readStatusField(id, "NSpid"))
}

// getLocalID returns the ID of a descendant in the PID namespace of this process, or 0 if it has exited.
func (t *processTable) getLocalID(id procID) int {
	if t.namespaceDepth == 0 {
		return int(id)
	}
	ids := t.readNamespaceIDs(id)
	if len(ids) <= t.namespaceDepth {
		return 0
	}
	return ids[t.namespaceDepth]
}

// processStat has fields of /proc/ID/stat.
type processStat struct {
	parentID        procID
	startTime       uint64
	hasDetectorName bool
}

func (t *processTable) readStat(id procID) (stat processStat, isReadable bool) {
	// These indexes count from the end of the process name, which may contain any character.
	const parentIndex, startTimeIndex = 1, 19
	content, _ := t.root.ReadFile(fmt.Sprintf("%d/stat", id))
	line := string(content)
	fields := strings.Fields(line[strings.LastIndex(line, ")")+1:])
	if len(fields) <= startTimeIndex {
		return processStat{}, false
	}
	stat.hasDetectorName = strings.Contains(line, " ("+detectorProgram+") ")
	_, err := fmt.Sscan(fields[parentIndex]+" "+fields[startTimeIndex], &stat.parentID, &stat.startTime)
	return stat, err == nil
}

// readChildren returns nothing for a parent that is hidden or has exited.
func (t *processTable) readChildren(parentID procID) []procID {
	var childIDs []procID
	for _, threadID := range t.listIDs(fmt.Sprintf("%d/task", parentID)) {
		content, _ := t.root.ReadFile(fmt.Sprintf("%d/task/%d/children", parentID, threadID))
		childIDs = append(childIDs, parseIDs[procID](string(content))...)
	}
	return childIDs
}

// scanAllProcesses omits the hidden processes.
func (t *processTable) scanAllProcesses() (childrenByParent map[procID][]procID) {
	childrenByParent = make(map[procID][]procID)
	for _, id := range t.listIDs(".") {
		if stat, isReadable := t.readStat(id); isReadable {
			childrenByParent[stat.parentID] = append(childrenByParent[stat.parentID], id)
		}
	}
	return childrenByParent
}

// listIDs returns the numeric names in a directory, or nothing if it is unreadable.
func (t *processTable) listIDs(path string) []procID {
	directory, err := t.root.Open(path)
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	return parseIDs[procID](strings.Join(names, " "))
}

// parseIDs returns the words of text that are numbers.
func parseIDs[ID ~int](text string) []ID {
	var ids []ID
	for word := range strings.FieldsSeq(text) {
		if id, err := strconv.Atoi(word); err == nil {
			ids = append(ids, ID(id))
		}
	}
	return ids
}
