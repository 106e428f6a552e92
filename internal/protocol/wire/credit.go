package wire

// RequestOverheadBytes is part of the cost of each request, so that a window also bounds their number.
const RequestOverheadBytes = 2 << 10

// Lane selects the window of a connection's Credit that a request uses.
type Lane uint8

// The lanes below LaneCount have a window.
const (
	LaneGeneral Lane = iota
	LaneRenewals
	LaneReleases
	// LaneNone needs no credit: the call stays open and has a limit of its own, or it controls the connection.
	LaneNone
	LaneCount = int(LaneNone)
)

// ComputeCost returns the lane of r, and the bytes of that lane's window that it holds until its response.
func (r *Request) ComputeCost() (lane Lane, costBytes int) {
	operation := r.Describe()
	if operation.Lane == LaneNone {
		return LaneNone, 0
	}
	return operation.Lane, r.SizeVT() + RequestOverheadBytes
}

// LargeWriteBytes is the size from which a transaction waits for its turn in the log, behind smaller ones.
const LargeWriteBytes = 16 << 10

// IsLargeWrite reports whether r is a transaction of at least LargeWriteBytes.
func (r *Request) IsLargeWrite() bool { return r.GetTransaction().SizeVT() >= LargeWriteBytes }

// Allows reports whether a request of costBytes may join unanswered requests that hold heldBytes of lane.
// A nil Credit, as from a gateway that sends none, allows every request.
func (c *Credit) Allows(lane Lane, heldBytes, costBytes int) bool {
	switch {
	case c == nil || lane == LaneNone || heldBytes == 0:
		return true
	case lane == LaneGeneral:
		return heldBytes+costBytes <= int(c.WindowBytes)
	default:
		return heldBytes+costBytes <= int(c.ReservedWindowBytes)
	}
}
