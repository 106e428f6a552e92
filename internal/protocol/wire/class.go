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

// Class returns the class of the request's operation.
func (r *Request) Class() Class {
	switch r.GetOperation().(type) {
	case *Request_Transaction, *Request_Acquire, *Request_Release, *Request_RenewSessions,
		*Request_CancelAcquire, *Request_CreateSession, *Request_CloseSession,
		*Request_RevokeSession, *Request_SetAcl, *Request_SetLimits:
		return ClassMutation
	case *Request_GetFile, *Request_ListDirectory, *Request_GetLock, *Request_CheckSequencer,
		*Request_ListLocks, *Request_GetLockHistory, *Request_ListSessions, *Request_GetSession,
		*Request_ListAcls, *Request_GetUsage, *Request_GetFiles, *Request_ReadTree:
		return ClassRead
	case *Request_WaitLock, *Request_Watch:
		return ClassOpenRead
	case *Request_Ping, *Request_CancelCall, *Request_BatchBoundary, *Request_GetStatus:
		return ClassLocal
	case *Request_InitializeCell, *Request_Administer, *Request_SaveBackup, *Request_ConfirmDisk:
		return ClassAdministration
	default:
		return ClassUnknown
	}
}

// HasPriority reports whether the request keeps a session alive or frees a lock. Such requests are
// served first under overload.
func (r *Request) HasPriority() bool {
	switch r.GetOperation().(type) {
	case *Request_RenewSessions, *Request_Release, *Request_CancelAcquire, *Request_CloseSession:
		return true
	default:
		return false
	}
}

// IsReadOnly reports whether a is set and its action changes nothing.
func (a *Administer) IsReadOnly() bool {
	return a != nil && (a.Action == Administer_LIST_MEMBERS || a.Action == Administer_CHECK_STOP)
}

// IsLockEvent reports whether the event concerns a lock, as opposed to a file.
func (e *Event) IsLockEvent() bool { return e.Type >= Event_LOCK_ACQUIRED }

// IsComplete reports whether c is set and belongs to a copy that is a state of the cell.
func (c *TreeCursor) IsComplete() bool { return c != nil && c.TargetRevision == 0 }
