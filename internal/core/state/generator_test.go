package state

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var (
	// The paths are sorted. The last is too long for the record cache.
	generatedFilePaths = []string{"/a", "/a.b", "/a/b", "/a/b/c", "/" + strings.Repeat("z", 200)}
	generatedLockPaths = generatedFilePaths[:3]
)

// logGenerator draws entries whose requests mostly refer to what exists in the model.
type logGenerator struct {
	t     *rapid.T
	model *referenceModel
	// defersDueWork allows entries whose timing the model does not predict.
	defersDueWork bool
	// requests holds every request so far, including those that were delayed and never applied.
	requests []*wire.Request
}

func drawValue[Value any](t *rapid.T, label string, values ...Value) Value {
	return rapid.SampledFrom(values).Draw(t, label)
}

func (g *logGenerator) drawEntry() *logwire.Entry {
	var requests []*wire.Request
	for range rapid.IntRange(0, 8).Draw(g.t, "request count") {
		kind := drawValue(g.t, "delivery", "new", "new", "new", "new", "new", "delayed", "copy")
		if kind == "copy" && len(g.requests) > 0 {
			requests = append(requests, g.drawRecentRequest())
			continue
		}
		request := newRequest(g.drawOperation())
		if request.GetRenewSessions() == nil {
			request.Id = g.drawRequestID(request.GetCancelAcquire() == nil)
		}
		g.requests = append(g.requests, request)
		if kind != "delayed" {
			requests = append(requests, request)
		}
	}
	entry := newLogEntry(nil, requests...)
	entry.ClockAdvanceNs = int64(drawValue(g.t, "advance", 0, 0, 0, time.Second/2, time.Second, 2*time.Second))
	entry.ExtendLeases = drawValue(g.t, "extend", false, false, false, true)
	entry.OutageMs = drawValue[uint32](g.t, "outage", 0, 250, 500, 2000)
	entry.DefersDueWork = g.defersDueWork && rapid.Bool().Draw(g.t, "defer due work")
	if g.defersDueWork {
		entry.ExtraExpiryBudgets = drawValue[uint32](g.t, "extra expiry budgets", 0, 0, 1)
	}
	return entry
}

func (g *logGenerator) drawRecentRequest() *wire.Request {
	return g.requests[len(g.requests)-1-rapid.IntRange(0, len(g.requests)-1).Draw(g.t, "request age")]
}

func (g *logGenerator) drawSessionID() uint64 {
	const absentID = 1
	return drawValue(g.t, "session",
		append(slices.Sorted(maps.Keys(g.model.sessions)), g.model.sessionID+1, absentID)...)
}

func (g *logGenerator) drawRequestID(mayReuse bool) *wire.RequestId {
	number := uint64(len(g.requests) + 20)
	switch form := drawValue(g.t, "ID form", "session", "session", "caller", "gateway", "none", "reused"); {
	case form == "session":
		return &wire.RequestId{
			SessionId: g.drawSessionID(), Number: number,
			LowestOutstanding: number - drawValue(g.t, "window", number, 20, 0),
		}
	case form == "caller":
		return &wire.RequestId{Key: strconv.FormatUint(number, 10)}
	case form == "gateway":
		return &wire.RequestId{GatewayNonce: 3, Number: number, ExpiresAtNs: int64(g.model.clock + 2*time.Second)}
	case form == "reused" && mayReuse && len(g.requests) > 0:
		return g.drawRecentRequest().Id
	default:
		return nil
	}
}

// drawClaim returns an existing claim, or one that does not exist. Its sequencer is not 0.
func (g *logGenerator) drawClaim() modelClaim {
	absent := &modelClaim{
		Acquire: &wire.Acquire{Path: "/a", SessionId: g.drawSessionID()}, sequencer: g.model.sequencer,
	}
	c := *drawValue(g.t, "claim", append(slices.Clone(g.model.claims), absent)...)
	c.sequencer = max(c.sequencer, 1)
	return c
}

