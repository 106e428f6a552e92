package state

import (
	"math"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newGuardedPut(guard *wire.FileGuard) *wire.Request {
	request := newPutRequest("/guarded", nil)
	request.FileGuard = guard
	return request
}

func TestGuardOfASubtree(t *testing.T) {
	listedHashes := []uint64{xxhash.Sum64String("/tree/listed")}
	for name, test := range map[string]struct {
		concurrent *wire.Request
		pathHashes []uint64
		expected   wire.Code
	}{
		"creation":      {newPutRequest("/tree/sub/new", nil), nil, wire.Code_FAILED_PRECONDITION},
		"deletion":      {newDeleteRequest("/tree/listed"), nil, wire.Code_FAILED_PRECONDITION},
		"listed file":   {newPutRequest("/tree/listed", nil), listedHashes, wire.Code_FAILED_PRECONDITION},
		"unlisted file": {newPutRequest("/tree/new", nil), listedHashes, wire.Code_CODE_UNSPECIFIED},
		"sibling":       {newPutRequest("/tree-sibling", nil), nil, wire.Code_CODE_UNSPECIFIED},
	} {
		for _, isSameEntry := range []bool{false, true} {
			h := newHarnessWithFormat(t, wire.StateFormat5)
			revision := h.requireSuccess(newPutRequest("/tree/listed", nil)).Revision
			h.cycleLock("/tree/listed", h.openSession("holder"))
			requests := []*wire.Request{test.concurrent, newGuardedPut(&wire.FileGuard{
				Path: "/tree", UnchangedAfterRevision: revision, PathHashes: test.pathHashes,
			})}
			if !isSameEntry {
				h.requireSuccess(test.concurrent)
				h.reopen()
				requests = requests[1:]
			}
			responses := h.applyLogEntry(newLogEntry(nil, requests...))
			require.Equal(t, test.expected, responses[len(responses)-1].GetError().GetCode(), "%s, isSameEntry=%t",
				name, isSameEntry)
		}
	}
}

func TestGuardOfASubtreeNeedsARecentRevision(t *testing.T) {
	h := newHarnessWithFormat(t, wire.StateFormat5)
	oldRevision := h.requireSuccess(newPutRequest("/a", nil)).Revision
	const pathBytes = 1000
	for range files.MaxGuardEventBytes/pathBytes + 1 {
		h.requireSuccess(newPutRequest("/"+strings.Repeat("x", pathBytes), nil))
	}
	for _, revision := range []uint64{oldRevision, h.tx.Header.Revision + 1, math.MaxUint64} {
		response := h.submitRequest(newGuardedPut(&wire.FileGuard{Path: "/tree", UnchangedAfterRevision: revision}))
		require.Equal(t, wire.Code_FAILED_PRECONDITION, response.GetError().GetCode())
	}
	h.requireSuccess(newGuardedPut(&wire.FileGuard{Path: "/tree", UnchangedAfterRevision: h.tx.Header.Revision}))
}

func TestGuardOfAnEmptyFileAppliesFromFormat5(t *testing.T) {
	h := newHarnessWithFormat(t, wire.StateFormat4)
	h.requireSuccess(newPutRequest("/full", []byte("content")), newPutRequest("/empty", nil),
		newGuardedPut(&wire.FileGuard{Path: "/full"}))
	h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat5})
	require.Equal(t, wire.Code_FAILED_PRECONDITION,
		h.submitRequest(newGuardedPut(&wire.FileGuard{Path: "/full"})).GetError().GetCode())
	h.requireSuccess(newGuardedPut(&wire.FileGuard{Path: "/empty"}), newGuardedPut(&wire.FileGuard{Path: "/absent"}))

	h.requireSuccess(newRequest(
		&wire.SetAcl{Rule: &wire.AclRule{Path: "/", Principal: "writer", Permissions: wire.PermissionWrite}}))
	responses := h.applyLogEntry(newLogEntry(&logwire.Caller{Principal: "writer"},
		newGuardedPut(&wire.FileGuard{Path: "/full"})))
	require.Equal(t, wire.Code_PERMISSION_DENIED, responses[0].GetError().GetCode())
}
