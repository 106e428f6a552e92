package wire

import (
	"cmp"
	"time"
)

const (
	// PermissionReadHistory is the mask for reading past files. It does not suffice for every version: see Point.
	PermissionReadHistory = PermissionRead | PermissionAdmin
	// MaxHistoryDuration bounds SetHistoryRetention.DurationSeconds.
	MaxHistoryDuration = 10 * 365 * 24 * time.Hour
	// MaxHistoryBytes bounds SetHistoryRetention.MaxBytes, so that no sum overflows.
	MaxHistoryBytes = 1 << 50
	// maxVersionTokenBytes leaves room for a revision before a path.
	maxVersionTokenBytes = MaxPathBytes + 32
)

// NewRevisionPoint returns the point of revision.
func NewRevisionPoint(revision uint64) *Point {
	return &Point{Position: &Point_Revision{Revision: revision}}
}

// GetPermission returns the mask for reading a file at p, which is nil for the current state.
func (p *Point) GetPermission() uint32 {
	if p == nil {
		return PermissionRead
	}
	return PermissionReadHistory
}

// IsHistoryChange reports whether r changes the file history without writing a file.
func (r *Request) IsHistoryChange() bool {
	return r.GetSetHistoryRetention() != nil || r.GetPurgeHistory() != nil
}

// IsHistoryRead reports whether r is answered from the file history.
func (r *Request) IsHistoryRead() bool {
	switch operation := r.GetOperation().(type) {
	case *Request_GetFile:
		return operation.GetFile.GetAt() != nil
	case *Request_GetFiles:
		return operation.GetFiles.GetAt() != nil
	case *Request_ListDirectory:
		return operation.ListDirectory.GetAt() != nil
	case *Request_ListVersions, *Request_ListChanges, *Request_ListHistoryRetentions,
		*Request_ListAdministrativeChanges:
		return true
	default:
		return false
	}
}

func (p *Point) validate() *Error {
	if p == nil {
		return nil
	}
	if p.Position == nil {
		return newInvalidError("a point has a revision, a time or an age")
	}
	return rejectUnknownFields("point", p.unknownFields)
}

// validateSelection validates the path of a file or, if isRecursive is true, of a subtree.
func validateSelection(path string, isRecursive bool) *Error {
	if isRecursive {
		return ValidatePath(path)
	}
	return validateLeafPath(path)
}

func validateHistoryChange(r *Request) *Error {
	if o := r.GetPurgeHistory(); o != nil {
		return cmp.Or(rejectUnknownFields("purge_history", o.unknownFields), validateSelection(o.Path, o.Recursive))
	}
	o := r.GetSetHistoryRetention()
	if hasLimit := o.DurationSeconds != nil || o.MaxBytes != nil; hasLimit == o.Remove {
		return newInvalidError("a retention has duration_seconds or max_bytes, unless it is removed")
	}
	return cmp.Or(rejectUnknownFields("set_history_retention", o.unknownFields), ValidatePath(o.Path),
		requireAtMost("duration_seconds", o.GetDurationSeconds(), uint64(MaxHistoryDuration/time.Second)),
		requireAtMost("max_bytes", o.GetMaxBytes(), MaxHistoryBytes))
}

func validateHistoryListing(r *Request) *Error {
	if o := r.GetListVersions(); o != nil {
		return cmp.Or(rejectUnknownFields("list_versions", o.unknownFields), validateSelection(o.Path, o.Recursive),
			validateText("page_token", o.PageToken, maxVersionTokenBytes), validatePage("", o.PageSize))
	}
	if o := r.GetListChanges(); o != nil {
		if o.From == nil {
			return newInvalidError("from is required")
		}
		return cmp.Or(rejectUnknownFields("list_changes", o.unknownFields), validateSelection(o.Path, o.Recursive),
			o.From.validate(), o.To.validate(), validatePage(o.PageToken, o.PageSize))
	}
	if o := r.GetListHistoryRetentions(); o != nil {
		return rejectUnknownFields("list_history_retentions", o.unknownFields)
	}
	if o := r.GetListAdministrativeChanges(); o != nil {
		return cmp.Or(rejectUnknownFields("list_administrative_changes", o.unknownFields),
			validatePage(o.PageToken, o.PageSize))
	}
	return validateGroupRead(r)
}
