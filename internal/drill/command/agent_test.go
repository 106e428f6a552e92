package command_test

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/rpc"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func createTokenFile(t *testing.T) string {
	t.Helper()
	return writeFile(t, rand.Text()+rand.Text())
}

// startAgents starts one agent for each role and returns the flags of a runner that uses them.
func startAgents(t *testing.T, roles ...string) (agents []*drillProcess, flags []string) {
	t.Helper()
	tokenPath := createTokenFile(t)
	var inventory []byte
	for _, role := range roles {
		started, address := startAgent(t, tokenPath)
		agents, inventory = append(agents, started), fmt.Appendf(inventory, "%s %s\n", role, address)
	}
	return agents, []string{"--token-file", tokenPath, "--inventory", writeFile(t, string(inventory))}
}

func TestAgentsCleanUpAndServeTheNextRun(t *testing.T) {
	t.Parallel()
	agents, flags := startAgents(t, "replica", "replica,worker", "worker")
	killed := startRunner(t, blockedScript, flags...)
	killed.waitForOutput("> wait")
	require.NoError(t, killed.Kill())
	for _, started := range agents {
		started.waitForNoDescendants()
		celltest.WaitUntil(t, func() error { return os.Remove(started.directory) }) // succeeds once it is empty
	}

	runner := startRunner(t, "startnodes 3; spawn counter 6; partition primary; waitprimary; heal; waithealthy; stopnode primary mode=silent; waitprimary", flags...)
	result := runner.requireVerdict(report.VerdictPassed)
	require.GreaterOrEqual(t, result.Failovers, 2)
	require.Positive(t, result.ClockUncertaintyMs)
	require.FileExists(t, filepath.Join(runner.directory, "logs", "r3.log"))
}

func TestLostAgentIsInconclusive(t *testing.T) {
	t.Parallel()
	agents, flags := startAgents(t, "replica", "worker", "worker")
	runner := startRunner(t, blockedScript, flags...)
	runner.waitForOutput("> wait")
	require.NoError(t, agents[2].Kill())
	runner.requireVerdict(report.VerdictInconclusive)
	agents[2].waitForNoDescendants()
}

func TestAgentRejectsOtherTokensAndUntypedInput(t *testing.T) {
	t.Parallel()
	tokenPath := createTokenFile(t)
	_, address := startAgent(t, tokenPath)
	dialAgent := func(tokenPath string) *rpc.Client {
		tlsConfig, err := control.LoadTLSConfig(tokenPath)
		require.NoError(t, err)
		tlsConfig.VerifyConnection = nil // leaves the rejection to the agent
		conn, err := tls.Dial("tcp", address, tlsConfig)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return rpc.NewClient(conn)
	}
	_, err := agent.ReadClock.Call(t.Context(), dialAgent(createTokenFile(t)), control.Empty{})
	require.ErrorIs(t, err, control.ErrDisconnected)

	runner := startRunner(t, "startnodes 1", "--token-file", createTokenFile(t), "--inventory", writeFile(t, "replica "+address))
	require.Error(t, runner.Wait())
	require.Contains(t, runner.readOutput(), control.ErrTokenMismatch.Error())

	client := dialAgent(tokenPath)
	request := agent.OpenRequest{ProtocolVersion: agent.ProtocolVersion, System: system.Lockcell, Host: "a b"}
	_, err = agent.OpenRun.Call(t.Context(), client, request)
	require.ErrorContains(t, err, "is not a host name")
	request.Host, request.ServeOptions = agent.LoopbackHost, map[string]string{"data-dir": t.TempDir()}
	_, err = agent.OpenRun.Call(t.Context(), client, request)
	require.NoError(t, err)
	_, err = agent.CreateReplica.Call(t.Context(), client, agent.CreateReplicaRequest{})
	require.ErrorContains(t, err, "unknown option serve.data-dir")
}
