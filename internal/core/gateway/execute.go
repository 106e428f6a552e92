package gateway

import (
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// RunReads executes calls, and can block on the disk. It is safe to call concurrently with the rounds. It stops when
// the responses exceed the memory that is reserved for them, and leaves the other calls to be scheduled again.
func RunReads(calls []*Call) {
	budgetBytes := 0
	for _, call := range calls {
		budgetBytes += call.reservedBytes
	}
	budgetBytes = max(budgetBytes, wire.MaxFileSizeBytes)
	for _, call := range calls {
		if call.execute(call.machine.Read); call.response != nil {
			if budgetBytes -= call.sizeBytes; budgetBytes <= 0 {
				return
			}
		}
	}
}

// runLookups executes calls of wire.CostLookup, which share one machine. See state.Machine.ReadBetweenEntries.
func runLookups(calls []*Call, mayWait bool) bool {
	return calls[0].machine.ReadBetweenEntries(mayWait, func(read state.ReadFunc) {
		for _, call := range calls {
			call.execute(read)
		}
	})
}

func (c *Call) execute(read state.ReadFunc) {
	const maxSmallClaimCount = SmallMessageBytes / wire.MaxLockValueBytes
	request := c.routed.Request
	// A machine that was reopened since the router learned of minIndex can be behind it.
	if c.machine.Position().Index < c.minIndex {
		c.response, c.sizeBytes, c.observedIndex = &wire.Response{Error: replacedError}, 0, 0
		return
	}
	if lock := request.GetGetLock(); lock != nil && !c.isLarge && c.machine.HasManyClaims(lock.Path, maxSmallClaimCount) {
		c.isLarge = true
		return
	}
	if get := request.GetGetFile(); get.GetAt() != nil && !c.isLarge && c.machine.HasLongFileHistory(get) {
		c.isLarge = true
		return
	}
	response := read(request, c.routed.Caller)
	if c.sizeBytes = response.SizeVT(); c.sizeBytes > SmallMessageBytes && !c.mayBeLarge {
		c.isLarge = true
		return
	}
	c.response, c.observedIndex = response, c.machine.NewestIndex()
	if usage := response.GetUsage(); usage != nil {
		usage.ReadIndex = c.minIndex
	}
	// The response was the same at the confirmed position if neither the file nor the access rules have changed since.
	if info := response.GetFile().GetInfo(); info != nil && info.ModifyRevision <= c.confirmedRevision &&
		max(c.minIndex, c.machine.RulesIndex()) <= c.confirmedIndex && request.GetGetFile().GetAt() == nil {
		response.Revision, c.observedIndex = c.confirmedRevision, c.confirmedIndex
	}
}

func (c *Call) isConfirmed() bool { return c.response != nil && c.observedIndex <= c.confirmedIndex }

// GetReply returns the result of RunReads, if the driver may send it at once.
func (c *Call) GetReply() (reply Reply, isReady bool) {
	if !c.isConfirmed() {
		return Reply{}, false
	}
	c.response.Tag = c.Tag
	return Reply{Origin: c.Origin, Response: c.response, ChargedBytes: c.sizeBytes, IsLast: true}, true
}

// HasLargeReservation reports whether other reads are likely to wait for the FinishRead of c.
func (c *Call) HasLargeReservation() bool {
	return c.reservedBytes > SmallMessageBytes || !c.mayBeLarge
}
