package apijson

import "github.com/rookline/lockcell/internal/protocol/wire"

// SessionSummary is one row of a session listing.
type SessionSummary struct {
	SessionID Uint64 `json:"session_id"`
	Name      string `json:"name"`
	Principal string `json:"principal"`
	LeaseMs   uint32 `json:"lease_ms"`
	// RemainingMs is measured on the lease clock.
	RemainingMs   int64  `json:"remaining_ms"`
	Revoked       bool   `json:"revoked"`
	CreatedAt     string `json:"created_at"`
	HeldLockCount uint32 `json:"held_lock_count"`
}

func newSessionSummary(session *wire.SessionInfo) SessionSummary {
	return SessionSummary{
		SessionID:     Uint64(session.GetId()),
		Name:          session.GetName(),
		Principal:     session.GetPrincipal(),
		LeaseMs:       session.GetLeaseMs(),
		RemainingMs:   session.GetRemainingMs(),
		Revoked:       session.GetRevoked(),
		CreatedAt:     formatTime(session.GetCreatedAtUnixUs()),
		HeldLockCount: session.GetHeldLockCount(),
	}
}

// Session is a session with the first page of the paths that it holds, awaits and owns.
type Session struct {
	SessionSummary
	HeldLocks          []string `json:"held_locks"`
	AwaitedLocks       []string `json:"awaited_locks"`
	EphemeralFiles     []string `json:"ephemeral_files"`
	AwaitedLockCount   uint32   `json:"awaited_lock_count"`
	EphemeralFileCount uint32   `json:"ephemeral_file_count"`
}

// NewSession converts the response to GetSession.
func NewSession(response *wire.Response) Session {
	session := response.GetSession()
	return Session{
		SessionSummary:     newSessionSummary(session),
		HeldLocks:          append([]string{}, session.GetHeldLocks()...),
		AwaitedLocks:       append([]string{}, session.GetAwaitedLocks()...),
		EphemeralFiles:     append([]string{}, session.GetEphemeralFiles()...),
		AwaitedLockCount:   session.GetAwaitedLockCount(),
		EphemeralFileCount: session.GetEphemeralFileCount(),
	}
}

// SessionList is one page of sessions.
type SessionList struct {
	Sessions      []SessionSummary `json:"sessions"`
	NextPageToken string           `json:"next_page_token"`
}

// NewSessionList converts the response to ListSessions.
func NewSessionList(response *wire.Response) SessionList {
	list := response.GetSessions()
	return SessionList{Sessions: convertAll(list.GetSessions(), newSessionSummary), NextPageToken: encodePageToken(list.GetNextPageToken())}
}
