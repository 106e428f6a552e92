package clientcore

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// scriptedHost answers the copies of a transaction with replies, in order. It leaves a copy unanswered for nil.
type scriptedHost struct {
	fullLinkHost
	replies          []*wire.Response
	unkeyedCopyCount int
}

func (h *scriptedHost) Dial(index int, _ string) {
	hello := &wire.ServerHello{
		ProtocolVersion: wire.ProtocolVersion, Status: &wire.GatewayStatus{Serving: true}, Credit: &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20},
	}
	h.inputs = append(h.inputs, func(now time.Duration) { h.pool.HandleHello(index, hello, now) })
}

func (h *scriptedHost) Send(index int, request *wire.Request) {
	if request.GetTransaction() == nil {
		h.fullLinkHost.Send(index, request)
		return
	}
	if request.Id == nil {
		h.unkeyedCopyCount++
	}
	reply := h.replies[0]
	if len(h.replies) > 1 { // The last reply repeats.
		h.replies = h.replies[1:]
	}
	if reply != nil {
		response := &wire.Response{Tag: request.Tag, Error: reply.Error}
		h.inputs = append(h.inputs, func(now time.Duration) { h.pool.HandleResponse(index, response, now) })
	}
}

func TestOptionalKeyIsOmittedOnlyWhileNoOtherCopyCanTakeEffect(t *testing.T) {
	success, noSpace := &wire.Response{}, &wire.Response{Error: wire.NewError(wire.Code_OVERLOADED, wire.ResultSpaceMessage)}
	overloaded, unknown := wire.NewErrorResponse(wire.Code_OVERLOADED, ""), wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "")
	for name, test := range map[string]struct {
		hasOptionalKey           bool
		replies                  []*wire.Response
		expectedUnkeyedCopyCount int
		expectedOutcome          Outcome
	}{
		"no space":                {true, []*wire.Response{noSpace, success}, 1, Succeeded},
		"required key":            {false, []*wire.Response{noSpace, success}, 0, Succeeded},
		"ordinary overload":       {true, []*wire.Response{overloaded, success}, 0, Succeeded},
		"keyed copy in doubt":     {true, []*wire.Response{unknown, noSpace, success}, 0, Succeeded},
		"keyed copy unanswered":   {true, []*wire.Response{nil, noSpace, success}, 0, Succeeded},
		"unkeyed copy refused":    {true, []*wire.Response{noSpace, overloaded, noSpace, success}, 3, Succeeded},
		"unkeyed copy in doubt":   {true, []*wire.Response{noSpace, unknown, success}, 1, Unknown},
		"unkeyed copy unanswered": {true, []*wire.Response{noSpace, nil, success}, 1, Unknown},
	} {
		var now time.Duration
		h := &scriptedHost{fullLinkHost: fullLinkHost{onComplete: func(*Call) {}}, replies: test.replies}
		h.pool = NewPool(PoolConfig{Endpoints: []string{"r1", "r2"}, Host: h, Random: rand.New(rand.NewPCG(1, 2))}, now)
		transaction := &wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_DELETE, Path: "/file"}}}
		request := &wire.Request{Id: &wire.RequestId{Key: "key"}, Operation: &wire.Request_Transaction{Transaction: transaction}}
		call := &Call{Request: request, HasOptionalKey: test.hasOptionalKey}
		for h.pool.Start(call, now); now < time.Minute && !call.HasEnded(); now += 10 * time.Millisecond {
			for h.pool.Advance(now); len(h.inputs) > 0; h.inputs = h.inputs[1:] {
				h.inputs[0](now)
			}
		}
		h.pool.Cancel(call, errors.New("timeout"), now)
		actualOutcome := Succeeded
		if call.Failure != nil {
			actualOutcome = call.Failure.Outcome
		}
		require.Equal(t, test.expectedOutcome, actualOutcome, name)
		require.Equal(t, test.expectedUnkeyedCopyCount, h.unkeyedCopyCount, name)
	}
}
