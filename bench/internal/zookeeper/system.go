// Package zookeeper lets the drill start ZooKeeper servers and run its load against them.
//
// It has its own protocol client. The Go library's blocking calls cannot pipeline a sync with its read
// or a create with its listing, and it allocates 3 MB for each of the 40,000 connections.
package zookeeper

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/rookline/lockcell/bench/internal/monitor"
	"github.com/rookline/lockcell/bench/internal/options"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// JarDirectoryName is the directory, beside the benchmark program, that holds ZooKeeper's jars.
const JarDirectoryName = "zookeeper-jars"

// Values of the option route.
const (
	// routeStandard reconnects as the Java client does: to the next server, after up to a second.
	routeStandard = "standard"
	// routeFollower reconnects to a follower as soon as it serves.
	routeFollower = "follower"
)

var definitions = options.Definitions{
	"tick_ms":             {Default: "2000", Tuned: "50"},
	"init_limit":          {Default: "10", Tuned: "400"},
	"sync_limit":          {Default: "5", Tuned: "6"},
	"heap_mb":             {Tuned: "6144"},
	"outstanding_limit":   {Tuned: "100000"},
	"commit_threads":      {Tuned: "0"},
	"commit_log_count":    {Tuned: "50000"},
	"snapshot_count":      {Tuned: "1000000"},
	"min_notification_ms": {Tuned: "20"},
	"max_notification_ms": {Tuned: "200"},
	"leader_retry_ms":     {Tuned: "20"},
	"route": {
		Default: routeStandard, Tuned: routeFollower, Choices: []string{routeStandard, routeFollower},
	},
	"poll_ms": {Default: "50", Tuned: "50"},
}

var propertyTemplates = map[string]string{
	"heap_mb":             "-Xmx%sm",
	"outstanding_limit":   "-Dzookeeper.globalOutstandingLimit=%s",
	"commit_threads":      "-Dzookeeper.commitProcessor.numWorkerThreads=%s",
	"commit_log_count":    "-Dzookeeper.commitLogCount=%s",
	"snapshot_count":      "-Dzookeeper.snapCount=%s",
	"min_notification_ms": "-Dzookeeper.fastleader.minNotificationInterval=%s",
	"max_notification_ms": "-Dzookeeper.fastleader.maxNotificationInterval=%s",
	"leader_retry_ms":     "-Dzookeeper.leaderConnectDelayDuringRetryMs=%s",
}

// System implements system.System.
type System struct{ IsTuned bool }

// Name implements system.System.
func (s System) Name() string {
	if s.IsTuned {
		return "zookeeper-tuned"
	}
	return "zookeeper"
}

// ValidateOptions implements system.System.
func (System) ValidateOptions(overrides map[string]string, usesTLS bool) error {
	return definitions.Validate(overrides, usesTLS)
}

// BuildProcess implements system.System. forceSync keeps its default, so every write is synced.
func (s System) BuildProcess(launch system.Launch) (localcell.ProcessConfig, error) {
	java, err := exec.LookPath("java")
	if err != nil {
		return localcell.ProcessConfig{}, err
	}
	jarDirectory, err := findJarDirectory()
	if err != nil {
		return localcell.ProcessConfig{}, err
	}
	values := definitions.Resolve(s.IsTuned, launch.Options)
	configPath, err := writeConfiguration(&launch, values)
	if err != nil {
		return localcell.ProcessConfig{}, err
	}
	return localcell.ProcessConfig{Executable: java, Arguments: slices.Concat(
		values.Format(map[string]string{"heap_mb": "-Xms%sm"}),
		values.Format(propertyTemplates),
		[]string{
			"-Dzookeeper.leader.closeSocketAsync=" + strconv.FormatBool(s.IsTuned),
			"-Dzookeeper.learner.closeSocketAsync=" + strconv.FormatBool(s.IsTuned),
			"-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
			"-XX:-UsePerfData",
			"-cp", filepath.Join(jarDirectory, "*"),
			"org.apache.zookeeper.server.quorum.QuorumPeerMain", configPath,
		})}, nil
}

