package node

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxReadsPerBatch is the number of reads that execute sequentially.
	maxReadsPerBatch = 32
	// maxUnconfirmedResponseBytes ends a series of responses that wait for one confirmation together.
	maxUnconfirmedResponseBytes = 256 << 10
)

// ReadBatch holds linearizable reads whose read index the state has reached. After Execute, it is an Input.
type ReadBatch struct {
	Machine  *state.Machine
	Calls    []*router.Call
	MinIndex uint64

	// responses answer a prefix of Calls, from the state at observedIndex at the latest.
	responses     []*wire.Response
	observedIndex uint64
}

// ExecuteReads gives a listing its own batch, so that it delays no other read. Reads of several files share batches
// only with each other, which bounds the responses that exist at once.
func (n routerEffects) ExecuteReads(calls []*router.Call, minIndex uint64) {
	startBatches := func(calls ...*router.Call) {
		for chunk := range slices.Chunk(calls, maxReadsPerBatch) {
			n.effects.ExecuteReads(&ReadBatch{Machine: n.machine, Calls: chunk, MinIndex: minIndex})
		}
	}
	var multiFileCalls []*router.Call
	calls = slices.DeleteFunc(calls, func(call *router.Call) bool {
		switch call.Request.Operation.(type) {
		case *wire.Request_GetFile, *wire.Request_CheckSequencer, *wire.Request_GetLock, *wire.Request_WaitLock, *wire.Request_GetUsage:
			return false
		case *wire.Request_GetFiles, *wire.Request_ReadTree:
			multiFileCalls = append(multiFileCalls, call)
		default:
			startBatches(call)
		}
		return true
	})
	startBatches(calls...)
	startBatches(multiFileCalls...)
}

// Execute reads the state. It can block on the disk, and is safe to call concurrently with the rounds.
func (b *ReadBatch) Execute() {
	b.responses = make([]*wire.Response, 0, len(b.Calls))
	for sizeBytes := 0; len(b.responses) < len(b.Calls) && sizeBytes < maxUnconfirmedResponseBytes; {
		response := b.executeRead(b.Calls[len(b.responses)])
		b.responses, sizeBytes = append(b.responses, response), sizeBytes+response.SizeVT()
	}
	b.observedIndex = b.Machine.NewestIndex()
}

func (b *ReadBatch) executeRead(call *router.Call) *wire.Response {
	if call.Receiver != nil {
		if err := call.Receiver.CheckBacklog(); err != nil {
			return &wire.Response{Error: err}
		}
	}
	// A machine that was reopened since the router learned of MinIndex can be behind it.
	if b.Machine.Position().Index < b.MinIndex {
		return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", ErrStateReplaced)
	}
	response := b.Machine.Read(call.Request, call.Caller)
	if usage := response.GetUsage(); usage != nil {
		usage.ReadIndex = b.MinIndex
	}
	return response
}

func (b *ReadBatch) applyTo(n *Node) {
	n.Step(Confirm{b.Machine, b.observedIndex, func(err error) {
		for index, response := range b.responses {
			if err != nil {
				response = wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", err)
			}
			b.Calls[index].Done(response)
		}
		if b.Calls, b.responses = b.Calls[len(b.responses):], nil; len(b.Calls) > 0 {
			n.effects.ExecuteReads(b)
		}
	}})
}
