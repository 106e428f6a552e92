package cli

import (
	"fmt"
	"net"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/health"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/pkitest"
)

func TestInitWaitsForAllReplicasAndRunsOnce(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{SkipInitialization: true, InjectsFaults: true})
	// A replica that started before its peers reports them as silent until it dials again.
	runner.waitForOutput("run 'lockcell init'", "status").requireExit(exitUnavailable, "")
	require.NoError(t, cell.Replicas[0].Kill())
	initialization := runner.start("init", "--floor=1000")
	require.Contains(t, runner.run("status").requireExit(exitUnavailable, ""), "belong to no cell")
	require.NoError(t, cell.Replicas[0].Start())
	require.Contains(t, initialization.readLine(), "with 3 replicas")
	initialization.wait().requireExit(exitSuccess, "")

	require.EqualValues(t, 1001, runner.putFile("/a", "kept").Revision)
	runner.run("init").requireExit(exitFailure, "Nothing was changed")
	require.Equal(t, "kept", runner.getOutput("get", "/a"))
}

func TestStatusNamesTheCause(t *testing.T) {
	cell, runner := startStableCell(t)
	report := parseOutput[health.Report](t, runner.waitForOutput(health.StateHealthy, "status", "--json").requireExit(exitSuccess, ""))
	require.Equal(t, cell.WaitForPrimary().Name, report.Primary)

	otherCell := celltest.Start(t, celltest.Options{ReplicaCount: 1})
	require.Contains(t, runner.run("status", "--endpoints", otherCell.Endpoints()[0]).requireExit(exitFailure, ""), "belongs to cell")

	backups := cell.WaitForBackups()
	require.NoError(t, backups[0].Kill())
	backupRunner := commandRunner{t: t, flags: []string{"--endpoints=" + backups[1].ClientAddress}}
	backupRunner.waitForOutput("the primary cannot reach replica "+backups[0].Name, "status").requireExit(exitFailure, "")
	require.NoError(t, backups[1].Kill())
	cause := fmt.Sprintf("no majority: 1 of 3 voters answer with their data, and 2 are required; start or reconnect %s, %s", backups[0].Name, backups[1].Name)
	runner.waitForOutput(cause, "status").requireExit(exitUnavailable, "")
}

func TestDevCellLeavesNothingBehind(t *testing.T) {
	dev := commandRunner{t: t}.start("dev", "--replicas=3", "--base-port=0", "--json")
	replicas := parseOutput[struct{ Replicas []devReplica }](t, dev.readLine()).Replicas
	require.Len(t, replicas, 3)
	require.NoError(t, syscall.Kill(replicas[0].ProcessID, syscall.SIGKILL))
	commandRunner{t: t, flags: []string{"--endpoints=" + replicas[1].ClientAddress}}.putFile("/a", "")

	require.NoError(t, dev.Process.Signal(syscall.SIGINT))
	dev.wait().requireExit(exitSuccess, "")
	require.NoError(t, checkExited([]int{replicas[1].ProcessID, replicas[2].ProcessID}))
	require.NoDirExists(t, filepath.Dir(replicas[0].LogFile))
}

func TestDevStartsGateways(t *testing.T) {
	dev := commandRunner{t: t}.start("dev", "--replicas=1", "--gateways=2", "--base-port=0", "--json")
	gateways := parseOutput[struct{ Gateways []devReplica }](t, dev.readLine()).Gateways
	require.Len(t, gateways, 2)
	runner := commandRunner{t: t, flags: []string{"--endpoints=" + gateways[1].ClientAddress}}
	runner.putFile("/a", "")
	require.Regexp(t, `(?s)g1 .*gateway-only.*g2 .*gateway-only`, runner.getOutput("member", "list"))

	require.NoError(t, dev.Process.Signal(syscall.SIGINT))
	dev.wait().requireExit(exitSuccess, "")
	require.NoError(t, checkExited([]int{gateways[0].ProcessID, gateways[1].ProcessID}))
}

