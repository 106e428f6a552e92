package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	// cpuPeriod is the kernel's default period of a quota, and minCPUQuota the smallest quota that it accepts.
	cpuPeriod   = 100 * time.Millisecond
	minCPUQuota = time.Millisecond
)

// cpuGroup is a cgroup with a CPU quota. It is a child of the agent's own cgroup, whose limits therefore still apply.
type cpuGroup struct{ directory, threadListName string }

// newCPUGroup creates a group whose processes may use coreCount cores together.
func newCPUGroup(coreCount float64) (*cpuGroup, error) {
	parent, isUnified, err := findOwnCPUGroup()
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(parent, "lockcell-drill-")
	if err != nil {
		return nil, err
	}
	group := &cpuGroup{directory: directory, threadListName: "tasks"}
	quota := max(time.Duration(coreCount*float64(cpuPeriod)), minCPUQuota)
	quotaText := strconv.FormatInt(quota.Microseconds(), 10)
	if isUnified {
		group.threadListName = "cgroup.threads"
		// A cgroup v2 that has processes can pass a controller only to threaded children.
		err = errors.Join(
			group.writeFile("cgroup.type", "threaded"),
			group.writeFile("../cgroup.subtree_control", "+cpu"),
			group.writeFile("cpu.max", quotaText))
	} else {
		err = group.writeFile("cpu.cfs_quota_us", quotaText)
	}
	if err != nil {
		return nil, errors.Join(err, group.remove())
	}
	return group, nil
}

// findOwnCPUGroup returns the directory of the cgroup that controls this process's CPU. isUnified means cgroup v2.
func findOwnCPUGroup() (directory string, isUnified bool, err error) {
	self, err := procfs.Self()
	if err != nil {
		return "", false, err
	}
	groups, err := self.Cgroups()
	if err != nil {
		return "", false, err
	}
	for _, group := range groups {
		if slices.Contains(group.Controllers, "cpu") {
			return filepath.Join(cgroupRoot, "cpu", group.Path), false, nil
		}
	}
	for _, group := range groups {
		if group.HierarchyID == 0 {
			return filepath.Join(cgroupRoot, group.Path), true, nil
		}
	}
	return "", false, fmt.Errorf("no cgroup of process %d has the cpu controller", self.PID)
}

func (g *cpuGroup) writeFile(name, value string) error {
	return os.WriteFile(filepath.Join(g.directory, name), []byte(value), 0o600)
}

func (g *cpuGroup) addProcess(processID int) error {
	return g.writeFile("cgroup.procs", strconv.Itoa(processID))
}

// remove moves the group's processes to its parent, and deletes it.
func (g *cpuGroup) remove() error {
	threadIDs, err := os.ReadFile(filepath.Join(g.directory, g.threadListName))
	for threadID := range strings.FieldsSeq(string(threadIDs)) {
		_ = g.writeFile("../cgroup.procs", threadID) // The thread may have exited.
	}
	return errors.Join(err, os.Remove(g.directory))
}