func (g *logGenerator) drawOperation() proto.Message {
	kind := drawValue(g.t, "operation", "acquire", "transaction", "acquire", "release", "renew", "cancel",
		"transaction", "acquire", "create", "close", "revoke")
	if len(g.model.sessions) < 3 && rapid.Bool().Draw(g.t, "create") {
		kind = "create"
	}
	switch kind {
	case "acquire":
		return &wire.Acquire{
			Path: drawValue(g.t, "lock", generatedLockPaths...), SessionId: g.drawSessionID(),
			Wait:        drawValue(g.t, "wait", true, true, false),
			Mode:        drawValue(g.t, "mode", wire.LockMode_EXCLUSIVE, wire.LockMode_SHARED),
			Value:       []byte(drawValue(g.t, "value", "", strings.Repeat("v", 17))),
			LockDelayMs: drawValue[uint32](g.t, "lock-delay", 0, 1000, 3000),
		}
	case "release":
		c := g.drawClaim()
		return &wire.Release{Path: c.Path, SessionId: c.SessionId, Sequencer: c.sequencer}
	case "cancel":
		return g.drawCancellation()
	case "transaction":
		return g.drawTransaction()
	case "renew":
		return &wire.RenewSessions{
			SessionIds: []uint64{g.drawSessionID(), g.drawSessionID()},
			Number:     drawValue(g.t, "number", uint64(len(g.requests)), 0),
		}
	case "close":
		return &wire.CloseSession{SessionId: g.drawSessionID()}
	case "revoke":
		return &wire.RevokeSession{SessionId: g.drawSessionID()}
	default:
		return &wire.CreateSession{LeaseMs: drawValue[uint32](g.t, "lease", 4000, 12000, 1000)}
	}
}

func (g *logGenerator) drawCancellation() *wire.CancelAcquire {
	c := g.drawClaim()
	candidates := []*wire.CancelAcquire{{Path: c.Path, SessionId: c.SessionId, KeepGrant: true}}
	keepGrant := rapid.Bool().Draw(g.t, "keep grant")
	for _, request := range slices.Backward(g.requests) {
		if acquire := request.GetAcquire(); acquire != nil && request.Id != nil && request.Id.GatewayNonce == 0 {
			candidates = append(candidates, &wire.CancelAcquire{
				Path: acquire.Path, SessionId: acquire.SessionId, AcquireId: request.Id, KeepGrant: keepGrant,
			})
		}
	}
	return drawValue(g.t, "cancellation", candidates...)
}

func (g *logGenerator) drawTransaction() *wire.Transaction {
	transaction := new(wire.Transaction)
	for range drawValue(g.t, "condition count", 0, 0, 1, 2) {
		path, c := drawValue(g.t, "condition path", generatedFilePaths...), g.drawClaim()
		transaction.Conditions = append(transaction.Conditions, drawValue(g.t, "condition",
			&wire.Condition{Kind: wire.Condition_SEQUENCER, Path: c.Path, Value: c.sequencer},
			&wire.Condition{
				Kind: wire.Condition_MODIFY_REVISION, Path: path,
				Value: max(g.model.files[path].GetInfo().GetModifyRevision(), 1),
			},
			&wire.Condition{Kind: wire.Condition_ABSENT, Path: path},
			&wire.Condition{Kind: wire.Condition_EXISTS, Path: path}))
	}
	for _, path := range rapid.SliceOfNDistinct(rapid.SampledFrom(generatedFilePaths), 1, 3, rapid.ID).Draw(g.t,
		"paths") {
		content := rapid.SliceOfN(rapid.Byte(), 0, 4).Draw(g.t, "content")
		transaction.Operations = append(transaction.Operations, drawValue(g.t, "file operation",
			&wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, Content: content},
			&wire.FileOperation{
				Kind: wire.FileOperation_PUT, Path: path, Content: content, EphemeralSessionId: g.drawSessionID(),
			},
			&wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path}))
	}
	return transaction
}
