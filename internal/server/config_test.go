package server_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

func TestParsePeers(t *testing.T) {
	peers, err := server.ParsePeers(" a = 127.0.0.1:1,\r\n\tb=[::1]:2, c=c.example.com:3\r\n")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "127.0.0.1:1", "b": "[::1]:2", "c": "c.example.com:3"}, peers)

	for text, expectedMessage := range map[string]string{
		"":                  "is not NAME=HOST:PORT",
		"host:1":            "is not NAME=HOST:PORT",
		"a=host:1,":         "is not NAME=HOST:PORT",
		"=host:1":           "name",
		"a=host":            "address",
		"a=host:0":          "address",
		"a=host:65536":      "address",
		"a=:1":              "address",
		"a=http://host:1":   "address",
		"a=host:1,a=host:2": "listed twice",
		"a=host:1,b=host:1": "the same address",
	} {
		_, err := server.ParsePeers(text)
		assert.ErrorContains(t, err, expectedMessage, "%q", text)
	}
}

func TestValidateNamesTheSetting(t *testing.T) {
	for expectedMessage, change := range map[string]func(*server.Config){
		`does not list this replica's name "other"`: func(config *server.Config) { config.Name = "other" },
		"heartbeat interval":                        func(config *server.Config) { config.Timing.HeartbeatInterval = 0 },
		"master lease":                              func(config *server.Config) { config.Timing.MasterLease = consensus.MaxMasterLease + 1 },
		"silence timeout":                           func(config *server.Config) { config.Timing.SilenceTimeout = config.Timing.HeartbeatInterval },
	} {
		config := newConfig(t)
		require.NoError(t, config.Validate())
		change(&config)
		assert.ErrorContains(t, config.Validate(), expectedMessage)
	}
}

func newConfig(t *testing.T) server.Config {
	t.Helper()
	return servertest.New(t, servertest.Options{ReplicaCount: 1}).Replicas[0].Config
}

func TestNonLoopbackAddressesAreRefused(t *testing.T) {
	// All cases use the same ports, so one that left a listener open would change the next one's error.
	valid := newConfig(t)
	for _, address := range []string{"0.0.0.0:0", ":0", "[::]:0"} {
		for purpose, change := range map[string]func(*server.Config){
			"peer":   func(config *server.Config) { config.PeerAddress = address },
			"client": func(config *server.Config) { config.ClientAddress = address },
			"HTTP":   func(config *server.Config) { config.HTTPAddress = address },
			"debug":  func(config *server.Config) { config.DebugAddress, config.Insecure = address, true },
		} {
			config := valid
			change(&config)
			require.ErrorContains(t, server.Run(celltest.NewContext(t), config), fmt.Sprintf("%s address %q: not a loopback address", purpose, address))
		}
	}
	_, err := valid.Storage.FS.Stat(valid.DataDirectory)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestDirectoryOfAnotherReplicaIsRefusedAndUnchanged(t *testing.T) {
	owner := servertest.Start(t, servertest.Options{ReplicaCount: 1}).Replicas[0]
	user := celltest.ConnectClient(t, owner.ClientAddress)
	celltest.PutFile(t, user, "/file", "content")

	second := newConfig(t)
	second.Storage = owner.Storage
	require.ErrorIs(t, server.Run(celltest.NewContext(t), second), datadir.ErrLocked)
	require.ErrorIs(t, server.Run(celltest.NewContext(t), owner.Config), syscall.EADDRINUSE)
	owner.Stop()
	second.Name, second.Peers = "other", map[string]string{"other": second.PeerAddress}
	require.ErrorIs(t, server.Run(celltest.NewContext(t), second), replica.ErrWrongName)

	owner.Start()
	celltest.RequireContent(t, user, "/file", "content")
}
