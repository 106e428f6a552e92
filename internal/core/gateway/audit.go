package gateway

import (
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
)

// addChangeRecord returns a callback that records the outcome of change and then calls done.
func (s *Service) addChangeRecord(c *client, change *audit.Change, done func(*wire.Response)) func(*wire.Response) {
	return func(response *wire.Response) {
		s.config.Audit.RecordChange(c.identity, change, response.Revision, response.Error)
		done(response)
	}
}

// recordDeniedRenewals covers the denials that a successful RenewSessions reports for sessionIDs.
func (s *Service) recordDeniedRenewals(c *client, sessionIDs []uint64) {
	reason := fmt.Sprintf("the request may not renew session %d and %d others", sessionIDs[0], len(sessionIDs)-1)
	s.config.Audit.RecordDenial(c.identity, "renew_sessions", reason)
}
