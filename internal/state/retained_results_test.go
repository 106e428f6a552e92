package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/wire"
)

func TestPrincipalWithoutRulesUsesNoStorageQuota(t *testing.T) {
	h := newHarness(t, 0)
	request := newRequest(&wire.CloseSession{SessionId: 12345})
	request.Id = &wire.RequestId{Key: "key"}
	responses := h.applyLogEntry(newLogEntry(&wire.Caller{Principal: "removed"}, request, request))
	require.Equal(t, wire.Code_SESSION_EXPIRED, responses[0].GetError().GetCode())
	require.True(t, responses[1].Deduplicated)
	require.Zero(t, h.Usage().StoredBytes)
}
