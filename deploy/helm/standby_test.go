package helm_test

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	standbyRelease  = "west"
	standbyCount    = 3
	standbySelector = "app.kubernetes.io/instance=" + standbyRelease
)

func runInStandby(t *testing.T, arguments ...string) {
	t.Helper()
	command := []string{"exec", "--namespace", namespace, standbyRelease + "-voter-0-0", "--", "lockcell"}
	runProgram(t, "kubectl", append(command, arguments...)...)
}

// deployStandbyRelease installs or upgrades the second release.
func deployStandbyRelease(t *testing.T, standbyOf string, memoryMiB int) {
	t.Helper()
	runProgram(t, "helm", "upgrade", "--install", standbyRelease, "lockcell", "--namespace="+namespace,
		"--set-literal=standbyOf="+standbyOf,
		fmt.Sprintf("--set=voters.count=%d,voters.coreCount=1,voters.memoryMiB=%d", standbyCount, memoryMiB))
}

func readPeers(t *testing.T, releaseName string) string {
	t.Helper()
	notes := runProgram(t, "helm", "get", "notes", releaseName, "--namespace="+namespace)
	return regexp.MustCompile(`standbyOf: (\S+)`).FindStringSubmatch(notes)[1]
}

// waitForRows repeats a lockcell command in the first voter of a release until its output has expectedCount matches.
func waitForRows(t *testing.T, releaseName, command, pattern string, expectedCount int) {
	t.Helper()
	arguments := []string{"exec", "--namespace", namespace, releaseName + "-voter-0-0", "--", "lockcell"}
	celltest.WaitUntil(t, func() error {
		output, err := tryProgram(t, "", "kubectl", append(arguments, strings.Fields(command)...)...)
		if len(regexp.MustCompile(pattern).FindAllString(output, -1)) != expectedCount {
			return errors.Join(fmt.Errorf("expected %d rows with %q:\n%s", expectedCount, pattern, output), err)
		}
		return nil
	})
}

func (c *cluster) testStandbyRelease(t *testing.T) {
	standbyOf := readPeers(t, release)
	deployStandbyRelease(t, standbyOf, 500)
	runProgram(t, "./issue-certificates.sh", namespace, standbyRelease)
	c.waitForSelectedPods(t, standbySelector, standbyCount, (*pod).isReady)
	deployStandbyRelease(t, standbyOf, 600)
	runProgram(t, "./roll-voters.sh", namespace, standbyRelease)
	waitForRows(t, release, "member list", `standby +caught-up`, standbyCount)

	for _, member := range c.kubelet.listProcesses("voter", "gateway") {
		if !strings.HasPrefix(member.pod.Metadata.Name, standbyRelease) {
			_ = c.kubelet.runLocked(func() error {
				member.isUnreachable = true
				member.stop(syscall.SIGKILL)
				return nil
			})
		}
	}
	runInStandby(t, "promote")
	runInStandby(t, "stat", "/written-without-zone-b")

	// The release becomes an ordinary one.
	deployStandbyRelease(t, "", 600)
	runProgram(t, "./roll-voters.sh", namespace, standbyRelease)
	runInStandby(t, "put", "/written-after-the-promotion")

	_ = c.kubelet.runLocked(func() error { // The kubelet starts the voters again.
		maps.DeleteFunc(c.kubelet.processes, func(name string, _ *podProcess) bool {
			return strings.HasPrefix(name, release+"-voter-")
		})
		return nil
	})
	waitForRows(t, release, "status", `voter-. +replaced`, voterCount)
	runHelm(t, "upgrade", "--set=gateways.enabled=false,backup.claimName=",
		"--set-literal=standbyOf="+readPeers(t, standbyRelease))
	runProgram(t, "kubectl", "delete", "pods", "--namespace="+namespace, "--wait=false",
		"--selector=app.kubernetes.io/component=voter,app.kubernetes.io/instance="+release)
	waitForRows(t, standbyRelease, "member list", `standby +caught-up`, voterCount)
}
