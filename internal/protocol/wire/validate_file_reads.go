package wire

import (
	"cmp"
	"strings"
)

// GetChildPrefix returns the prefix of the paths below directory.
func GetChildPrefix(directory string) string { return strings.TrimSuffix(directory, "/") + "/" }

func (g *GetFiles) validate() *Error {
	if len(g.Paths) == 0 {
		return newInvalidError("paths is empty, expected 1 to %d paths", MaxGetFilesPaths)
	}
	if err := requireSizeAtMost("the number of paths", len(g.Paths), MaxGetFilesPaths); err != nil {
		return err
	}
	for _, path := range g.Paths {
		if err := validateLeafPath(path); err != nil {
			return err
		}
	}
	return cmp.Or(rejectUnknownFields("get_files", g.unknownFields), g.At.validate())
}

func (c *TreeCursor) validate(path string) *Error {
	if c == nil {
		return nil
	}
	if c.NextPath != "" && (c.IsComplete() || !strings.HasPrefix(c.NextPath, GetChildPrefix(path))) ||
		!c.IsComplete() && c.TargetRevision < c.Revision {
		return newInvalidError("cursor was not returned by a read of the tree at %q", path)
	}
	return cmp.Or(rejectUnknownFields("cursor", c.unknownFields), validateText("next_path", c.NextPath, MaxPathBytes))
}

func (w *Watch) validate() *Error {
	if w.TreeUpdates && (!w.Recursive || w.Locks) {
		return newInvalidError("tree_updates is set with recursive %t and locks %t, expected true and false", w.Recursive, w.Locks)
	}
	return cmp.Or(rejectUnknownFields("watch", w.unknownFields), ValidatePath(w.Path))
}
