package wire

// ChangesContent reports whether c creates or deletes its file, or gives it another size or checksum.
func (c *FileChange) ChangesContent() bool {
	from, to := c.GetFrom(), c.GetTo()
	return (from == nil) != (to == nil) || from.GetSize() != to.GetSize() || from.GetChecksum() != to.GetChecksum()
}

// GetEventType returns FILE_CREATED, FILE_MODIFIED or FILE_DELETED.
func (c *FileChange) GetEventType() Event_Type {
	switch {
	case c.GetFrom() == nil:
		return Event_FILE_CREATED
	case c.GetTo() == nil:
		return Event_FILE_DELETED
	default:
		return Event_FILE_MODIFIED
	}
}

// NewUnchangedCondition requires that the file at path has modifyRevision or, if that is 0, is absent.
func NewUnchangedCondition(path string, modifyRevision uint64) *Condition {
	if modifyRevision == 0 {
		return &Condition{Kind: Condition_ABSENT, Path: path}
	}
	return &Condition{Kind: Condition_MODIFY_REVISION, Path: path, Value: modifyRevision}
}
