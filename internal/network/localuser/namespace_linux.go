package localuser

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
)

const defaultOverflowUserID = 65534

// checkUserNamespace returns an error if other users can appear under a permitted user ID. The kernel reports every
// user without a mapping in this process's user namespace as the overflow user; see user_namespaces(7).
func (c *Checker) checkUserNamespace() error {
	overflowUserID := readOverflowUserID()
	if !c.isPermitted(overflowUserID) || areAllUsersMapped() {
		return nil
	}
	return fmt.Errorf("in this user namespace, other users also appear as user ID %d", overflowUserID)
}

func readOverflowUserID() uint32 {
	text, _ := os.ReadFile("/proc/sys/kernel/overflowuid") // A sandbox can hide /proc/sys.
	userID, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 32)
	if err != nil {
		return defaultOverflowUserID
	}
	return uint32(userID)
}

// areAllUsersMapped returns false if the mapping is unreadable.
func areAllUsersMapped() bool {
	mapping, _ := os.ReadFile("/proc/self/uid_map")
	var insideID, outsideID, userCount uint32
	_, err := fmt.Sscan(string(mapping), &insideID, &outsideID, &userCount)
	return err == nil && userCount == math.MaxUint32
}
