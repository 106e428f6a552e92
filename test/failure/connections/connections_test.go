// Package connections_test checks that gateway-only members let a cell hold more connections than its
// voters can. With -full-size it opens 100,000.
package connections_test

import (
	"encoding/json"
	"errors"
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
	page := cell.FetchPage(member, "/metrics")
	for _, match := range regexp.MustCompile(`(?m)^(\w+) (\S+)$`).FindAllStringSubmatch(page, -1) {
		var err error
		metrics[match[1]], err = strconv.ParseFloat(match[2], 64)
		require.NoError(t, err)
	}
	return metrics
}

// requireServedClients requires that every client has its connections, its session and its lock.
func requireServedClients(
	t *testing.T, phase, killedEndpoint string, cell *celltest.Cell, workers []workerProcess, clientCount int,
) {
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
	connectionCount := waitForMembers(t, cell, clientCount)
	t.Logf("%d connections %s; the check took %v", connectionCount, phase, time.Since(startedAt).Round(time.Second))
}

// waitForMembers waits until the running members are ready, and report the sessions and connections of clientCount
// clients. It reads their metrics, because a member at its connection limit refuses a status connection.
func waitForMembers(t *testing.T, cell *celltest.Cell, clientCount int) (connectionCount int) {
	t.Helper()
	var report string
	celltest.WaitUntil(t, func() error {
		connectionCount, report = 0, ""
		for _, member := range cell.Replicas {
			if !member.IsRunning() {
				continue
			}
			metrics := scrapeMetrics(t, cell, member)
			if metrics["lockcell_ready"] != 1 || int(metrics["lockcell_sessions"]) != clientCount {
				return fmt.Errorf("%s reports ready=%v and %v sessions, expected %d", member.Name,
					metrics["lockcell_ready"], metrics["lockcell_sessions"], clientCount)
			}
			connectionCount += int(metrics["lockcell_connections"])
			report += fmt.Sprintf("\n%s: term %.0f, %.0f connections, %.0f refused, %.0f MB resident", member.Name,
				metrics["lockcell_term"], metrics["lockcell_connections"],
				metrics["lockcell_refused_connections_total"], metrics["process_resident_memory_bytes"]/1e6)
		}
		if expected := connectionsPerClient * clientCount; connectionCount < expected {
			return fmt.Errorf("%d connections are open, expected at least %d:%s", connectionCount, expected, report)
		}
		return nil
	})
	t.Log(report)
	return connectionCount
}

// waitForPrimary reads the metrics for the same reason as waitForMembers.
func waitForPrimary(t *testing.T, cell *celltest.Cell) (primary *localcell.Replica) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		for _, primary = range cell.Replicas {
			if metrics := scrapeMetrics(t, cell, primary); metrics["lockcell_is_primary"] == 1 &&
				metrics["lockcell_ready"] == 1 {
				return nil
			}
		}
		return errors.New("no member is a ready primary")
	})
	return primary
}

func TestEveryConnectedSessionSurvivesAKillOfThePrimary(t *testing.T) {
	workerCount, clientsPerWorker := celltest.SelectSize(2, 10), celltest.SelectSize(100, 5000)
	clientCount := workerCount * clientsPerWorker
	// The full size is the default under a descriptor limit of 20,000. The voters alone cannot hold all connections.
	limitFlag := fmt.Sprint("--max-connections=", celltest.SelectSize(78, 18_000))
	cell := celltest.StartProcesses(t,
		celltest.Options{ReplicaCount: voterCount, TLS: true, Arguments: []string{limitFlag}})
	for range gatewayOnlyCount {
		member, err := cell.AddReplica(celltest.NewContext(t))
		require.NoError(t, err)
		celltest.RequireCommand(t, cell, "member", "add", member.Name, member.PeerAddress, "--gateway-only")
	}
	cell.WaitUntilHealthy()
	celltest.RequireCommand(t, cell, "acl", "set", "/workers", "worker", "read,write,lock")

	config := workerConfig{
		ClientCount: clientsPerWorker, Endpoints: cell.Endpoints(), TLS: cell.Authority.Issue("worker", pki.RoleClient),
	}
	workers := make([]workerProcess, workerCount)
	for index := range workers {
		config.Directory = fmt.Sprint("/workers/", index)
		workers[index] = startWorker(t, config)
	}
	requireServedClients(t, "before the kill", "", cell, workers, clientCount)

	primary := waitForPrimary(t, cell)
	celltest.KillReplicas(t, primary)
	requireServedClients(t, "after the kill", primary.ClientAddress, cell, workers, clientCount)

	require.NoError(t, primary.Start())
	celltest.WaitUntil(t, func() error {
		_, err := cell.TryFetchPage(primary, "/readyz")
		return err
	})
	time.Sleep(wire.DefaultSessionLease) // A session that is no longer renewed ends in this time.
	requireServedClients(t, "one lease after the restart", "", cell, workers, clientCount)
}