func TestDevRejectsBusyPortAndChangedLayout(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	basePort := listener.Addr().(*net.TCPAddr).Port - 1
	commandRunner{t: t}.start("dev", fmt.Sprint("--base-port=", basePort)).wait().requireExit(exitFailure, "another --base-port")

	flags := devFlags{replicaCount: 3, basePort: basePort, dataDirectory: t.TempDir()}
	require.NoError(t, flags.recordLayout())
	require.NoError(t, flags.recordLayout())
	flags.replicaCount = 5
	require.ErrorContains(t, flags.recordLayout(), "created with --replicas 3")
}

func TestAccessRuleCommands(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{TLS: true})
	operator := runner.withFlags(celltest.BuildTLSArguments(cell.Authority.Issue("admin", pki.RoleOperator))...)
	worker := runner.withFlags(celltest.BuildTLSArguments(cell.Authority.Issue("worker", pki.RoleClient))...)
	worker.runUntilOutcomeIsKnown("", "put", "/dispatch/a").requireExit(exitAccessDenied, "lockcell acl set")
	operator.getOutput("acl", "set", "/dispatch", "worker", "read, WRITE,lock")
	require.Regexp(t, `/dispatch +worker +read,write,lock\n`, operator.getOutput("acl", "ls"))
	worker.start("lock", "/dispatch/l", "--", "sh", "-c", `"$BINARY" put /dispatch/a`).wait().requireExit(exitSuccess, "")
	worker.runUntilOutcomeIsKnown("", "acl", "set", "/", "worker", "admin").requireExit(exitAccessDenied, "")
	worker.runUntilOutcomeIsKnown("", "member", "remove", "r1").requireExit(exitAccessDenied, "")

	operator.run("acl", "rm", "/dispatch", "wroker").requireExit(exitNotFound, "has no rule")
	operator.getOutput("acl", "rm", "/dispatch", "worker")
	worker.run("get", "/dispatch/a").requireExit(exitAccessDenied, "")

	foreign := runner.withFlags(celltest.BuildTLSArguments(pkitest.NewAuthority(t).Issue("admin", pki.RoleOperator))...)
	for _, unauthenticated := range []commandRunner{foreign, runner} {
		unauthenticated.run("get", "/dispatch/a").requireExit(exitAccessDenied, "--tls-ca")
		unauthenticated.run("status").requireExit(exitAccessDenied, "--tls-ca")
	}
}

func TestQuotaCommands(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	runner.putFile("/a", "")
	runner.getOutput("quota", "set", "--max-stored-bytes=1", "--result-retention=1h")
	limits := parseOutput[apijson.Usage](t, runner.getOutput("quota", "show", "--json")).Limits
	require.Equal(t, []uint64{1, 3600}, []uint64{limits.MaxStoredBytes, limits.ResultRetentionSeconds})
	runner.runUntilOutcomeIsKnown("", "put", "/b").requireExit(exitFailure, "lockcell quota set")
	runner.getOutput("rm", "/a")
	runner.getOutput("quota", "set", "--max-stored-bytes=1000000")
	runner.putFile("/b", "")
}

func TestMemberCommands(t *testing.T) {
	cell, runner := startStableCell(t)
	runner.waitForOutput(health.StateHealthy, "status")
	backups := cell.WaitForBackups()
	require.Contains(t, runner.getOutput("member", "check-stop", backups[0].Name), backups[0].Name+" can be stopped")
	runner.getOutput("member", "transfer-primary", backups[0].Name)
	require.Equal(t, backups[0], cell.WaitForPrimary())

	added, err := cell.AddReplica(celltest.NewContext(t))
	require.NoError(t, err)
	runner.getOutput("member", "add", added.Name+"="+added.PeerAddress)
	cell.WaitUntilHealthy()
	require.Len(t, parseOutput[apijson.ReplicaStatus](t, runner.getOutput("member", "list", "--json")).Members, 4)
	require.NotContains(t, runner.getOutput("member", "remove", added.Name), added.Name)

	require.NoError(t, backups[1].Kill())
	runner.waitForOutput("unreachable", "member", "list")
	runner.run("member", "check-stop", backups[0].Name).requireExit(exitFailure, "majority")
}
