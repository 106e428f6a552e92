package compatibility

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

var previousBinary = flag.String("previous-binary", "", "a binary of the previous release; by default it is built from the Git history")

// previousRelease is the only release that may run beside this one.
const previousRelease = "65b3af6"

func buildPreviousRelease(t *testing.T) string {
	t.Helper()
	if testing.Short() {
		t.Skip("the test builds a previous release")
	}
	if *previousBinary != "" {
		return *previousBinary
	}
	archive, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", previousRelease).Output()
	if err != nil {
		t.Skipf("the source has no Git history with commit %s: %v", previousRelease, err)
	}
	directory := t.TempDir()
	extract := exec.CommandContext(t.Context(), "tar", "-x", "-C", directory)
	extract.Stdin = bytes.NewReader(archive)
	build := exec.CommandContext(t.Context(), "go", "-C", directory, "build", "-trimpath", "-buildvcs=false", "./cmd/lockcell")
	for _, command := range []*exec.Cmd{extract, build} {
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return filepath.Join(directory, "lockcell")
}

// rollingUpgrade is a cell under a load that fails the test at any failed operation.
type rollingUpgrade struct {
	*celltest.Cell
	t                  *testing.T
	load               *celltest.Load
	user               *client.Client
	previousExecutable string
	stepCount          int
}

func (u *rollingUpgrade) restartReplica(replica *localcell.Replica, whileStopped func()) {
	u.t.Helper()
	require.NoError(u.t, replica.Terminate())
	whileStopped()
	celltest.StartReplicas(u.t, replica)
	u.WaitUntilHealthy()
	u.load.WaitForProgress()
}

// writeEveryKindOfRecord makes all replicas apply each kind of command, and compare their checksums.
func (u *rollingUpgrade) writeEveryKindOfRecord() {
	u.t.Helper()
	u.stepCount++
	root := fmt.Sprint("/step", u.stepCount)
	writer := contentWriter{t: u.t, replica: u.WaitForPrimary()}
	writer.writeContent(root)
	for _, arguments := range [][]string{{"create", root + "/group", "--count", "4"}, {"cordon", root + "/group", "worker"}} {
		arguments = append([]string{"shards", "--endpoints", strings.Join(u.Endpoints(), ",")}, arguments...)
		output, err := exec.CommandContext(celltest.NewContext(u.t), u.previousExecutable, arguments...).CombinedOutput()
		require.NoError(u.t, err, "%s", output)
	}
	celltest.WaitForCurrentIndex(u.t, u.Replicas)
	u.load.WaitForProgress()
}

func (u *rollingUpgrade) sendSnapshot(sender, receiver *localcell.Replica) {
	u.t.Helper()
	celltest.TransferPrimary(u.t, u.user, sender.Name)
	u.WaitUntilHealthy()
	u.writeEveryKindOfRecord()
	u.restartReplica(receiver, func() { require.NoError(u.t, os.RemoveAll(receiver.DataDirectory)) })
	u.WaitForLogMessage(receiver, "installing a snapshot")
}

func (u *rollingUpgrade) requirePendingUpgrade(upgraded *localcell.Replica) {
	u.t.Helper()
	celltest.WaitUntil(u.t, func() error {
		celltest.TransferPrimary(u.t, u.user, upgraded.Name)
		status, err := upgraded.GetStatus(u.t.Context())
		if err == nil && !strings.Contains(fmt.Sprint(status.Conditions), "upgrade_pending") {
			err = fmt.Errorf("the conditions are %v, expected upgrade_pending", status.Conditions)
		}
		return err
	})
}

func TestRollingUpgradeFailsNoOperation(t *testing.T) {
	previousExecutable := buildPreviousRelease(t)
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 3, Executable: previousExecutable, InjectsFaults: true})
	u := &rollingUpgrade{
		Cell: cell, t: t, previousExecutable: previousExecutable,
		load: celltest.StartLoad(t, cell.Endpoints(), 1000), user: celltest.ConnectClient(t, cell.Endpoints()...),
	}
	const largeFileCount = 40 // The snapshots have several tables.
	largeContent := string(celltest.GenerateContent(wire.MaxFileSizeBytes))
	for index := range largeFileCount {
		celltest.PutFile(t, u.user, fmt.Sprint("/large/", index), largeContent)
	}

	for index, replica := range cell.Replicas {
		require.NoError(t, checkStateFormat(t, u.user, wire.StateFormat5))
		u.restartReplica(replica, func() { replica.Executable = celltest.GetBinary(t) })
		if index == 0 {
			u.sendSnapshot(cell.Replicas[1], replica)
			u.sendSnapshot(replica, cell.Replicas[2])
			u.requirePendingUpgrade(replica)
		}
		u.writeEveryKindOfRecord()
	}
	celltest.WaitUntil(t, func() error { return checkStateFormat(t, u.user, state.FormatVersion) })
	u.writeEveryKindOfRecord()
	u.load.Stop()

	for index := range largeFileCount {
		celltest.RequireContent(t, u.user, fmt.Sprint("/large/", index), largeContent)
	}
	for _, replica := range cell.Replicas {
		require.NotRegexp(t, "checksum|data aside|storage failed", cell.ReadLog(replica))
	}
	servertest.RequireEqualStates(t, cell, len(cell.Replicas))
}

