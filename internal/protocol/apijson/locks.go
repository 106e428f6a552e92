package apijson

import (
	"unicode/utf8"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// LockValue is the value that a session attaches to a lock.
type LockValue struct {
	Value string `json:"value"`
	// ValueBase64 has the exact bytes of a value that is not UTF-8.
	ValueBase64 []byte `json:"value_base64,omitempty"`
}

func newLockValue(value []byte) LockValue {
	if utf8.Valid(value) {
		return LockValue{Value: string(value)}
	}
	return LockValue{Value: string(value), ValueBase64: value}
}

// LockClaim is a holder or a waiter.
type LockClaim struct {
	Sequencer   Uint64 `json:"sequencer,omitempty"`
	SessionID   Uint64 `json:"session_id"`
	SessionName string `json:"session_name"`
	Mode        string `json:"mode"`
	LockValue
	AcquiredAt   string `json:"acquired_at,omitempty"`
	WaitingSince string `json:"waiting_since,omitempty"`
}

func newLockClaim(claim *wire.LockClaim) LockClaim {
	converted := LockClaim{
		Sequencer:   Uint64(claim.GetSequencer()),
		SessionID:   Uint64(claim.GetSessionId()),
		SessionName: claim.GetSessionName(),
		Mode:        formatEnum(claim.GetMode()),
		LockValue:   newLockValue(claim.GetValue()),
	}
	if claim.GetSequencer() != 0 {
		converted.AcquiredAt = formatTime(claim.GetSinceUnixUs())
	} else {
		converted.WaitingSince = formatTime(claim.GetSinceUnixUs())
	}
	return converted
}

// Lock is the state of one lock.
type Lock struct {
	Path    string      `json:"path"`
	Holders []LockClaim `json:"holders"`
	// Waiters is the head of the queue; WaiterCount is its full length.
	Waiters          []LockClaim `json:"waiters"`
	WaiterCount      uint32      `json:"waiter_count"`
	DelayRemainingMs int64       `json:"delay_remaining_ms"`
}

// NewLock converts the state of a lock.
func NewLock(lock *wire.LockInfo) Lock {
	return Lock{
		Path:             lock.GetPath(),
		Holders:          convertAll(lock.GetHolders(), newLockClaim),
		Waiters:          convertAll(lock.GetWaiters(), newLockClaim),
		WaiterCount:      lock.GetWaiterCount(),
		DelayRemainingMs: lock.GetDelayRemainingMs(),
	}
}

// LockList is one page of locks.
type LockList struct {
	Locks         []Lock `json:"locks"`
	NextPageToken string `json:"next_page_token"`
}

// NewLockList converts the response to ListLocks.
func NewLockList(response *wire.Response) LockList {
	list := response.GetLocks()
	return LockList{Locks: convertAll(list.GetLocks(), NewLock), NextPageToken: encodePageToken(list.GetNextPageToken())}
}

// Event is a change of a file or a lock.
type Event struct {
	Type     string `json:"type"`
	Path     string `json:"path"`
	Revision Uint64 `json:"revision"`
	Cause    string `json:"cause"`
	// Lock events only.
	Sequencer Uint64 `json:"sequencer,omitempty"`
	SessionID Uint64 `json:"session_id,omitempty"`
	Mode      string `json:"mode,omitempty"`
	// Lock history only.
	SessionName string `json:"session_name,omitempty"`
	Time        string `json:"time,omitempty"`
	// Watches only.
	*GroupEvent
}

// NewEvent converts an event of a watch or of a lock history.
func NewEvent(event *wire.Event) Event {
	converted := Event{
		Type:        formatEnum(event.GetType()),
		Path:        event.GetPath(),
		Revision:    Uint64(event.GetRevision()),
		Cause:       formatEnum(event.GetCause()),
		Sequencer:   Uint64(event.GetSequencer()),
		SessionID:   Uint64(event.GetSessionId()),
		SessionName: event.GetSessionName(),
		Time:        formatTime(event.GetTimeUnixUs()),
		GroupEvent:  newGroupEvent(event),
	}
	if event.GetSessionId() != 0 {
		converted.Mode = formatEnum(event.GetMode())
	}
	return converted
}

// LockHistory is one page of the events of a lock, newest first.
type LockHistory struct {
	Events        []Event `json:"events"`
	NextPageToken string  `json:"next_page_token"`
}

// NewLockHistory converts the response to GetLockHistory.
func NewLockHistory(response *wire.Response) LockHistory {
	history := response.GetLockHistory()
	return LockHistory{Events: convertAll(history.GetEvents(), NewEvent), NextPageToken: encodePageToken(history.GetNextPageToken())}
}