func findJarDirectory() (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(filepath.Dir(executable), JarDirectoryName)
	if _, err := os.Stat(directory); err != nil {
		return "", fmt.Errorf("find ZooKeeper's jars, which bench/build.sh copies: %w", err)
	}
	return directory, nil
}

func writeConfiguration(launch *system.Launch, values options.Values) (string, error) {
	lines := append(values.Format(map[string]string{
		"tick_ms": "tickTime=%s", "init_limit": "initLimit=%s", "sync_limit": "syncLimit=%s",
	}),
		"dataDir="+launch.DataDirectory,
		"clientPortAddress="+launch.Listen.Host,
		"clientPort="+strconv.Itoa(launch.Listen.ClientPort),
		"quorumListenOnAllIPs="+strconv.FormatBool(net.ParseIP(launch.Listen.Host).IsUnspecified()),
		// Both profiles need the remaining settings to run the load at all.
		"maxClientCnxns=0",
		"autopurge.purgeInterval=1",
		"clientPortListenBacklog=4096",
		"minSessionTimeout=1000",
		"maxSessionTimeout=60000",
		"4lw.commands.whitelist=srvr",
		"admin.enableServer=false")
	for index, member := range launch.Members {
		if index == launch.Index {
			member.PeerPort, member.AuxiliaryPort = launch.Listen.PeerPort, launch.Listen.AuxiliaryPort
		}
		lines = append(lines,
			fmt.Sprintf("server.%d=%s:%d", index+1, member.FormatAddress(member.PeerPort), member.AuxiliaryPort))
	}
	if err := os.MkdirAll(launch.DataDirectory, 0o700); err != nil {
		return "", err
	}
	idPath := filepath.Join(launch.DataDirectory, "myid")
	if err := os.WriteFile(idPath, []byte(strconv.Itoa(launch.Index+1)), 0o600); err != nil {
		return "", err
	}
	configPath := filepath.Join(launch.ConfigDirectory, "zoo.cfg")
	return configPath, os.WriteFile(configPath, []byte(strings.Join(lines, "\n")+"\n"), 0o600)
}

// NewAdmin implements system.System.
func (System) NewAdmin(replica system.Member, _ system.TLSFiles) (system.Admin, error) {
	return admin{replica.FormatAddress(replica.ClientPort)}, nil
}

// NewDriver implements system.System.
func (s System) NewDriver(_ system.TLSFiles, overrides map[string]string) (workload.Driver, error) {
	values := definitions.Resolve(s.IsTuned, overrides)
	return &driver{route: values["route"], monitors: monitor.Registry{
		NewProbe: func(address string) monitor.Probe { return admin{address}.GetStatus },
		Interval: values.GetMilliseconds("poll_ms"),
	}}, nil
}

type admin struct{ address string }

func (a admin) GetStatus(ctx context.Context) (system.Status, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", a.address)
	if err != nil {
		return system.Status{}, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if _, err := io.WriteString(connection, "srvr"); err != nil {
		return system.Status{}, err
	}
	reply, err := io.ReadAll(connection)
	return parseStatus(string(reply)), err
}

// parseStatus reads the reply to the command srvr. The high half of a zxid is the leader's epoch.
func parseStatus(reply string) system.Status {
	var status system.Status
	for line := range strings.Lines(reply) {
		switch field, value, _ := strings.Cut(strings.TrimSpace(line), ": "); field {
		case "Mode":
			status.IsReady, status.IsPrimary = true, value == "leader"
		case "Zxid":
			status.AppliedIndex, _ = strconv.ParseUint(value, 0, 64) // A malformed value reads as 0.
			status.Term = status.AppliedIndex >> 32
		}
	}
	if !status.IsReady {
		status.Problem = "the server is not serving requests"
	}
	return status
}

// Initialize has nothing to do: the servers form the ensemble from their configuration.
func (admin) Initialize(context.Context, string, []string) error { return nil }

func (admin) Close() error { return nil }
