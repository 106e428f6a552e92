package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// aliasOffset is the difference between the alias ID and the cell ID in newCellStatus.
const aliasOffset = 100

func newCellStatus(cellID uint64, ancestorIDs ...uint64) *wire.GatewayStatus {
	return &wire.GatewayStatus{CellId: cellID, AliasIds: []uint64{cellID + aliasOffset}, AncestorIds: ancestorIDs, Serving: true}
}

// replaceMembers ends the connections to addresses, whose next hellos have status.
func (m *tier) replaceMembers(status *wire.GatewayStatus, addresses ...string) {
	if m.statuses == nil {
		m.statuses = map[string]*wire.GatewayStatus{}
	}
	for _, address := range addresses {
		m.statuses[address] = status
		m.killMember(address)
		delete(m.dialFailureDelays, address)
	}
}

func TestRunningClientMovesOnlyToASuccessorOfItsCell(t *testing.T) {
	m := newTier(0)
	m.startClients(1, voterConfig)
	for _, step := range []struct {
		description    string
		status         *wire.GatewayStatus
		expectedCellID uint64
	}{
		{"the first cell", newCellStatus(2, 1), 2},
		{"an unrelated cell", newCellStatus(20), 2},
		{"the successor of an unrelated cell", newCellStatus(21, 20), 2},
		{"an ancestor that the client never used", newCellStatus(1), 2},
		{"a restore from a backup file that has only voter IDs", newCellStatus(3, 2+aliasOffset), 3},
		{"the previous cell", newCellStatus(2, 1), 3},
		{"a second restore from the same backup file", newCellStatus(4, 2+aliasOffset), 4},
		{"the first restore from that file", newCellStatus(3, 2+aliasOffset), 4},
		{"two restores in a row", newCellStatus(6, 5, 4), 6},
		{"a restore from the oldest backup file", newCellStatus(7, 1), 7},
	} {
		m.replaceMembers(step.status, voterConfig.Endpoints...)
		m.runFor(time.Minute)
		pool := m.hosts[0].pool
		require.Equal(t, step.expectedCellID, pool.CellID(), step.description)
		require.Equal(t, step.expectedCellID == step.status.CellId, pool.ActiveAddress() != "", step.description)
	}
}

func TestClientKeepsItsCellWhileALearnedVoterAnswers(t *testing.T) {
	m := newTier(0)
	m.startClients(20, PoolConfig{Endpoints: []string{"r0"}, UsesTLS: true})
	m.runFor(time.Minute)
	m.replaceMembers(&wire.GatewayStatus{CellId: 1}, "r1", "r2")
	m.replaceMembers(newCellStatus(2, 1), "r0")
	m.runFor(time.Minute)
	for _, h := range m.hosts {
		require.EqualValues(t, 1, h.pool.CellID())
	}
}

// Both cells have the same flags, and the client reaches them only through the load balancer r0.
func TestClientRejectsAnUnrelatedCellThatAdvertisesTheSameAddresses(t *testing.T) {
	for name, addresses := range map[string][]string{
		"shared address":    {"r0", "r0", "r0"},
		"one voter":         {"r0"},
		"private addresses": {"r1", "r2"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTier(0)
			m.killMember("r1")
			m.killMember("r2")
			var members []*wire.MemberAddresses
			for index, address := range addresses {
				members = append(members, &wire.MemberAddresses{Name: fmt.Sprint("r", index), ClientAddress: address})
			}
			m.setMembers(members)
			m.replaceMembers(newCellStatus(1), "r0")
			m.startClients(1, PoolConfig{Endpoints: []string{"r0"}, UsesTLS: true})
			m.runFor(time.Minute)
			m.replaceMembers(&wire.GatewayStatus{CellId: 2, Serving: true}, "r0")
			m.runFor(time.Minute)
			require.EqualValues(t, 1, m.hosts[0].pool.CellID())
		})
	}
}

func TestReplicaWithoutACellGetsOnlyTheRequestsThatItAnswersItself(t *testing.T) {
	f, c, _ := newSingleClient()
	for _, g := range f.gateways {
		g.killProcess()
		g.isDown, g.status = false, &wire.GatewayStatus{}
	}
	f.runFor(time.Second)
	write := c.startCall(&wire.Request{Operation: &wire.Request_Transaction{}})
	initialize := c.startCall(&wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}})
	f.runFor(time.Minute)
	require.NotNil(t, initialize.Response)
	require.Nil(t, write.connection)
	for _, g := range f.gateways {
		g.setStatus(&wire.GatewayStatus{Serving: true})
	}
	f.runFor(time.Second)
	require.NotNil(t, write.Response)
}

// The schedule of seed 20064230 of the simulation's TestSeeds on 95064020. Three removed members look like a majority.
func TestSurveyKeepsTheConnectionToAServingMember(t *testing.T) {
	m := newTier(0)
	m.directory, m.statuses = nil, map[string]*wire.GatewayStatus{}
	config := PoolConfig{Endpoints: []string{"r0", "r1", "r2", "r3", "r4"}}
	for _, name := range config.Endpoints[1:] {
		m.statuses[name] = &wire.GatewayStatus{Name: name, CellId: 1}
	}
	m.startClients(100, config)
	m.runFor(100 * time.Millisecond)
	activeCounts, _ := m.countClients()
	require.Equal(t, map[string]int{"r0": 100}, activeCounts)
}
