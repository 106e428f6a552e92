package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestRemovingTheRuleEndsABackup(t *testing.T) {
	h := newHarness(t, Limits{})
	h.backupContent = strings.Repeat("x", 4*maxClientUnsentBytes)
	h.mutate(newReaderRule(wire.PermissionAdmin))
	c := h.connectReader()
	c.isStalled = true
	require.NotEmpty(t, c.call(&wire.Request{Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}}).GetBackup().GetData())

	h.mutate(newReaderRule(0))
	c.responses, c.isStalled = nil, false
	h.runUntilIdle()
	require.Equal(t, wire.Code_PERMISSION_DENIED, c.responses[0].GetError().GetCode())
}
