package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// dependsOnMachineLoad selects the conditions that a busy test machine causes.
func dependsOnMachineLoad(conditionName string) bool {
	return strings.HasPrefix(conditionName, wire.SlowConditionPrefix)
}

// waitForConditions waits until the status command reports exactly expectedNames and exits with expectedCode.
func (r commandRunner) waitForConditions(expectedCode int, expectedNames ...string) {
	r.t.Helper()
	celltest.WaitUntil(r.t, func() error {
		result := r.run("status", "--json")
		var actualNames []string
		for _, condition := range parseOutput[cellStatus](r.t, result.stdout).Conditions {
			if !dependsOnMachineLoad(condition.Name) {
				actualNames = append(actualNames, condition.Name)
			}
		}
		if result.exitCode != expectedCode || !slices.Equal(actualNames, expectedNames) {
			return fmt.Errorf("expected exit code %d and conditions %q, got exit code %d and %s", expectedCode, expectedNames, result.exitCode, result.stdout)
		}
		return nil
	})
}

// waitForSingleLogLine waits until the log at path has text exactly once.
func waitForSingleLogLine(t *testing.T, path, text string) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		content, err := os.ReadFile(path)
		if lineCount := strings.Count(string(content), text); err == nil && lineCount != 1 {
			return fmt.Errorf("the log has %q %d times, expected once", text, lineCount)
		}
		return err
	})
}

func TestStorageQuotaIsReportedEverywhere(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{})
	for index := range 24 {
		runner.putFile(fmt.Sprint("/large/", index), strings.Repeat("x", 256<<10))
	}
	setFreeBytes := func(freeBytes uint64) {
		usage := parseOutput[apijson.Usage](t, runner.getOutput("quota", "show", "--json"))
		runner.getOutput("quota", "set", fmt.Sprint("--max-stored-bytes=", usage.StoredBytes+freeBytes))
	}
	runner.waitForConditions(exitSuccess)

	setFreeBytes(1200 << 10)
	runner.waitForConditions(exitSuccess, "storage_quota_near")
	runner.waitForOutput("\n- warning: storage_quota_near: ", "status")

	setFreeBytes(1000)
	runner.runUntilOutcomeIsKnown(strings.Repeat("x", 1000), "put", "/refused").requireExit(exitFailure, "max_stored_bytes")
	usage := parseOutput[apijson.Usage](t, runner.getOutput("quota", "show", "--json"))
	require.Less(t, usage.StoredBytes, usage.Limits.MaxStoredBytes)
	runner.waitForConditions(exitFailure, "storage_quota_reached")
	require.Equal(t, 1, strings.Count(runner.waitForOutput("The cell is degraded", "status").stdout, "\n- storage_quota_reached: "))

	replica := cell.Replicas[0]
	const firstLogLine = "name=storage_quota_reached severity=refusing"
	waitForSingleLogLine(t, replica.LogPath, firstLogLine)
	require.Contains(t, cell.FetchPage(replica, "/metrics"), `lockcell_condition{name="storage_quota_reached",severity="refusing"} 1`)
	conditions := parseOutput[apijson.ReplicaStatus](t, cell.FetchPage(replica, "/v1/status")).Conditions
	conditions = slices.DeleteFunc(conditions, func(condition apijson.HealthCondition) bool { return dependsOnMachineLoad(condition.Name) })
	require.Len(t, conditions, 1)
	status, err := celltest.NewClient(t, client.Config{Endpoints: []string{replica.ClientAddress}}).GetStatus(celltest.NewContext(t))
	require.NoError(t, err)
	status.Conditions = slices.DeleteFunc(status.Conditions, func(condition client.HealthCondition) bool { return dependsOnMachineLoad(condition.Name) })
	require.Equal(t, []client.HealthCondition{{Name: "storage_quota_reached", Message: conditions[0].Message, IsRefusing: true, IsCellWide: true}}, status.Conditions)

	runner.getOutput("rm", "-r", "/large")
	runner.waitForConditions(exitSuccess)
	waitForSingleLogLine(t, replica.LogPath, "name=storage_quota_reached\n")
	waitForSingleLogLine(t, replica.LogPath, firstLogLine)
	for _, match := range regexp.MustCompile(`lockcell_condition{name="(\w+)"`).FindAllStringSubmatch(cell.FetchPage(replica, "/metrics"), -1) {
		require.True(t, dependsOnMachineLoad(match[1]), "condition %s", match[1])
	}
}

