package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/bench/internal/etcd"
	"github.com/rookline/lockcell/bench/internal/zookeeper"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/drill/workload/drivertest"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const memberCount = 3

// The servers keep their default timers, which tolerate a busy machine. The routes select the clients.
func TestEtcdDrivers(t *testing.T) {
	for _, route := range []string{"standard", "leader", "follower"} {
		t.Run(route, func(t *testing.T) { checkDriver(t, etcd.System{}, route) })
	}
}

func TestZooKeeperDrivers(t *testing.T) {
	if _, err := os.Stat(filepath.Join(filepath.Dir(os.Args[0]), zookeeper.JarDirectoryName)); err != nil {
		celltest.ReportMissingProgram(t, "ZooKeeper", err)
	}
	celltest.FindProgram(t, "java")
	for _, route := range []string{"standard", "follower"} {
		t.Run(route, func(t *testing.T) { checkDriver(t, zookeeper.System{}, route) })
	}
}

func checkDriver(t *testing.T, subject system.System, route string) {
	t.Helper()
	driver, err := subject.NewDriver(system.TLSFiles{}, map[string]string{"route": route})
	require.NoError(t, err)
	members := reserveMembers(t)
	var replicas []workload.Replica
	var processes []*localcell.Process
	for index, member := range members {
		replicas = append(replicas,
			workload.Replica{Name: member.Name, ClientAddress: member.FormatAddress(member.ClientPort)})
		processes = append(processes, startMember(t, subject, members, index))
	}
	waitForLeader(t, subject, members)
	records := drivertest.Run(t, drivertest.Subject{Driver: driver, Replicas: replicas, KillPrimary: func() {
		require.NoError(t, processes[waitForLeader(t, subject, members)].Kill())
	}})
	require.Empty(t, records, "no session may expire")
}

func reserveMembers(t *testing.T) []system.Member {
	t.Helper()
	var ports localcell.PortReservations
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	members := make([]system.Member, memberCount)
	for index := range members {
		member := &members[index]
		member.Name, member.Host = fmt.Sprint("r", index+1), "127.0.0.1"
		for _, port := range []*int{&member.PeerPort, &member.AuxiliaryPort, &member.ClientPort} {
			var err error
			*port, err = ports.Reserve()
			require.NoError(t, err)
		}
	}
	return members
}

func startMember(t *testing.T, subject system.System, members []system.Member, index int) *localcell.Process {
	t.Helper()
	directory := t.TempDir()
	config, err := subject.BuildProcess(system.Launch{
		Members: members, Index: index, Listen: members[index], DataDirectory: filepath.Join(directory, "data"),
		ConfigDirectory: directory,
	})
	require.NoError(t, err)
	config.LogPath = filepath.Join(directory, "log")
	process, err := localcell.StartProcess(config)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, process.Kill())
		if t.Failed() {
			t.Log(localcell.ReadLogTail(config.LogPath))
		}
	})
	return process
}

func waitForLeader(t *testing.T, subject system.System, members []system.Member) (leaderIndex int) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		for leaderIndex = range members {
			admin, err := subject.NewAdmin(members[leaderIndex], system.TLSFiles{})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			status, _ := admin.GetStatus(ctx) // A member that fails is not the leader.
			cancel()
			require.NoError(t, admin.Close())
			if status.IsPrimary {
				return nil
			}
		}
		return errors.New("no member is the leader")
	})
	return leaderIndex
}
