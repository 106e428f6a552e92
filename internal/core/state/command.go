package state

import (
	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// execute performs a mutation. If it returns an error, it has changed nothing.
func (m *Machine) execute(request *wire.Request, caller *logwire.Caller) *wire.Error {
	if err := m.acl.AuthorizeMutation(request, caller); err != nil && !m.isOwnRepeatWithoutID(request, caller) {
		return err
	}
	if err := m.checkDiskPressure(request); err != nil {
		return err
	}
	err := m.dispatchMutation(request, caller)
	if err == nil && isAdministrativeMutation(request) {
		m.fileHistory.RecordAdministration(request, caller.GetPrincipal())
	}
	return err
}

func (m *Machine) dispatchMutation(request *wire.Request, caller *logwire.Caller) *wire.Error {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		if err := m.files.CheckGuard(request, caller); err != nil {
			return err
		}
		return m.files.ExecuteTransaction(operation.Transaction, caller)
	case *wire.Request_Acquire:
		return m.acquire(request, caller)
	case *wire.Request_Release:
		return m.locks.Release(operation.Release, caller)
	case *wire.Request_RenewSessions:
		return m.sessions.Renew(operation.RenewSessions, caller)
	case *wire.Request_CancelAcquire:
		return m.cancelAcquire(operation.CancelAcquire, request.AcquireAttempt, caller)
	case *wire.Request_CreateSession:
		return m.sessions.Create(operation.CreateSession, caller)
	case *wire.Request_CloseSession:
		return m.closeSession(operation.CloseSession.SessionId, caller)
	case *wire.Request_RevokeSession:
		return m.sessions.Revoke(operation.RevokeSession.SessionId)
	case *wire.Request_SetAcl:
		return m.acl.SetRule(operation.SetAcl.Rule)
	case *wire.Request_SetQuota:
		return m.quotas.SetQuota(operation.SetQuota, m.countQuotaUse)
	case *wire.Request_SetHistoryRetention, *wire.Request_PurgeHistory:
		return m.fileHistory.ExecuteMutation(request)
	case *wire.Request_SetLimits:
		m.tx.SetLimits(operation.SetLimits.Limits)
		return nil
	default:
		return m.groups.ExecuteMutation(request, caller)
	}
}

// isOwnRepeatWithoutID reports whether request is an acquire without a client's request ID, for a claim that caller
// already has. No stored result answers such a repeat, and a denial would hide the claim.
func (m *Machine) isOwnRepeatWithoutID(request *wire.Request, caller *logwire.Caller) bool {
	acquire := request.GetAcquire()
	if acquire == nil || request.Id.GetGatewayNonce() == 0 || !m.locks.IsRepeatedAcquire(acquire) {
		return false
	}
	_, _, err := m.sessions.Authenticate(acquire.SessionId, caller, m.tx.Secret)
	return err == nil
}

func (m *Machine) acquire(request *wire.Request, caller *logwire.Caller) *wire.Error {
	err := m.locks.Acquire(request.GetAcquire(), request.Id, caller)
	if err == nil && request.Id.GetSessionId() == 0 {
		m.locks.StartWait(request, caller)
	}
	return err
}

func (m *Machine) cancelAcquire(
	request *wire.CancelAcquire, attempt *wire.AcquireAttempt, caller *logwire.Caller,
) *wire.Error {
	isEarly, err := m.locks.CancelAcquire(request, attempt, caller)
	if isEarly {
		return m.results.RecordCancellation(request.AcquireId, caller)
	}
	return err
}

// countQuotaUse starts the count of what a new quota covers.
func (m *Machine) countQuotaUse(q *access.Quota) {
	if q.Path != "" {
		m.files.CountFiles(q)
	} else {
		m.locks.CountPrincipalClaims()
	}
}
