package clientcore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// fullLinkHost has gateways that require the longest send interval, and answer at once unless they are silent.
type fullLinkHost struct {
	pool          *Pool
	inputs        []func(now time.Duration)
	silentAddress string
	onComplete    func(*Call)
}

func (h *fullLinkHost) Dial(index int, _ string) {
	hello := &wire.ServerHello{
		ProtocolVersion: wire.ProtocolVersion, Status: &wire.GatewayStatus{Serving: true}, Credit: &wire.Credit{ReservedWindowBytes: 1 << 20, SendIntervalMs: 2400},
	}
	h.inputs = append(h.inputs, func(now time.Duration) { h.pool.HandleHello(index, hello, now) })
}

func (h *fullLinkHost) Send(index int, request *wire.Request) {
	if h.pool.endpoints[index].address != h.silentAddress {
		h.inputs = append(h.inputs, func(now time.Duration) { h.pool.HandleResponse(index, &wire.Response{Tag: request.Tag}, now) })
	}
}

func (*fullLinkHost) SetKeepalive(int, time.Duration) {}

func (*fullLinkHost) Flush(int)               {}
func (*fullLinkHost) IsAcknowledged(int) bool { return false }
func (*fullLinkHost) Close(int)               {}
func (h *fullLinkHost) Complete(call *Call)   { h.onComplete(call) }

func TestShortLeaseSurvivesASilentGatewayOnAFullLink(t *testing.T) {
	for _, lease := range []time.Duration{wire.MinSessionLease, 3 * time.Second, 6 * time.Second, wire.DefaultSessionLease} {
		var now time.Duration
		var leases Leases
		h := &fullLinkHost{onComplete: func(call *Call) {
			if renewal, isRenewal := call.Owner.(Renewal); isRenewal {
				leases.Acknowledge(renewal, nil, now)
			}
		}}
		h.pool = NewPool(PoolConfig{Endpoints: []string{"r1", "r2"}, Host: h, Random: rand.New(rand.NewPCG(1, 2))}, now)
		create := &wire.CreateSession{LeaseMs: uint32(lease.Milliseconds())}
		h.pool.Start(&Call{Request: &wire.Request{Operation: &wire.Request_CreateSession{CreateSession: create}}}, now)
		leases.Add(1, lease, now, now)
		for ; now < time.Minute && leases.IsValid(1, now); now += time.Millisecond {
			if now == 30*time.Second {
				h.silentAddress = h.pool.ActiveAddress()
			}
			_, renewals := leases.Advance(now)
			for _, renewal := range renewals {
				h.pool.Start(&Call{Request: renewal.NewRequest(), Owner: renewal}, now)
			}
			for h.pool.Advance(now); len(h.inputs) > 0; h.inputs = h.inputs[1:] {
				h.inputs[0](now)
			}
		}
		assert.True(t, leases.IsValid(1, now), "a lease of %v is in jeopardy at %v", lease, now)
	}
}
