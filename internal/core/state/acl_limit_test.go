package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func TestAdministratorOfASubtreeLeavesAccessRulesForAnother(t *testing.T) {
	h := newHarness(t, 0)
	newRule := func(path, principal string) *wire.Request {
		return newRequest(
			&wire.SetAcl{Rule: &wire.AclRule{Path: path, Principal: principal, Permissions: wire.PermissionAdmin}})
	}
	h.requireSuccess(newRule("/first", "first"), newRule("/second", "second"))
	var requests []*wire.Request
	for index := range access.MaxRuleCount {
		requests = append(requests, newRule("/first", fmt.Sprint(index)))
	}
	require.Nil(t, h.applyLogEntry(newLogEntry(&logwire.Caller{Principal: "first"}, requests...))[0].Error)

	failure := h.applyLogEntry(newLogEntry(&logwire.Caller{Principal: "second"}, newRule("/second", "member")))[0].Error
	require.Contains(t, []wire.Code{wire.Code_CODE_UNSPECIFIED, wire.Code_QUOTA_EXCEEDED}, failure.GetCode())
	knownissue.ExpectFailure(t, "principal-limits", failure == nil)
}