func TestStatusReportsSessionAndLockQuotas(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.getOutput("quota", "set", "--max-sessions=5", "--max-lock-claims=5")
	holdLock := func(index int) {
		runner.start("lock", fmt.Sprint("/locks/", index), "--", "sh", "-c", "echo held; exec sleep 600").readLine()
	}
	for index := range 4 {
		holdLock(index)
	}
	runner.waitForConditions(exitSuccess, "session_quota_near", "lock_quota_near")
	holdLock(4)
	runner.start("lock", "/refused", "--", "true").wait().requireExit(exitFailure, "max_sessions")
	runner.waitForConditions(exitFailure, "session_quota_reached", "lock_quota_reached")
	runner.getOutput("quota", "set", "--max-sessions=100")
	runner.start("lock", "/refused", "--", "true").wait().requireExit(exitFailure, "max_lock_claims")
	runner.waitForConditions(exitFailure, "lock_quota_reached")
	runner.getOutput("quota", "set", "--max-lock-claims=100")
	runner.waitForConditions(exitSuccess)
}

func TestStatusCountsDownSuspendedGrants(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	replica, backupPath := cell.Replicas[0], filepath.Join(t.TempDir(), "cell.backup")
	runner.getOutput("backup", "save", backupPath)
	require.NoError(t, replica.Terminate())
	require.NoError(t, os.RemoveAll(replica.DataDirectory))
	commandRunner{t: t}.getOutput("backup", "restore", backupPath, "--data-dir", replica.DataDirectory)
	require.NoError(t, replica.Start())
	runner.getOutput("init")

	runner.waitForConditions(exitFailure, "grants_suspended")
	runner.waitForOutput("grants_suspended: no lock is granted for another 1m", "status")
}

func TestStatusReportsWatchAndConnectionLimits(t *testing.T) {
	t.Parallel()
	const maxConnections = 20
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, Arguments: []string{"--max-watches=3", fmt.Sprint("--max-connections=", maxConnections)}})
	runner.start("watch", "/a")
	runner.start("watch", "/b")
	runner.waitForConditions(exitSuccess, "watch_limit_near")
	runner.start("watch", "/c")
	runner.waitForConditions(exitFailure, "watch_limit_reached")

	var sockets []net.Conn
	connect := func(socketCount int) {
		for range socketCount {
			socket, err := net.Dial("tcp", cell.Replicas[0].ClientAddress)
			require.NoError(t, err)
			sockets = append(sockets, socket)
		}
	}
	connect(maxConnections / 2)
	runner.waitForConditions(exitFailure, "connection_limit_near", "watch_limit_reached")
	connect(maxConnections / 2)
	runner.waitForConditions(exitUnavailable, "connection_limit_reached")
	for _, socket := range sockets {
		require.NoError(t, socket.Close())
	}
	runner.waitForOutput("\n- connection_limit_reached on replica r1: ", "status").requireExit(exitFailure, "")
}

func TestStatusWarnsOfCertificateExpiry(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, TLS: true})
	runner = runner.withFlags(celltest.BuildTLSArguments(cell.Authority.Issue("monitor", pki.RoleClient))...)
	runner.waitForConditions(exitSuccess)

	replica := cell.Replicas[0]
	files := cell.Authority.Issue(replica.Name, pki.RoleReplica)
	pair, err := pki.IssueCertificate(cell.Authority.KeyPair, pki.CertificateRequest{Name: replica.Name, Role: pki.RoleReplica, Validity: 24 * time.Hour})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(files.Certificate, pair.CertificatePEM, 0o600))
	require.NoError(t, os.WriteFile(files.Key, pair.KeyPEM, 0o600))
	require.NoError(t, replica.Terminate())
	replica.Arguments = append(replica.Arguments, celltest.BuildTLSArguments(files)...)
	require.NoError(t, replica.Start())
	runner.waitForConditions(exitSuccess, "certificate_expiring")

	cell.Authority.Reissue(files, replica.Name, pki.RoleReplica)
	runner.waitForConditions(exitSuccess)
}
