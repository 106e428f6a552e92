package files

import (
	"cmp"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Cursor visits the files below a directory, in order of path.
type Cursor struct {
	// Path is empty at the end, or after an error.
	Path    string
	Version Version

	iterator *fileIterator
	err      error
}

// NewCursor returns a cursor at the first file from firstPath on, among those whose paths have prefix.
func NewCursor(view kv.Reader, prefix, firstPath string) *Cursor {
	c := new(Cursor)
	c.iterator, c.err = newFileIterator(view, codec.BuildPathKey(nil, codec.KindFileInfo, firstPath),
		codec.GetPrefixEnd(codec.BuildPathKey(nil, codec.KindFileInfo, prefix)))
	c.decodeFile(c.err == nil && c.iterator.First())
	return c
}

// AdvanceTo skips the files before minPath.
func (c *Cursor) AdvanceTo(minPath string) {
	if c.Path != "" && c.Path < minPath {
		c.decodeFile(c.iterator.Next())
	}
	if c.Path != "" && c.Path < minPath {
		c.decodeFile(c.iterator.SeekGE(codec.BuildPathKey(nil, codec.KindFileInfo, minPath)))
	}
}

func (c *Cursor) decodeFile(isValid bool) {
	c.Path = ""
	if !isValid {
		return
	}
	var record fileRecord
	record, c.err = readListedRecord(c.iterator)
	if c.err == nil {
		c.Path, c.Version = string(c.iterator.Key()[1:]), record.info.getVersion()
	}
}

// Close returns the error, if any, that ended the cursor early.
func (c *Cursor) Close() error {
	if c.iterator == nil {
		return c.err
	}
	return cmp.Or(c.iterator.Close(), c.err)
}
