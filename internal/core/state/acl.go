package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxACLRules keeps the list of all rules within one frame.
	maxACLRules  = 3000
	anyPrincipal = "*"
	rootPath     = "/"
	observeLock  = wire.PermissionObserveLock
)

var permissionNames = []string{"read", "write", "lock", "admin"}

type aclSubject struct{ path, principal string }

// aclTable is immutable once it is in Machine.acl. A permission holds if any rule for the path or an ancestor grants it.
type aclTable struct {
	rules map[aclSubject]uint32
	// ruleCounts holds the principals that have a rule.
	ruleCounts map[string]int
	// maxPathBytes is at least the length of every rule's path.
	maxPathBytes int
	// index is that of the entry that made the table, or 0 if it was loaded from the store.
	index uint64
}

// RulesIndex returns the index of the last entry that has changed the access rules since Open, or 0.
func (m *Machine) RulesIndex() uint64 { return m.acl.Load().index }

// IsPermitted reports whether caller has any of the bits of permission on path.
func (m *Machine) IsPermitted(caller *logwire.Caller, path string, permission uint32) bool {
	return m.acl.Load().isPermitted(caller, path, permission)
}

// Rules are the immutable access rules of one state.
type Rules aclTable

// GetRules returns the rules of the last entry that Apply has executed.
func (m *Machine) GetRules() *Rules { return (*Rules)(m.acl.Load()) }

// IsPermitted is Machine.IsPermitted for these rules.
func (r *Rules) IsPermitted(caller *logwire.Caller, path string, permission uint32) bool {
	return (*aclTable)(r).isPermitted(caller, path, permission)
}

// AdmitsSeveralPrincipals reports whether more than one principal, besides the operators, has a permission.
func (r *Rules) AdmitsSeveralPrincipals() bool {
	return len(r.ruleCounts) > 1 || r.ruleCounts[anyPrincipal] > 0
}

func (t *aclTable) isPermitted(caller *logwire.Caller, path string, mask uint32) bool {
	if caller == nil || caller.Operator {
		return true
	}
	for end := 1; end <= min(len(path), t.maxPathBytes); end++ {
		if end > 1 && end < len(path) && path[end] != '/' && !defect.IsEnabled(defect.MatchRuleByPrefix) {
			continue
		}
		prefix := path[:end]
		if t.rules[aclSubject{prefix, caller.Principal}]&mask != 0 || t.rules[aclSubject{prefix, anyPrincipal}]&mask != 0 {
			return true
		}
	}
	return false
}

func (t *aclTable) require(caller *logwire.Caller, path string, mask uint32) *wire.Error {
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

func (t *aclTable) requireAll(caller *logwire.Caller, paths []string, mask uint32) *wire.Error {
	for _, path := range paths {
		if err := t.require(caller, path, mask); err != nil {
			return err
		}
	}
	return nil
}

// authorize checks the paths of a mutation or a read. The ownership of a session is checked where
// the session is looked up.
func (t *aclTable) authorize(request *wire.Request, caller *logwire.Caller) *wire.Error {
	if caller == nil || caller.Operator {
		return nil
	}
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		return t.authorizeTransaction(operation.Transaction, caller)
	case *wire.Request_CreateSession:
		return t.requireAnyRule(caller)
	case *wire.Request_GetFiles:
		return t.requireAll(caller, operation.GetFiles.Paths, wire.PermissionRead)
	}
	if operation := request.Describe(); operation.Permission != 0 {
		return t.require(caller, operation.Path, operation.Permission)
	}
	return nil
}

func (t *aclTable) authorizeTransaction(transaction *wire.Transaction, caller *logwire.Caller) *wire.Error {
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

func (t *aclTable) hasAnyPermission(caller *logwire.Caller) bool {
	return caller == nil || caller.Operator || t.ruleCounts[caller.Principal] > 0 || t.ruleCounts[anyPrincipal] > 0
}

// requireAnyRule keeps a principal without any permission from using up the session quota.
func (t *aclTable) requireAnyRule(caller *logwire.Caller) *wire.Error {
	if t.hasAnyPermission(caller) {
		return nil
	}
	return wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q has no permission on any path", caller.Principal)
}

// setRule removes the rule of subject if permissions is 0.
func (t *aclTable) setRule(subject aclSubject, permissions uint32) {
	if t.rules[subject] != 0 {
		delete(t.rules, subject)
		if t.ruleCounts[subject.principal]--; t.ruleCounts[subject.principal] == 0 {
			delete(t.ruleCounts, subject.principal)
		}
	}
	if permissions != 0 {
		t.rules[subject] = permissions
		t.ruleCounts[subject.principal]++
		t.maxPathBytes = max(t.maxPathBytes, len(subject.path))
	}
}

// setACLRule copies the table once for each entry, however many rules the entry changes.
func (m *Machine) setACLRule(rule *wire.AclRule) *wire.Error {
	subject, table := aclSubject{strings.Clone(rule.Path), strings.Clone(rule.Principal)}, m.pendingACL
	if rule.Permissions != 0 && table.rules[subject] == 0 {
		if err := cmp.Or(checkQuota("the limit of ACL rules", uint64(len(table.rules))+1, maxACLRules), m.checkSettingGrowth(1)); err != nil {
			return err
		}
		m.recordSettingGrowth(1)
	}
	if table == m.acl.Load() {
		m.pendingACL = &aclTable{maps.Clone(table.rules), maps.Clone(table.ruleCounts), table.maxPathBytes, 0}
	}
	m.pendingACL.index = m.NewestIndex()
	m.pendingACL.setRule(subject, rule.Permissions)
	m.key = append(append(buildPathKey(m.key, kindACLRule, rule.Path), 0), rule.Principal...)
	if rule.Permissions == 0 {
		m.writes.delete(m.key)
	} else {
		m.value = appendNumbers(m.value[:0], uint64(rule.Permissions))
		m.writes.set(m.key, m.value)
	}
	return nil
}

// listRules returns the rules that caller may change.
func (t *aclTable) listRules(caller *logwire.Caller) *wire.AclList {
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
