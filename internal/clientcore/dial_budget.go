package clientcore

import "time"

const (
	// The budget holds up to maxDialCount dials, and gains one in each dialRefillTime.
	maxDialCount   = 8
	dialRefillTime = 4 * time.Second
	// The last reservedDialCount dials of the budget are for urgent dials.
	reservedDialCount = 3
)

// dialBudget is the token bucket from which every dial is paid. The zero value is full.
//
// The failure of a replica costs a few dials, which the budget permits at once. An outage of the cell empties the
// budgets of all clients. Each then waits for one handshake at a time, and opens a standby only when the others have
// had time for their first connection.
type dialBudget struct{ fullAt time.Duration }

// spendDial also succeeds if the budget is empty. phase, in [0, 1), spreads the times at which empty budgets refill.
func (b *dialBudget) spendDial(phase float64, now time.Duration) {
	maxFullAt := now + time.Duration((maxDialCount+phase)*float64(dialRefillTime))
	b.fullAt = min(max(b.fullAt, now)+dialRefillTime, maxFullAt)
}

// getDialTime returns when the budget permits a dial.
func (b *dialBudget) getDialTime(isUrgent bool) time.Duration {
	dialTime := b.fullAt - (maxDialCount-1)*dialRefillTime
	if !isUrgent {
		dialTime += reservedDialCount * dialRefillTime
	}
	return dialTime
}
