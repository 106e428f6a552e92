package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	replicaCount      = 5
	workerSlotCount   = 3
	maxReportsPerRule = 3
)

var (
	durationFlag = flag.Duration("audit.duration", 20*time.Second, "how long to inject faults, at most about 10m: the run must fit the watch history")
	seedFlag     = flag.Uint64("audit.seed", 1, "seed of the faults and requests; an even seed also forces snapshot transfers")
	recheckFlag  = flag.String("audit.recheck", "", "check the history in this directory instead of recording one")
)

func TestMain(m *testing.M) {
	if encoded := os.Getenv(workerVariable); encoded != "" {
		var config workerConfig
		panicOnError(json.Unmarshal([]byte(encoded), &config))
		map[string]func(workerConfig){"": runWorker, interfaceGo: runGroupWorker, interfaceCommand: runGroupCommand}[config.GroupInterface](config)
		return
	}
	m.Run()
}

func TestPromises(t *testing.T) {
	directory := *recheckFlag
	if directory == "" {
		directory = createOutputDirectory(t)
		startFixture(t, directory, *seedFlag).recordHistory(*seedFlag, *durationFlag)
	}
	history, err := readHistory(directory)
	require.NoError(t, err)
	reportViolations(t, checkHistory(history))
	counts := countRecords(history)
	t.Logf("%d records: %v", len(history), counts)
	require.NoError(t, checkCoverage(counts))
}

// checkCoverage requires the types of records without which a part of the checker would check nothing.
func checkCoverage(counts map[string]int) error {
	names := []string{
		"go/write/ok", "http/write/ok", "go/get/ok", "http/get/ok", "go/acquire/ok", "http/acquire/ok", "watch_batch/ok",
		"hold", "stale_sequencer", "lock_acquired/queue_advanced", "lock_released/session_expired",
	}
	if !isUpgradeRun() {
		names = append(names, "mirror/list/ok")
	}
	if missing := slices.DeleteFunc(names, func(name string) bool { return counts[name] > 0 }); len(missing) > 0 {
		return fmt.Errorf("the history has no record of the types %q", missing)
	}
	return nil
}

func reportViolations(t *testing.T, violations map[string][]string) {
	t.Helper()
	for _, rule := range slices.Sorted(maps.Keys(violations)) {
		messages := violations[rule]
		t.Errorf("%d violations of %q:\n%s", len(messages), rule, strings.Join(messages[:min(len(messages), maxReportsPerRule)], "\n"))
	}
}

// countRecords counts by protocol, kind and outcome, by error code, and by event type and cause.
func countRecords(history []*record) map[string]int {
	counts := map[string]int{}
	for _, r := range history {
		counts[strings.Trim(r.Protocol+"/"+r.Kind+"/"+r.Outcome, "/")]++
		if r.Code != "" {
			counts[r.Code]++
		}
		if r.NumberingSession != 0 {
			counts["numbered/"+r.Outcome]++
		}
		if r.usesLockQueue() {
			counts["lock_queue/"+r.Outcome]++
		}
		if r.Kind == kindEventLog {
			for index, e := range r.Events {
				counts[e.Type+"/"+e.Cause]++
				if first := index - maxAtomicRemovals; first > 0 && r.Events[first].Revision == e.Revision && r.Events[first-1].Revision != e.Revision {
					counts["large_removal_step"]++
				}
			}
		}
	}
	return counts
}

func createOutputDirectory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "lockcell-audit-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the history and the logs are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}

// fixture is a cell whose replicas reach each other through proxies.
type fixture struct {
	t         *testing.T
	directory string
	cell      *localcell.Cell
	network   network
	recorder  *recorder
}

func startFixture(t *testing.T, directory string, seed uint64) *fixture {
	t.Helper()
	f := &fixture{t: t, directory: directory, recorder: newRecorder(directory, "auditor")}
	t.Cleanup(func() { require.NoError(t, f.recorder.output.Close()) })
	var ports localcell.PortReservations
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	arguments := map[string][]string{}
	config := localcell.Config{
		Executable: cmp.Or(*previousBinaryFlag, celltest.GetBinary(t)), Directory: directory, ReplicaCount: replicaCount,
		GetArguments: func(name string) []string { return arguments[name] },
	}
	for index := range replicaCount {
		addresses, err := ports.ReserveAddresses()
		require.NoError(t, err)
		name := localcell.FormatReplicaName(index)
		arguments[name] = []string{"--listen-peer=" + addresses.PeerAddress}
		if seed%2 == 0 {
			arguments[name] = append(arguments[name], "--log-retention-bytes=65536")
		}
		addresses.PeerAddress = f.network.startProxy(t, link{sourceFromPreamble, name}, addresses.PeerAddress)
		config.Addresses = append(config.Addresses, addresses)
	}
	var err error
	f.cell, err = localcell.Start(celltest.NewContext(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.cell.Close()) })
	return f
}

