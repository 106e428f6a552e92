package runner

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/drills"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/lockcellsystem"
	"github.com/rookline/lockcell/internal/drill/script"
)

// parseConfig reads "; " as a line break. An empty inventoryText selects a local run.
func parseConfig(scriptText, inventoryText string) (config *Config, err error) {
	openText := func(text string) *strings.Reader { return strings.NewReader(strings.ReplaceAll(text, "; ", "\n")) }
	config = &Config{System: lockcellsystem.System{}}
	if config.Script, err = script.Parse("test.drill", openText(scriptText), nil); err != nil {
		return nil, err
	}
	if inventoryText != "" {
		if config.Inventory, err = ParseInventory("inventory", openText(inventoryText)); err != nil {
			return nil, err
		}
	}
	return config, nil
}

func planDrill(scriptText, inventoryText string) (*plan, error) {
	config, err := parseConfig(scriptText, inventoryText)
	if err != nil {
		return nil, err
	}
	return newPlan(config)
}

func TestStandardDrillsAreValid(t *testing.T) {
	for _, name := range drills.ListNames() {
		source, err := drills.Read(name)
		require.NoError(t, err)
		_, err = planDrill(string(source), "")
		require.NoError(t, err, name)
	}
}

func TestPlanInterceptsOnlyTrafficThatHasFaults(t *testing.T) {
	for _, test := range []struct {
		step, inventory, network string
		hasClientFaults, usesTLS bool
	}{
		{step: "stopnode any; pausenode any"},
		{step: "partition any", network: "proxy"},
		{step: "stopnode any mode=silent", network: "proxy", hasClientFaults: true},
		{step: "partition any", inventory: "network nftables; replica a b c", network: "nftables", usesTLS: true},
		{step: "slownode any 1; limitdisk any syncs=1"},
		{step: "limitlink any packets=1", network: "nftables", usesTLS: true},
		{step: "set zones 2; delayzones z1 z2 1", network: "proxy", hasClientFaults: true},
		{step: "set tls false", inventory: "network nftables; replica a b c"},
	} {
		p, err := planDrill("startnodes 3; "+test.step, test.inventory)
		require.NoError(t, err)
		require.Equal(t, []any{test.network, test.hasClientFaults, test.usesTLS}, []any{p.open.Network, p.open.HasClientFaults, p.authority != nil}, test)
	}
}

func TestPlanCountsConcurrentClients(t *testing.T) {
	for text, expected := range map[string]int{
		"do read 5; do read 7":                              7,
		"spawn read 5; do read 7; join; do read 9":          12,
		"repeat 4; spawn read 5; endrepeat":                 20,
		"repeat 4; spawn read 5; join; endrepeat":           5,
		"do dispatch 6 sessions=99 client_per_session=true": 99,
	} {
		p, err := planDrill("startnodes 3; "+text, "")
		require.NoError(t, err)
		require.Equal(t, expected, p.peakClientCount, text)
	}
}

func TestPlanRejectsInvalidInput(t *testing.T) {
	for _, test := range []struct{ step, inventory, expected string }{
		{"expect latency_ms.p98 < 1", "", "test.drill:2: "},
		{"set serve.data-dir 1", "", "unknown option serve.data-dir"},
		{"set serve.master-lease 50", "", "expected a duration"},
		{"set network proxy; limitlink any bytes=1", "", "test.drill:3: network proxy cannot limit the link"},
		{"limitlink any bytes=1", "replica localhost:{1..3}", "needs machines with addresses other than loopback"},
		{"stopnode zone", "", "test.drill:2: this step needs zones"},
		{"set zones 2; delayzones z1 z3 1", "", `test.drill:3: zone "z3" does not exist: expected one of z1, z2`},
		{"set zones 2; partition zone; do read 1", "network nftables; replica a b c; worker d", "2 worker machines"},
		{"partition any", "network nftables; replica a b", "needs 3 replica machines"},
		{"partition any", "network nftables; replica a b c; worker c", "that run no workers"},
		{"startgateways 1", "replica a", "no machine has the role gateway"},
		{"set gateways 2; partition g1", "network nftables; replica a b c; gateway d", "needs 2 gateway machines"},
		{"stopnode gateway", "", "the step needs 1 gateway-only members, but the cell has 0"},
		{"startgateways 1; pausenode g2", "", "member g2 does not exist"},
		{"set gateways 1; stopnode r4", "", "replica r4 does not exist in a cell of 3"},
		{"repeat 1000; startgateways 1; endrepeat", "", "expected at most 255"},
		{"do read 1", "replica a", "no machine has the role worker"},
		{"heal", "worker a", "no machine has the role replica"},
		{"heal", "replica localhost; worker a", "loopback address"},
		{"heal", "replica a; client b", `inventory:2: unknown role "client"`},
		{"heal", "replica a a:7300", "inventory:1: a:7300 is listed twice"},
		{"heal", "replica a:0", "inventory:1: the port"},
		{"heal", "replica a,b", "inventory:1: \"a,b\" is not a host name"},
		{"heal", "replica a{1..999999999}", "inventory:1: the range"},
		{"heal", "replica a zone=x; worker b", "inventory:2: either every line of machines ends in zone=NAME, or none"},
		{"heal", "replica a; worker b zone=x", "inventory:2: either every line"},
		{"heal", "replica zone=x a", `inventory:1: zone is "x a"`},
		{"heal", "replica zone=x", `inventory:1: "replica" is incomplete`},
		{"heal", "replica a zone=x; worker a zone=y", "inventory:2: a:7300 is listed in the zones x and y"},
		{"set zones 3", "replica a zone=x", "inventory names 1 zones, but the variable zones is 3"},
		{"set worker_zones 1", "", "the variable worker_zones is 1, but the run has 0 zones"},
		{"set worker_zones 1; do read 1", "replica a zone=x; worker b zone=y", "no worker machine is in the first 1"},
	} {
		_, err := planDrill("startnodes 3; "+test.step, test.inventory)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestParseInventory(t *testing.T) {
	inventory, err := ParseInventory("inventory", strings.NewReader("\ufeff# cell\r\nReplica,worker\tcell{09..10}\r\n\r\nworker [::1] b:9\r\ngateway b:9"))
	require.NoError(t, err)
	require.Equal(t, []InventoryMachine{
		{"cell09:7300", "cell09", true, true, false, ""}, {"cell10:7300", "cell10", true, true, false, ""},
		{"[::1]:7300", "::1", false, true, false, ""}, {"b:9", "b", false, true, true, ""},
	}, inventory.Machines)
}

func TestOutputDirectoryKeepsUnrelatedFiles(t *testing.T) {
	directory := t.TempDir()
	logs := filepath.Join(directory, "logs")
	require.NoError(t, os.Mkdir(logs, 0o755))
	_, err := prepareOutputDirectory(directory)
	require.ErrorContains(t, err, "is not from an earlier drill")
	require.DirExists(t, logs)

	require.NoError(t, history.SaveRun(directory, &history.Run{}))
	lock, err := prepareOutputDirectory(directory)
	require.NoError(t, err)
	defer lock.Close()
	require.NoDirExists(t, logs)
	_, err = prepareOutputDirectory(directory)
	require.ErrorContains(t, err, "another drill is using")
}
