package clientcore

import "github.com/rookline/lockcell/internal/protocol/wire"

// RequestNumbers assigns the request IDs of one session. The zero value starts at number 1.
type RequestNumbers struct {
	// Every number up to finishedThrough is finished.
	finishedThrough uint64
	// isFinished[i] describes the number finishedThrough + 1 + i.
	isFinished []bool
}

// Begin returns the ID for all copies of a new request.
func (n *RequestNumbers) Begin(sessionID uint64) *wire.RequestId {
	n.isFinished = append(n.isFinished, false)
	return &wire.RequestId{
		SessionId:         sessionID,
		Number:            n.finishedThrough + uint64(len(n.isFinished)),
		LowestOutstanding: n.finishedThrough + 1,
	}
}

// Finish records that the client no longer needs the result of a request, so that later IDs let the
// cell drop it. Call it once for each Begin; for a cancelled acquire, only after the reply to
// CancelAcquire, which refers to that result.
func (n *RequestNumbers) Finish(number uint64) {
	n.isFinished[number-n.finishedThrough-1] = true
	for len(n.isFinished) > 0 && n.isFinished[0] {
		n.isFinished = n.isFinished[1:]
		n.finishedThrough++
	}
}

// WindowSize returns how many numbers have begun since the lowest outstanding one, inclusive.
func (n *RequestNumbers) WindowSize() int { return len(n.isFinished) }
