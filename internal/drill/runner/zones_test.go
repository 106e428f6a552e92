package runner

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkerProcessesAreSpreadOverZones(t *testing.T) {
	for _, test := range []struct{ steps, inventory, expected string }{
		{"set zones 3", "replica,worker a", "z1 z2 z3"},
		{"set zones 3", "replica,worker a b", "z1 z2 z3 z1 z2 z3"},
		{"set zones 3; set worker_zones 1", "replica,worker a", "z1 z1"},
		{"set zones 2; set worker_processes 2", "replica,worker a b c", "z1 z2 z1 z1 z2 z1"},
		{"set zones 2; spawn read 1 bystander=true", "replica,worker a b c", "z1 z2 z1"},
		{"heal", "replica,worker a Zone = East; worker b c zone=west", "east west west"},
		{"set worker_zones 1", "replica,worker a zone=east; worker b c zone=west", "east east"},
	} {
		config, err := parseConfig("startnodes 3; do read 9; "+test.steps, test.inventory)
		require.NoError(t, err)
		config.Progress = io.Discard
		p, err := newPlan(config)
		require.NoError(t, err)
		var machines []*machine
		for _, listed := range config.Inventory.Machines {
			machines = append(machines, &machine{InventoryMachine: listed})
		}
		var zones []string
		for _, file := range newWorkerPool(config, p, newRecorder(config, p), machines, nil).describeFiles() {
			zones = append(zones, file.Zone)
		}
		require.Equal(t, test.expected, strings.Join(zones, " "), test)
	}
}