func (f *fixture) waitUntilHealthy() {
	require.NoError(f.t, f.cell.WaitUntilHealthy(celltest.NewContext(f.t)))
	for _, replica := range f.cell.Replicas {
		require.True(f.t, replica.IsRunning(), "replica %s exited: %s", replica.Name, localcell.ReadLogTail(replica.LogPath))
	}
}

func (f *fixture) recordHistory(seed uint64, duration time.Duration) {
	initialRevision := f.sendToReplica(f.cell.Replicas[0], kindList, request{Path: "/"}).Revision
	ctx, stopWorkers := context.WithCancel(f.t.Context())
	defer stopWorkers()
	var workers errgroup.Group
	for index := range workerSlotCount {
		slot := f.newWorkerSlot(index, seed)
		workers.Go(func() error { return slot.runWorkers(ctx) })
	}
	time.Sleep(time.Second)
	injector := &faultInjector{fixture: f, random: rand.New(rand.NewPCG(seed, 0))}
	if isUpgradeRun() {
		injector.upgradeCell()
	}
	injector.injectFaults(duration)
	f.waitUntilHealthy()
	f.waitForCoverage(initialRevision)
	stopWorkers()
	require.NoError(f.t, workers.Wait())
	f.waitUntilSessionsExpire()
	f.recordFinalState(initialRevision)
}

// waitForCoverage prolongs the load on a slow machine, where few requests complete within their timeouts.
func (f *fixture) waitForCoverage(initialRevision uint64) {
	replica := f.cell.Replicas[0]
	celltest.WaitUntil(f.t, func() error {
		lockEvents := &record{Kind: kindEventLog, request: request{Path: "/", WatchesLocks: true, AfterRevision: initialRevision}}
		f.readEvents(replica, lockEvents, f.sendToReplica(replica, kindList, request{Path: hotDirectory}).Revision)
		history, err := readHistory(f.directory)
		require.NoError(f.t, err)
		if err = checkCoverage(countRecords(append(history, lockEvents))); err != nil {
			f.t.Log("continuing the load:", err)
			time.Sleep(2 * time.Second) // Each check reads the whole history.
		}
		return err
	})
}

func (f *fixture) waitUntilSessionsExpire() {
	ctx := celltest.NewContext(f.t)
	cell, err := client.New(ctx, client.Config{Endpoints: f.cell.Endpoints()})
	require.NoError(f.t, err)
	defer cell.Abort()
	celltest.WaitUntil(f.t, func() error {
		usage, err := cell.GetUsage(ctx)
		if err == nil && usage.SessionCount > 0 {
			return fmt.Errorf("%d sessions of killed workers have not expired", usage.SessionCount)
		}
		return err
	})
}

// sendToReplica repeats a read or a keyed mutation until it succeeds.
func (f *fixture) sendToReplica(replica *localcell.Replica, kind string, arguments request) (result *record) {
	ctx := celltest.NewContext(f.t)
	celltest.WaitUntil(f.t, func() error {
		result = f.recorder.recordCall(kind, arguments, func(r *record) {
			httpDriver{[]string{replica.HTTPAddress}}.execute(ctx, r, nil)
			r.Replica = replica.Name
		})
		if result.Outcome != outcomeOK {
			return fmt.Errorf("request failed: %.1000s", result)
		}
		return nil
	})
	return result
}

// recordFinalState reads all files and all events from every replica.
func (f *fixture) recordFinalState(initialRevision uint64) {
	// The last revision gets a file event and a lock event, so both watches report it as their cursor.
	first := f.cell.Replicas[0]
	owner := f.sendToReplica(first, kindOpenSession, request{Key: "final-open", Lease: time.Minute}).Session
	f.sendToReplica(first, kindAcquire, request{Key: "final-acquire", Session: owner, Path: "/final"})
	f.sendToReplica(first, kindWrite, request{Key: "final-write", Session: owner, Changes: []change{{"/final", "final", 1, true}}})
	finalRevision := f.sendToReplica(first, kindCloseSession, request{Key: "final-close", Session: owner}).Revision
	kind := kindEventLog
	for _, replica := range f.cell.Replicas {
		f.sendToReplica(replica, kindList, request{Path: "/"})
		for _, watchesLocks := range []bool{false, true} {
			arguments := request{Path: "/", WatchesLocks: watchesLocks, AfterRevision: initialRevision}
			f.recorder.recordCall(kind, arguments, func(r *record) { f.readEvents(replica, r, finalRevision) })
		}
		kind = kindWatchBatch
	}
}

func (f *fixture) readEvents(replica *localcell.Replica, r *record, finalRevision uint64) {
	ctx, cancel := context.WithCancel(celltest.NewContext(f.t))
	defer cancel()
	celltest.WaitUntil(f.t, func() error {
		r.reply = reply{Outcome: outcomeOK, Replica: replica.Name}
		err := httpDriver{[]string{replica.HTTPAddress}}.watch(ctx, r.request, func(events []event, cursor uint64) {
			if r.Events, r.Revision = append(r.Events, events...), cursor; cursor >= finalRevision {
				cancel()
			}
		})
		if r.Revision >= finalRevision {
			return nil
		}
		return err
	})
}
