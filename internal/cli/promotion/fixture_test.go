package promotion_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/promotion"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

type members = []*servertest.Replica

// fixture is a cell of three voters with three standby members, on virtual time.
type fixture struct {
	*servertest.Cell
	t *testing.T
	// writer lists the voters and the standby members.
	writer *client.Client
}

func runWithCell(t *testing.T, test func(*fixture)) {
	t.Helper()
	virtualtime.RunTest(t, func(t *testing.T) {
		f := &fixture{t: t, Cell: servertest.Start(t, servertest.Options{OnVirtualTime: true, Proxied: true})}
		for range 3 {
			f.AddStandby().Start()
		}
		f.waitUntilReady(f.Standbys...)
		f.writer = f.NewClient(listEndpoints(slices.Concat(f.Replicas, f.Standbys))...)
		test(f)
	})
}

func listEndpoints(selected members) (endpoints []string) {
	for _, member := range selected {
		endpoints = append(endpoints, member.ClientAddress)
	}
	return endpoints
}

func listNames(selected members) (names []string) {
	for _, member := range selected {
		names = append(names, member.Name)
	}
	return names
}

func stopAll(selected members) {
	for _, member := range selected {
		member.Stop()
	}
}

func startAll(selected members) {
	for _, member := range selected {
		member.Start()
	}
}

// replaceDisk requires that member is stopped.
func replaceDisk(member *servertest.Replica, disk *disktest.FS) {
	member.Disk, member.Storage.FS = disk, disk
}

func applyCondition(a, b members, condition network.Condition) []network.Rule {
	return []network.Rule{
		{From: listNames(a), To: listNames(b), Condition: condition},
		{From: listNames(b), To: listNames(a), Condition: condition},
	}
}

func (f *fixture) cutOff(a, b members) {
	f.SetRules(applyCondition(a, b, network.Condition{IsDropping: true})...)
}

func (f *fixture) getStatus(member *servertest.Replica) *wire.ReplicaStatus {
	f.t.Helper()
	status, err := member.GetStatus(celltest.NewContext(f.t))
	require.NoError(f.t, err)
	return status
}

func (f *fixture) waitForStatus(member *servertest.Replica, matches func(*wire.ReplicaStatus) bool) {
	f.t.Helper()
	celltest.WaitUntil(f.t, func() error {
		status, err := member.GetStatus(celltest.NewContext(f.t))
		if err == nil && !matches(status) {
			return fmt.Errorf("unexpected status %v", status)
		}
		return err
	})
}

func (f *fixture) waitUntilReady(selected ...*servertest.Replica) {
	f.t.Helper()
	for _, member := range selected {
		f.waitForStatus(member, (*wire.ReplicaStatus).GetReady)
	}
}

// newOptions returns the options of a promotion of selected without a grant delay.
func (f *fixture) newOptions(selected members) promotion.Options {
	call := func(ctx context.Context, endpoint string, request *wire.Request) (*wire.Response, error) {
		connection := localcell.NewConnection(endpoint, nil)
		connection.Dial = f.Replicas[0].Dial
		defer connection.Close()
		response, err := connection.Call(ctx, request)
		return response, errors.Join(err, localcell.ConvertError(response.GetError()))
	}
	return promotion.Options{Endpoints: listEndpoints(selected), Call: call}
}

func (f *fixture) tryPromotion(options promotion.Options) (promotion.Result, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	return promotion.Run(ctx, options)
}

func (f *fixture) promote(options promotion.Options) *wire.ReplicaStatus {
	f.t.Helper()
	result, err := f.tryPromotion(options)
	require.NoError(f.t, err)
	return result.Status
}

// putAndReplicate returns the revision of the write once the connected standby members have it.
func (f *fixture) putAndReplicate(path, content string) uint64 {
	f.t.Helper()
	info, err := f.writer.Put(celltest.NewContext(f.t), path, []byte(content))
	require.NoError(f.t, err)
	time.Sleep(time.Second)
	return uint64(info.ModifyRevision)
}

func findCondition(status *wire.ReplicaStatus, name string) *wire.HealthCondition {
	for _, condition := range status.Conditions {
		if condition.Name == name {
			return condition
		}
	}
	return nil
}

// requireContent reads through the writer, whose call in progress fails when it moves to the next cell.
func (f *fixture) requireContent(path, expected string) {
	f.t.Helper()
	if _, err := f.writer.Get(celltest.NewContext(f.t), path); !errors.Is(err, client.ErrCellReplaced) {
		require.NoError(f.t, err)
	}
	celltest.RequireContent(f.t, f.writer, path, expected)
}
