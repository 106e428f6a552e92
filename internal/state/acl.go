package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/wire"
)

const (
	// maxACLRules keeps the list of all rules within one frame.
	maxACLRules  = 3000
	anyPrincipal = "*"
	rootPath     = "/"
	// observeLock is the mask for reading a lock: a client that may take it may see who holds it.
	observeLock = wire.PermissionRead | wire.PermissionLock
)

var permissionNames = []string{"read", "write", "lock", "admin"}

type aclSubject struct{ path, principal string }

// aclTable is immutable. A permission holds if any rule for the path or an ancestor grants it.
type aclTable struct {
	rules map[aclSubject]uint32
	// principals holds those that have a rule.
	principals map[string]bool
}

// IsPermitted reports whether caller has any of the bits of permission on path.
func (m *Machine) IsPermitted(caller *wire.Caller, path string, permission uint32) bool {
	return m.acl.Load().isPermitted(caller, path, permission)
}

func (t *aclTable) isPermitted(caller *wire.Caller, path string, mask uint32) bool {
	if caller == nil || caller.Operator {
		return true
	}
	for end := 1; end <= len(path); end++ {
		if end > 1 && end < len(path) && path[end] != '/' {
			continue
		}
		prefix := path[:end]
		if t.rules[aclSubject{prefix, caller.Principal}]&mask != 0 || t.rules[aclSubject{prefix, anyPrincipal}]&mask != 0 {
			return true
		}
	}
	return false
}

func (t *aclTable) require(caller *wire.Caller, path string, mask uint32) *wire.Error {
	if t.isPermitted(caller, path, mask) {
		return nil
	}
	var names []string
	for bit, name := range permissionNames {
		if mask&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q has no %s permission on %q",
		caller.Principal, strings.Join(names, " or "), path)
}

// authorize checks the paths of a mutation or a read. The ownership of a session is checked where
// the session is looked up. Giving up a claim needs no permission, so that removing a rule blocks no queue.
func (t *aclTable) authorize(request *wire.Request, caller *wire.Caller) *wire.Error {
	if caller == nil || caller.Operator {
		return nil
	}
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		return t.authorizeTransaction(operation.Transaction, caller)
	case *wire.Request_Acquire:
		return t.require(caller, operation.Acquire.Path, wire.PermissionLock)
	case *wire.Request_CreateSession:
		return t.requireAnyRule(caller)
	case *wire.Request_SetAcl:
		return t.require(caller, operation.SetAcl.Rule.Path, wire.PermissionAdmin)
	case *wire.Request_GetFile:
		return t.require(caller, operation.GetFile.Path, wire.PermissionRead)
	case *wire.Request_ListDirectory:
		return t.require(caller, operation.ListDirectory.Path, wire.PermissionRead)
	case *wire.Request_GetLock:
		return t.require(caller, operation.GetLock.Path, observeLock)
	case *wire.Request_CheckSequencer:
		return t.require(caller, operation.CheckSequencer.Path, observeLock)
	case *wire.Request_ListLocks:
		return t.require(caller, operation.ListLocks.Path, observeLock)
	case *wire.Request_GetLockHistory:
		return t.require(caller, operation.GetLockHistory.Path, observeLock)
	case *wire.Request_GetUsage:
		if !operation.GetUsage.RequireAdmin {
			return t.require(caller, rootPath, wire.PermissionRead|wire.PermissionAdmin)
		}
	case *wire.Request_Release, *wire.Request_CancelAcquire, *wire.Request_RenewSessions, *wire.Request_CloseSession,
		*wire.Request_WaitLock, *wire.Request_GetSession, *wire.Request_ListSessions, *wire.Request_ListAcls:
		return nil
	}
	return t.require(caller, rootPath, wire.PermissionAdmin)
}

func (t *aclTable) authorizeTransaction(transaction *wire.Transaction, caller *wire.Caller) *wire.Error {
	for _, condition := range transaction.Conditions {
		mask := wire.PermissionRead
		if condition.Kind == wire.Condition_SEQUENCER {
			mask = observeLock
		}
		if err := t.require(caller, condition.Path, mask); err != nil {
			return err
		}
	}
	for _, operation := range transaction.Operations {
		if err := t.require(caller, operation.Path, wire.PermissionWrite); err != nil {
			return err
		}
	}
	return nil
}

func (t *aclTable) hasAnyPermission(caller *wire.Caller) bool {
	return caller == nil || caller.Operator || t.principals[caller.Principal] || t.principals[anyPrincipal]
}

// requireAnyRule keeps a principal without any permission from using up the session quota.
func (t *aclTable) requireAnyRule(caller *wire.Caller) *wire.Error {
	if t.hasAnyPermission(caller) {
		return nil
	}
	return wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q has no permission on any path", caller.Principal)
}

func newACLTable(rules map[aclSubject]uint32) *aclTable {
	table := &aclTable{rules: rules, principals: make(map[string]bool)}
	for subject := range rules {
		table.principals[subject.principal] = true
	}
	return table
}

func (m *Machine) setACLRule(rule *wire.AclRule) *wire.Error {
	rules := maps.Clone(m.acl.Load().rules)
	subject := aclSubject{strings.Clone(rule.Path), strings.Clone(rule.Principal)}
	m.key = append(append(buildPathKey(m.key, kindACLRule, rule.Path), 0), rule.Principal...)
	if rule.Permissions == 0 {
		delete(rules, subject)
		m.writes.delete(m.key)
	} else {
		rules[subject] = rule.Permissions
		if err := checkQuota("the limit of ACL rules", uint64(len(rules)), maxACLRules); err != nil {
			return err
		}
		m.value = appendNumbers(m.value[:0], uint64(rule.Permissions))
		m.writes.set(m.key, m.value)
	}
	m.acl.Store(newACLTable(rules))
	return nil
}

// listRules returns the rules that caller may change.
func (t *aclTable) listRules(caller *wire.Caller) *wire.AclList {
	list := new(wire.AclList)
	for subject, permissions := range t.rules {
		if t.isPermitted(caller, subject.path, wire.PermissionAdmin) {
			list.Rules = append(list.Rules, &wire.AclRule{Path: subject.path, Principal: subject.principal, Permissions: permissions})
		}
	}
	slices.SortFunc(list.Rules, func(a, b *wire.AclRule) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Principal, b.Principal))
	})
	return list
}
