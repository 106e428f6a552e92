package wire

// Class says how a gateway executes a request.
type Class uint8

// The classes follow the groups of Request.Operation.
const (
	ClassUnknown Class = iota
	ClassMutation
	ClassRead
	ClassOpenRead
	ClassLocal
	ClassAdministration
)

// Cost is the order of magnitude of the work of one request.
type Cost uint8

const (
	// CostPoint is the work of one record or one command.
	CostPoint Cost = iota
	// CostLookup is a read of one record in memory, with a small response.
	CostLookup
	// CostScan is the work of up to a page of records. Such a read runs beside the point reads.
	CostScan
)

// Operation is a row of the operation table.
type Operation struct {
	// Name is the field name in Request, which metrics and audit records show.
	Name  string
	Class Class
	Lane  Lane
	Cost  Cost
	// The caller needs one of the bits of Permission on Path. It is 0 if the operation needs no permission, or
	// one on several paths. Giving up a claim needs none, so that removing a rule blocks no queue.
	Permission uint32
	Path       string
}

// Describe is the operation table.
//
//nolint:gocyclo,cyclop,funlen // It has one case for each operation, and a type switch is faster than a map.
func (r *Request) Describe() Operation {
	switch o := r.GetOperation().(type) {
	case *Request_Transaction:
		return Operation{"transaction", ClassMutation, LaneGeneral, CostPoint, 0, ""}
	case *Request_Acquire:
		return Operation{"acquire", ClassMutation, LaneGeneral, CostPoint, PermissionLock, o.Acquire.GetPath()}
	case *Request_Release:
		return Operation{"release", ClassMutation, LaneReleases, CostPoint, 0, ""}
	case *Request_RenewSessions:
		return Operation{"renew_sessions", ClassMutation, LaneRenewals, CostPoint, 0, ""}
	case *Request_CancelAcquire:
		return Operation{"cancel_acquire", ClassMutation, LaneReleases, CostPoint, 0, ""}
	case *Request_CreateSession:
		return Operation{"create_session", ClassMutation, LaneGeneral, CostPoint, 0, ""}
	case *Request_CloseSession:
		return Operation{"close_session", ClassMutation, LaneReleases, CostPoint, 0, ""}
	case *Request_RevokeSession:
		return Operation{"revoke_session", ClassMutation, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	case *Request_SetAcl:
		return Operation{"set_acl", ClassMutation, LaneGeneral, CostPoint, PermissionAdmin, o.SetAcl.GetRule().GetPath()}
	case *Request_SetLimits:
		return Operation{"set_limits", ClassMutation, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	case *Request_SetQuota:
		return Operation{"set_quota", ClassMutation, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	case *Request_SetHistoryRetention:
		return Operation{"set_history_retention", ClassMutation, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	case *Request_PurgeHistory:
		path := o.PurgeHistory.GetPath()
		return Operation{"purge_history", ClassMutation, LaneGeneral, CostPoint, PermissionAdmin, path}
	case *Request_ListVersions:
		path := o.ListVersions.GetPath()
		return Operation{"list_versions", ClassRead, LaneGeneral, CostScan, PermissionReadHistory, path}
	case *Request_ListChanges:
		path := o.ListChanges.GetPath()
		return Operation{"list_changes", ClassRead, LaneGeneral, CostScan, PermissionReadHistory, path}
	case *Request_ListHistoryRetentions:
		return Operation{"list_history_retentions", ClassRead, LaneGeneral, CostScan, 0, ""}
	case *Request_ListAdministrativeChanges:
		return Operation{"list_administrative_changes", ClassRead, LaneGeneral, CostScan, PermissionAdmin, "/"}
	case *Request_ChangeGroup:
		return Operation{"change_group", ClassMutation, LaneGeneral, CostPoint, PermissionWrite, o.ChangeGroup.GetPath()}
	case *Request_JoinGroup:
		return Operation{"join_group", ClassMutation, LaneGeneral, CostPoint, PermissionLock, o.JoinGroup.GetPath()}
	case *Request_LeaveGroup:
		return Operation{"leave_group", ClassMutation, LaneReleases, CostPoint, 0, ""}
	case *Request_ReleaseShards:
		return Operation{"release_shards", ClassMutation, LaneReleases, CostPoint, 0, ""}
	case *Request_ReportShardFailure:
		return Operation{"report_shard_failure", ClassMutation, LaneGeneral, CostPoint, 0, ""}
	case *Request_ReportPreparations:
		return Operation{"report_preparations", ClassMutation, LaneGeneral, CostPoint, 0, ""}
	case *Request_AssignShards:
		return Operation{"assign_shards", ClassMutation, LaneReleases, CostPoint, PermissionAdmin, "/"}
	case *Request_GetFile:
		if o.GetFile.GetAt() != nil {
			return Operation{"get_file", ClassRead, LaneGeneral, CostPoint, PermissionReadHistory, o.GetFile.Path}
		}
		return Operation{"get_file", ClassRead, LaneGeneral, CostPoint, PermissionRead, o.GetFile.GetPath()}
	case *Request_GetFiles:
		return Operation{"get_files", ClassRead, LaneGeneral, CostScan, 0, ""}
	case *Request_ReadTree:
		return Operation{"read_tree", ClassRead, LaneGeneral, CostScan, PermissionRead, o.ReadTree.GetPath()}
	case *Request_ListDirectory:
		permission := o.ListDirectory.GetAt().GetPermission()
		return Operation{"list_directory", ClassRead, LaneGeneral, CostScan, permission, o.ListDirectory.GetPath()}
	case *Request_GetLock:
		return Operation{"get_lock", ClassRead, LaneGeneral, CostPoint, PermissionObserveLock, o.GetLock.GetPath()}
	case *Request_CheckSequencer:
		return Operation{"check_sequencer", ClassRead, LaneGeneral, CostLookup, PermissionObserveLock, o.CheckSequencer.GetPath()}
	case *Request_ListLocks:
		return Operation{"list_locks", ClassRead, LaneGeneral, CostScan, PermissionObserveLock, o.ListLocks.GetPath()}
	case *Request_GetLockHistory:
		return Operation{"get_lock_history", ClassRead, LaneGeneral, CostScan, PermissionObserveLock, o.GetLockHistory.GetPath()}
	case *Request_ListSessions:
		return Operation{"list_sessions", ClassRead, LaneGeneral, CostScan, 0, ""}
	case *Request_GetSession:
		return Operation{"get_session", ClassRead, LaneGeneral, CostScan, 0, ""}
	case *Request_ListAcls:
		return Operation{"list_acls", ClassRead, LaneGeneral, CostScan, 0, ""}
	case *Request_ListQuotas:
		return Operation{"list_quotas", ClassRead, LaneGeneral, CostScan, 0, ""}
	case *Request_GetUsage:
		return Operation{"get_usage", ClassRead, LaneGeneral, CostLookup, o.GetUsage.getPermission(), "/"}
	case *Request_ListGroups:
		return Operation{"list_groups", ClassRead, LaneGeneral, CostScan, 0, ""}
	case *Request_GetGroup:
		return Operation{"get_group", ClassRead, LaneGeneral, CostScan, PermissionObserveLock, o.GetGroup.GetPath()}
	case *Request_ListShards:
		return Operation{"list_shards", ClassRead, LaneGeneral, CostScan, PermissionObserveLock, o.ListShards.GetPath()}
	case *Request_GetWorkerShards:
		return Operation{"get_worker_shards", ClassRead, LaneGeneral, CostScan, PermissionObserveLock, o.GetWorkerShards.GetPath()}
	case *Request_WaitLock:
		return Operation{"wait_lock", ClassOpenRead, LaneNone, CostLookup, 0, ""}
	case *Request_Watch:
		return Operation{"watch", ClassOpenRead, LaneNone, CostPoint, o.Watch.getPermission(), o.Watch.GetPath()}
	case *Request_Ping:
		return Operation{"ping", ClassLocal, LaneNone, CostPoint, 0, ""}
	case *Request_CancelCall:
		return Operation{"cancel_call", ClassLocal, LaneNone, CostPoint, 0, ""}
	case *Request_BatchBoundary:
		return Operation{"batch_boundary", ClassLocal, LaneNone, CostPoint, 0, ""}
	case *Request_GetStatus:
		return Operation{"get_status", ClassLocal, LaneGeneral, CostPoint, 0, ""}
	case *Request_InitializeCell:
		return Operation{"initialize_cell", ClassAdministration, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	case *Request_Administer:
		return Operation{"administer", ClassAdministration, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	case *Request_SaveBackup:
		return Operation{"save_backup", ClassAdministration, LaneNone, CostScan, PermissionAdmin, "/"}
	case *Request_GetTraffic:
		return Operation{"get_traffic", ClassAdministration, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	case *Request_Promote:
		return Operation{"promote", ClassAdministration, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	case *Request_ConfirmDisk:
		return Operation{"confirm_disk", ClassAdministration, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	default:
		return Operation{"unknown", ClassUnknown, LaneGeneral, CostPoint, PermissionAdmin, "/"}
	}
}

func (g *GetUsage) getPermission() uint32 {
	if g.GetRequireAdmin() {
		return PermissionAdmin
	}
	return PermissionRead | PermissionAdmin
}

func (w *Watch) getPermission() uint32 {
	if w.GetLocks() {
		return PermissionObserveLock
	}
	return PermissionRead
}

// Class returns the class of the request's operation.
func (r *Request) Class() Class { return r.Describe().Class }

// HasPriority reports whether the request keeps a session alive or frees a lock. Such requests are
// served first under overload.
func (r *Request) HasPriority() bool {
	lane := r.Describe().Lane
	return lane == LaneRenewals || lane == LaneReleases
}

// IsReadOnly reports whether a is set and its action changes nothing.
func (a *Administer) IsReadOnly() bool {
	return a != nil && (a.Action == Administer_LIST_MEMBERS || a.Action == Administer_CHECK_STOP)
}

// IsAdministrativeChange reports whether r is of ClassAdministration and has an effect. A backup counts as one.
func (r *Request) IsAdministrativeChange() bool {
	return r.Class() == ClassAdministration && !r.GetAdminister().IsReadOnly() && r.GetGetTraffic() == nil
}

// IsLockEvent reports whether the event concerns a lock, as opposed to a file.
func (e *Event) IsLockEvent() bool { return e.Type >= Event_LOCK_ACQUIRED }

// IsComplete reports whether c is set and belongs to a copy that is a state of the cell.
func (c *TreeCursor) IsComplete() bool { return c != nil && c.TargetRevision == 0 }
