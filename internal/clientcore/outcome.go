package clientcore

import (
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Outcome is what a caller may conclude about a request from all of its copies.
type Outcome uint8

const (
	// Pending means that the request needs another reply or another copy.
	Pending Outcome = iota
	// Succeeded means that the request took effect exactly once.
	Succeeded
	// Rejected means that the cell refused the request and no copy had or will have an effect.
	Rejected
	// NotExecuted means that no copy had or will have an effect, so the caller may repeat the request.
	NotExecuted
	// Unknown means that a copy may have taken effect or may still.
	Unknown
)

// Copies classifies the outcome of one request from the result of each copy that was sent. A reply
// describes only its own copy: "not executed" from one gateway says nothing about a hedged copy at another.
type Copies struct {
	hasEffect     bool
	isRepeatable  bool
	inFlightCount int
	// isInDoubt is set once a copy has ended without proof that it had no effect.
	isInDoubt bool
	// isMutation allows another copy after all others were refused, whatever isRepeatable says.
	isMutation bool
}

// NewCopies returns the Copies of a request that has not been sent. A mutation must be idempotent
// or have a request ID.
func NewCopies(request *wire.Request) Copies {
	switch request.Class() {
	case wire.ClassMutation:
		return Copies{hasEffect: true, isRepeatable: true, isMutation: true}
	case wire.ClassAdministration:
		isRead := !request.IsAdministrativeChange()
		return Copies{hasEffect: !isRead, isRepeatable: isRead}
	default:
		return Copies{isRepeatable: true}
	}
}

// IsRepeatable reports whether more than one copy may be sent. Administrative changes have no request
// ID, so a second copy could be rejected because of the first one's effect.
func (c *Copies) IsRepeatable() bool { return c.isRepeatable }

// InFlightCount returns the number of copies that are neither answered nor lost.
func (c *Copies) InFlightCount() int { return c.inFlightCount }

// RecordSend records a new copy.
func (c *Copies) RecordSend() { c.inFlightCount++ }

// RecordLoss records that the reply to one copy will never arrive. It returns Pending or Unknown.
func (c *Copies) RecordLoss() Outcome {
	c.inFlightCount--
	c.isInDoubt = true
	return c.decideWithoutResult()
}

// RecordReply records the reply to one copy. Unless it returns Pending, response ends the request.
func (c *Copies) RecordReply(response *wire.Response) Outcome {
	c.inFlightCount--
	if response.GetError() == nil {
		return Succeeded
	}
	switch response.GetError().GetCode() {
	case wire.Code_UNAVAILABLE, wire.Code_OVERLOADED:
		return c.decideWithoutResult()
	case wire.Code_OUTCOME_UNKNOWN:
		c.isInDoubt = true
		return c.decideWithoutResult()
	case wire.Code_SESSION_EXPIRED, wire.Code_UNAUTHENTICATED, wire.Code_PERMISSION_DENIED,
		wire.Code_QUOTA_EXCEEDED, wire.Code_FAILED_PRECONDITION:
		// These can precede deduplication, so another copy may have had a different result.
		switch {
		case response.GetDeduplicated() || c.Abandon() == NotExecuted:
			return Rejected
		case c.inFlightCount > 0:
			return Pending
		default:
			return Unknown
		}
	default:
		return Rejected
	}
}

// Abandon returns the outcome for a caller that stops waiting now: NotExecuted or Unknown.
func (c *Copies) Abandon() Outcome {
	if c.hasEffect && (c.isInDoubt || c.inFlightCount > 0 && !defect.IsEnabled(defect.ForgetCancelledCopy)) {
		return Unknown
	}
	return NotExecuted
}

func (c *Copies) decideWithoutResult() Outcome {
	if c.isRepeatable || c.isMutation && c.Abandon() == NotExecuted {
		return Pending
	}
	return c.Abandon()
}