// requireSubscriber waits until the primary lists member as a caught-up subscriber.
func requireSubscriber(t *testing.T, cell *celltest.Cell, member *localcell.Replica) {
	t.Helper()
	expected := regexp.MustCompile(`(?m)^` + member.Name + ` .* gateway-only +caught-up +\d+ms behind`)
	celltest.WaitUntil(t, func() error {
		members, err := celltest.RunCommand(t, cell, "member", "list")
		if err == nil && !expected.MatchString(members) {
			err = fmt.Errorf("%s is no subscriber in:\n%s", member.Name, members)
		}
		return err
	})
}

// startHTTPLoad writes and reads through member without a retry, until stop is called.
func startHTTPLoad(t *testing.T, member *localcell.Replica) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	sendRequest := func(method string) error {
		url := "http://" + member.HTTPAddress + "/v1/files/http-" + member.Name
		request, err := http.NewRequestWithContext(ctx, method, url, http.NoBody)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode >= http.StatusBadRequest {
			return fmt.Errorf("%s %s: %s: %s", method, url, response.Status, body)
		}
		return err
	}
	var sender sync.WaitGroup
	sender.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			err := cmp.Or(sendRequest(http.MethodPut), sendRequest(http.MethodGet))
			if ctx.Err() == nil && !assert.NoError(t, err) {
				return
			}
		}
	})
	stop = func() { cancel(); sender.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestGatewayOnlyMembersBecomeSubscribersInARollingUpgrade(t *testing.T) {
	options := celltest.Options{ReplicaCount: 3, Executable: buildPreviousRelease(t), InjectsFaults: true}
	cell := celltest.Start(t, options)
	var endpoints []string
	for range 2 {
		gateway, err := cell.AddGateway(celltest.NewContext(t), localcell.Addresses{})
		require.NoError(t, err)
		endpoints = append(endpoints, gateway.ClientAddress)
	}
	u := &rollingUpgrade{Cell: cell, t: t, load: celltest.StartLoad(t, endpoints, 1000)}
	upgradeMember := func(member *localcell.Replica) {
		u.restartReplica(member, func() { member.Executable = celltest.GetBinary(t) })
	}
	for _, member := range slices.Concat(cell.Gateways[:1], cell.Replicas[:2], cell.Gateways[1:]) {
		upgradeMember(member)
		require.NotContains(t, cell.ReadLog(member), "becoming a subscriber")
	}
	stopFirstLoad, stopSecondLoad := startHTTPLoad(t, cell.Gateways[0]), startHTTPLoad(t, cell.Gateways[1])
	upgradeMember(cell.Replicas[2])
	for _, gateway := range cell.Gateways {
		requireSubscriber(t, cell, gateway)
	}
	stopFirstLoad()
	stopSecondLoad()

	member, backupPath := cell.Gateways[0], filepath.Join(t.TempDir(), "extracted.backup")
	u.restartReplica(member, func() {
		celltest.RequireCommand(t, cell, "backup", "extract", backupPath, "--data-dir", member.DataDirectory)
		celltest.RequireCommand(t, cell, "backup", "verify", backupPath)
	})
	requireSubscriber(t, cell, member)
	for _, gateway := range cell.Gateways {
		log := cell.ReadLog(gateway)
		require.Equal(t, 1, strings.Count(log, "installing a snapshot"), "only the addition needs a snapshot")
		require.NotRegexp(t, "checksum|data aside|storage failed", log)
	}
	u.restartReplica(member, func() { require.NoError(t, os.RemoveAll(member.DataDirectory)) })
	requireSubscriber(t, cell, member)
	u.load.Stop()
}
