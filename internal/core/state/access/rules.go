package access

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// MaxRuleCount keeps the list of all rules within one frame.
	MaxRuleCount = 3000
	// AnyPrincipal stands for every principal in a rule.
	AnyPrincipal = "*"
	observeLock  = wire.PermissionObserveLock
)

var permissionNames = []string{"read", "write", "lock", "admin"}

type aclSubject struct{ path, principal string }

// Rules holds the access rules of one state, and is immutable once it is published.
// A permission holds if any rule for the path or an ancestor grants it.
type Rules struct {
	rules map[aclSubject]uint32
	// ruleCounts holds the principals that have a rule.
	ruleCounts map[string]int
	// maxPathBytes is at least the length of every rule's path.
	maxPathBytes int
	// index is that of the entry that made the table, or 0 if it was loaded from the store.
	index uint64
}

// AdmitsSeveralPrincipals reports whether more than one principal, besides the operators, has a permission.
func (t *Rules) AdmitsSeveralPrincipals() bool {
	return len(t.ruleCounts) > 1 || t.ruleCounts[AnyPrincipal] > 0
}

// IsPermitted reports whether caller has any of the bits of mask on path. A nil caller has all.
func (t *Rules) IsPermitted(caller *logwire.Caller, path string, mask uint32) bool {
	if caller == nil || caller.Operator {
		return true
	}
	for end := 1; end <= min(len(path), t.maxPathBytes); end++ {
		if end > 1 && end < len(path) && path[end] != '/' && !defect.IsEnabled(defect.MatchRuleByPrefix) {
			continue
		}
		prefix := path[:end]
		if t.rules[aclSubject{prefix, caller.Principal}]&mask != 0 ||
			t.rules[aclSubject{prefix, AnyPrincipal}]&mask != 0 {
			return true
		}
	}
	return false
}

// Require returns PERMISSION_DENIED unless IsPermitted is true.
func (t *Rules) Require(caller *logwire.Caller, path string, mask uint32) *wire.Error {
	if t.IsPermitted(caller, path, mask) {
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

func (t *Rules) requireAll(caller *logwire.Caller, paths []string, mask uint32) *wire.Error {
	for _, path := range paths {
		if err := t.Require(caller, path, mask); err != nil {
			return err
		}
	}
	return nil
}

// Authorize checks the paths of a mutation or a read. The ownership of a session is checked where
// the session is looked up.
func (t *Rules) Authorize(request *wire.Request, caller *logwire.Caller) *wire.Error {
	if caller == nil || caller.Operator {
		return nil
	}
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		return t.authorizeTransaction(operation.Transaction, caller)
	case *wire.Request_CreateSession:
		return t.requireAnyRule(caller)
	case *wire.Request_GetFiles:
		return t.requireAll(caller, operation.GetFiles.Paths, operation.GetFiles.At.GetPermission())
	}
	if operation := request.Describe(); operation.Permission != 0 {
		return t.Require(caller, operation.Path, operation.Permission)
	}
	return nil
}

func (t *Rules) authorizeTransaction(transaction *wire.Transaction, caller *logwire.Caller) *wire.Error {
	for _, condition := range transaction.Conditions {
		mask := wire.PermissionRead
		if condition.Kind == wire.Condition_SEQUENCER {
			mask = observeLock
		}
		if err := t.Require(caller, condition.Path, mask); err != nil {
			return err
		}
	}
	for _, operation := range transaction.Operations {
		if err := t.Require(caller, operation.Path, wire.PermissionWrite); err != nil {
			return err
		}
	}
	return nil
}

// HasAnyPermission reports whether caller has a permission on any path.
func (t *Rules) HasAnyPermission(caller *logwire.Caller) bool {
	return caller == nil || caller.Operator || t.ruleCounts[caller.Principal] > 0 || t.ruleCounts[AnyPrincipal] > 0
}

// requireAnyRule keeps a principal without any permission from using up the session quota.
func (t *Rules) requireAnyRule(caller *logwire.Caller) *wire.Error {
	if t.HasAnyPermission(caller) {
		return nil
	}
	return wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q has no permission on any path", caller.Principal)
}

// setRule removes the rule of subject if permissions is 0.
func (t *Rules) setRule(subject aclSubject, permissions uint32) {
	if t.rules[subject] != 0 {
		delete(t.rules, subject)
		t.ruleCounts[subject.principal]--
		if t.ruleCounts[subject.principal] == 0 {
			delete(t.ruleCounts, subject.principal)
		}
	}
	if permissions != 0 {
		t.rules[subject] = permissions
		t.ruleCounts[subject.principal]++
		t.maxPathBytes = max(t.maxPathBytes, len(subject.path))
	}
}

// ListRules returns the rules that caller may change.
func (t *Rules) ListRules(caller *logwire.Caller) *wire.AclList {
	list := new(wire.AclList)
	for subject, permissions := range t.rules {
		if t.IsPermitted(caller, subject.path, wire.PermissionAdmin) {
			list.Rules = append(list.Rules,
				&wire.AclRule{Path: subject.path, Principal: subject.principal, Permissions: permissions})
		}
	}
	slices.SortFunc(list.Rules, func(a, b *wire.AclRule) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Principal, b.Principal))
	})
	return list
}

// GetIndex returns the index of the entry that made the rules, or 0 if they were loaded from the store.
func (t *Rules) GetIndex() uint64 { return t.index }

// GetCount returns the number of rules.
func (t *Rules) GetCount() int { return len(t.rules) }
