package sim

import (
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var principals = [...]string{"first", "second", "third"}

func newSetRuleRequest(path, principal string, permissions uint32) *wire.Request {
	rule := &wire.AclRule{Path: path, Principal: principal, Permissions: permissions}
	return &wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}}
}

// drawRuleChange includes paths that are a prefix of the workload's paths, but no ancestor.
func (w *workload) drawRuleChange() *wire.Request {
	random := w.simulation.random
	path := drawElement(random, "/", "/", fileDirectory, lockDirectory, filePaths[0], lockPaths[0], "/file", "/lock")
	principal := drawElement(random, w.caller.Principal, drawElement(random, principals[:]...), anyPrincipal)
	return newSetRuleRequest(path, principal, drawElement(random, 0, random.Uint32N(2*wire.PermissionAdmin), random.Uint32N(2*wire.PermissionAdmin)))
}

// maybeChangeRules mostly gives the client the permissions that it lacks, so that most requests are permitted.
func (w *workload) maybeChangeRules() {
	s, operator := w.simulation, &logwire.Caller{Principal: "operator", Operator: true}
	hasAllPermissions := s.model.rules.hasRule(w.caller, func(rule *wire.AclRule) bool {
		return rule.Path == "/" && rule.Permissions&allOrdinaryPermissions == allOrdinaryPermissions
	})
	switch gateway := drawElement(s.random, s.listAllHosts()...); {
	case gateway.process == nil:
	case !hasAllPermissions && s.drawBool(0.3):
		s.sendOnce(gateway, newSetRuleRequest("/", w.caller.Principal, allOrdinaryPermissions)).caller = operator
	case s.drawBool(0.25):
		s.sendOnce(gateway, w.drawRuleChange()).caller = drawElement(s.random, operator, operator, w.caller)
	}
}

// drawSessionID returns the ID of a recent session of any client, which may have ended.
func (w *workload) drawSessionID() uint64 {
	lastID := max(w.simulation.model.lastSessionID, 1)
	return lastID - w.simulation.random.Uint64N(min(lastID, 4))
}

// maybeUseForeignSession sends a request for a session with another principal or secret.
func (w *workload) maybeUseForeignSession() {
	s := w.simulation
	session := s.model.findSession(w.drawSessionID())
	if session == nil || session.isOwnedBy(w.caller) && session.acceptsSecret(w.secret) {
		return
	}
	if session.isOwnedBy(w.caller) {
		s.countState(stateWrongSecret)
	}
	if s.drawBool(0.2) {
		renewal := &wire.RenewSessions{SessionIds: []uint64{session.id}, Number: session.renewalNumber + 1}
		w.startCall(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}}, w.drawTimeout(), func(*operation) {})
		return
	}
	path, put := drawElement(s.random, lockPaths[:]...), s.newPutRequest(filePaths[0])
	put.GetTransaction().Operations[0].EphemeralSessionId = session.id
	_, claim := s.model.locks[path].findClaim(session.id)
	request := drawElement(s.random, put, newCloseRequest(session.id), newAcquireRequest(session.id, path, true),
		newReleaseRequest(session.id, path, max(claim.sequencer, 1)),
		&wire.Request{Operation: &wire.Request_CancelAcquire{CancelAcquire: &wire.CancelAcquire{Path: path, SessionId: session.id, KeepGrant: true}}})
	w.startMutation(request, func(*operation) {})
}
