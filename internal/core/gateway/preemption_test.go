package gateway

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const testWatchLimit = 64

func (h *harness) setRootRule(principal string, permissions uint32) {
	rule := &wire.AclRule{Path: "/", Principal: principal, Permissions: permissions}
	h.mutate(&wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}})
}

func (h *harness) connectAs(principal string) *testClient {
	c := h.connect()
	c.Caller = &logwire.Caller{Principal: principal}
	return c
}

// requestWatches uses a new connection for each watch.
func (h *harness) requestWatches(principal string, watchCount int) {
	for range watchCount {
		h.connectAs(principal).call(newWatch(&wire.Watch{Path: "/file"}))
		h.runFor(ProbePeriod)
		require.LessOrEqual(h.t, h.GetLoad().Watches, testWatchLimit)
	}
}

func (h *harness) countOpenReads() map[string]int {
	counts := map[string]int{}
	h.visitOpenReads(func(open openRead) { counts[open.getState().Client.Caller.Principal]++ })
	return counts
}

func TestPrincipalsShareTheWatchesOnlyWhenAllAreTaken(t *testing.T) {
	h := newHarness(t, Limits{MaxWatches: testWatchLimit})
	for _, principal := range []string{"fleet", "small", "large"} {
		h.setRootRule(principal, wire.PermissionRead)
	}
	h.requestWatches("fleet", 2*testWatchLimit)
	h.requestWatches("without-rule", 2)
	require.Equal(t, map[string]int{"fleet": testWatchLimit}, h.countOpenReads())

	h.requestWatches("small", 4)
	require.Equal(t, map[string]int{"fleet": 60, "small": 4}, h.countOpenReads())
	require.Equal(t, 1, h.clients[testWatchLimit-1].countResponses(wire.Code_OVERLOADED), "a preempted watch can be resumed")

	h.requestWatches("large", testWatchLimit)
	h.requestWatches("fleet", testWatchLimit)
	require.Equal(t, map[string]int{"fleet": 30, "small": 4, "large": 30}, h.countOpenReads())
}

func TestOneConnectionGetsWatchesFromAPrincipalThatHasNearlyAll(t *testing.T) {
	h := newHarness(t, Limits{MaxWatches: testWatchLimit})
	h.setRootRule("*", wire.PermissionRead)
	h.requestWatches("fleet", testWatchLimit-2)
	c := h.connectAs("other")
	for range 10 {
		require.Nil(t, c.call(newWatch(&wire.Watch{Path: "/file"})).Error)
	}
	require.Equal(t, map[string]int{"fleet": testWatchLimit - 10, "other": 10}, h.countOpenReads())
}

func TestStalledBackupsOfOnePrincipalBlockNoOther(t *testing.T) {
	h := newHarness(t, Limits{})
	h.backupContent = strings.Repeat("x", 4*maxClientUnsentBytes)
	h.setRootRule("*", wire.PermissionAdmin)
	saveBackup := func(c *testClient) *wire.Error {
		return c.call(&wire.Request{Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}}).Error
	}
	for range maxConcurrentBackups {
		c := h.connectAs("stalled")
		c.isStalled = true
		require.Nil(t, saveBackup(c))
	}
	for range 2 {
		c := h.connectAs("other")
		require.Nil(t, saveBackup(c))
		require.True(t, slices.ContainsFunc(c.responses, func(response *wire.Response) bool { return response.GetBackup().GetLast() }))
	}
	require.Equal(t, map[string]int{"stalled": maxConcurrentBackups - 1}, h.countOpenReads())
}
