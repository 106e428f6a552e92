package sim

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	anyPrincipal           = "*"
	readOrLockPermission   = wire.PermissionRead | wire.PermissionLock
	allOrdinaryPermissions = readOrLockPermission | wire.PermissionWrite
)

// accessRules is ordered by path and principal.
type accessRules []*wire.AclRule

func compareRules(a, b *wire.AclRule) int {
	return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Principal, b.Principal))
}

func (r *accessRules) setRule(rule *wire.AclRule) {
	index, exists := slices.BinarySearchFunc(*r, rule, compareRules)
	if exists {
		*r = slices.Delete(*r, index, index+1)
	}
	if rule.Permissions != 0 {
		*r = slices.Insert(*r, index, rule)
	}
}

func isAtOrBelow(path, ancestor string) bool {
	return ancestor == "/" || strings.HasPrefix(path+"/", ancestor+"/")
}

// hasRule reports whether caller needs no rule, or has one that matches.
func (r accessRules) hasRule(caller *logwire.Caller, matches func(*wire.AclRule) bool) bool {
	return caller == nil || caller.Operator || slices.ContainsFunc(r, func(rule *wire.AclRule) bool {
		return (rule.Principal == caller.Principal || rule.Principal == anyPrincipal) && matches(rule)
	})
}

// hasPermission reports whether caller has any of the bits of permissions on path.
func (r accessRules) hasPermission(caller *logwire.Caller, path string, permissions uint32) bool {
	return r.hasRule(caller, func(rule *wire.AclRule) bool {
		return rule.Permissions&permissions != 0 && isAtOrBelow(path, rule.Path)
	})
}

func (r accessRules) permitsRequest(caller *logwire.Caller, request *wire.Request) bool {
	switch o := request.Operation.(type) {
	case *wire.Request_Transaction:
		return r.permitsTransaction(caller, o.Transaction)
	case *wire.Request_Acquire:
		return r.hasPermission(caller, o.Acquire.Path, wire.PermissionLock)
	case *wire.Request_CreateSession:
		return r.hasRule(caller, func(*wire.AclRule) bool { return true })
	case *wire.Request_RevokeSession:
		return r.hasPermission(caller, "/", wire.PermissionAdmin)
	case *wire.Request_SetAcl:
		return r.hasPermission(caller, o.SetAcl.Rule.Path, wire.PermissionAdmin)
	case *wire.Request_GetFile, *wire.Request_ListDirectory:
		return r.hasPermission(caller, cmp.Or(request.GetGetFile().GetPath(), request.GetListDirectory().GetPath()), wire.PermissionRead)
	case *wire.Request_GetLock, *wire.Request_ListLocks, *wire.Request_GetLockHistory, *wire.Request_CheckSequencer:
		path := cmp.Or(request.GetGetLock().GetPath(), request.GetListLocks().GetPath(),
			request.GetGetLockHistory().GetPath(), request.GetCheckSequencer().GetPath())
		return r.hasPermission(caller, path, readOrLockPermission)
	default:
		return true
	}
}

func (r accessRules) permitsTransaction(caller *logwire.Caller, transaction *wire.Transaction) bool {
	return !slices.ContainsFunc(transaction.Conditions, func(condition *wire.Condition) bool {
		if condition.Kind == wire.Condition_SEQUENCER {
			return !r.hasPermission(caller, condition.Path, readOrLockPermission)
		}
		return !r.hasPermission(caller, condition.Path, wire.PermissionRead)
	}) && !slices.ContainsFunc(transaction.Operations, func(write *wire.FileOperation) bool {
		return !r.hasPermission(caller, write.Path, wire.PermissionWrite)
	})
}
