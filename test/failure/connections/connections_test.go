// Package connections_test checks that gateway-only members let a cell hold more connections than its
// voters can. With -full-size it opens 100,000.
package connections_test

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	voterCount       = 5
	gatewayOnlyCount = 2
	stepTimeout      = 3 * time.Minute
)

func TestMain(m *testing.M) {
	if config := os.Getenv(workerVariable); config == "" {
		m.Run()
	} else if err := runWorker(config); err != nil {
		log.Fatal(err)
	}
}

// workerProcess is the test's end of runWorker.
type workerProcess struct {
	input  io.WriteCloser
	output io.Reader
}

func startWorker(t *testing.T, config workerConfig) (worker workerProcess) {
	t.Helper()
	encodedConfig, err := json.Marshal(config)
	require.NoError(t, err)
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), workerVariable+"="+string(encodedConfig)), os.Stderr
	worker.input, err = command.StdinPipe()
	require.NoError(t, err)
	worker.output, err = command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, worker.input.Close())
		assert.NoError(t, command.Wait())
	})
	return worker
}

// scrapeMetrics returns the metrics of member that have no labels.
func scrapeMetrics(t *testing.T, cell *celltest.Cell, member *localcell.Replica) map[string]float64 {
	t.Helper()
	metrics := map[string]float64{}
	for _, match := range regexp.MustCompile(`(?m)^(\w+) (\S+)$`).FindAllStringSubmatch(cell.FetchPage(member, "/metrics"), -1) {
		var err error
		metrics[match[1]], err = strconv.ParseFloat(match[2], 64)
		require.NoError(t, err)
	}
	return metrics
}

// requireServedClients requires that every client has its connections, its session and its lock.
func requireServedClients(t *testing.T, phase, killedEndpoint string, cell *celltest.Cell, workers []workerProcess, clientCount int) {
	t.Helper()
	startedAt := time.Now()
	for _, worker := range workers {
		fmt.Fprintln(worker.input, phase+"\t"+killedEndpoint)
	}
	for _, worker := range workers {
		var unsafeCount int
		_, err := fmt.Fscanln(worker.output, &unsafeCount)
		require.NoError(t, err, phase)
		require.Zero(t, unsafeCount, "sessions in jeopardy or expired %s", phase)
	}
	connectionCount := 0
	for _, member := range append(cell.WaitForBackups(), cell.WaitForPrimary()) {
		metrics := scrapeMetrics(t, cell, member)
		require.EqualValues(t, clientCount, metrics["lockcell_sessions"])
		connectionCount += int(metrics["lockcell_connections"])
		t.Logf("%s: term %.0f, %.0f connections, %.0f refused, %.0f MB resident", member.Name, metrics["lockcell_term"],
			metrics["lockcell_connections"], metrics["lockcell_refused_connections_total"], metrics["process_resident_memory_bytes"]/1e6)
	}
	require.GreaterOrEqual(t, connectionCount, connectionsPerClient*clientCount)
	t.Logf("%d connections %s; the check took %v", connectionCount, phase, time.Since(startedAt).Round(time.Second))
}

func TestEveryConnectedSessionSurvivesAKillOfThePrimary(t *testing.T) {
	workerCount, clientsPerWorker := celltest.SelectSize(2, 10), celltest.SelectSize(100, 5000)
	clientCount := workerCount * clientsPerWorker
	// The full size is the default under a descriptor limit of 20,000. The voters alone cannot hold all connections.
	limitFlag := fmt.Sprint("--max-connections=", celltest.SelectSize(78, 18_000))
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: voterCount, TLS: true, Arguments: []string{limitFlag}})
	administerCell := func(arguments ...string) {
		celltest.RequireCommand(t, cell, append(arguments, celltest.BuildTLSArguments(cell.OperatorFiles)...)...)
	}
	for range gatewayOnlyCount {
		member, err := cell.AddReplica(celltest.NewContext(t))
		require.NoError(t, err)
		administerCell("member", "add", member.Name, member.PeerAddress, "--gateway-only")
	}
	cell.WaitUntilHealthy()
	administerCell("acl", "set", "/workers", "worker", "read,write,lock")

	config := workerConfig{ClientCount: clientsPerWorker, Endpoints: cell.Endpoints(), TLS: cell.Authority.Issue("worker", pki.RoleClient)}
	workers := make([]workerProcess, workerCount)
	for index := range workers {
		config.Directory = fmt.Sprint("/workers/", index)
		workers[index] = startWorker(t, config)
	}
	requireServedClients(t, "before the kill", "", cell, workers, clientCount)

	primary := cell.WaitForPrimary()
	celltest.KillReplicas(t, primary)
	requireServedClients(t, "after the kill", primary.ClientAddress, cell, workers, clientCount)

	celltest.StartReplicas(t, primary)
	cell.WaitUntilHealthy()
	time.Sleep(wire.DefaultSessionLease) // A session that is no longer renewed ends in this time.
	requireServedClients(t, "one lease after the restart", "", cell, workers, clientCount)
}
