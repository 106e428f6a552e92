package apijson

import (
	"encoding/base64"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// FileEntry is a file with its content. An absent file has only a path.
type FileEntry struct {
	File
	ContentBase64 []byte `json:"content_base64,omitzero"`
}

func newFileEntry(entry *wire.FileEntry) FileEntry {
	converted := FileEntry{File: NewFile(entry.GetPath(), entry.GetInfo()), ContentBase64: entry.GetContent()}
	if converted.FileInfo != nil && converted.ContentBase64 == nil {
		converted.ContentBase64 = []byte{}
	}
	return converted
}

// FileList has one FileEntry for each requested path.
type FileList struct {
	Revision Uint64      `json:"revision"`
	Files    []FileEntry `json:"files"`
}

// NewFileList converts the response to GetFiles.
func NewFileList(response *wire.Response) FileList {
	return FileList{Revision: Uint64(response.GetRevision()), Files: convertAll(response.GetFiles().GetFiles(), newFileEntry)}
}

// TreeUpdate is the next update of a copy of a subtree.
type TreeUpdate struct {
	Revision   Uint64      `json:"revision"`
	ClearsCopy bool        `json:"clears_copy"`
	Files      []FileEntry `json:"files"`
	IsComplete bool        `json:"is_complete"`
	Cursor     string      `json:"cursor"`
}

// NewTreeUpdate converts the response to ReadTree.
func NewTreeUpdate(response *wire.Response) TreeUpdate {
	update := response.GetTree()
	cursor, _ := update.GetCursor().MarshalVT() // A message of scalars cannot fail.
	return TreeUpdate{
		Revision: Uint64(response.GetRevision()), ClearsCopy: update.GetClearsCopy(), Files: convertAll(update.GetFiles(), newFileEntry),
		IsComplete: update.GetCursor().IsComplete(), Cursor: base64.RawURLEncoding.EncodeToString(cursor),
	}
}

// DecodeTreeCursor reverses the encoding of TreeUpdate.Cursor.
func DecodeTreeCursor(encoded string) (*wire.TreeCursor, error) {
	message, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, err
	}
	cursor := new(wire.TreeCursor)
	return cursor, cursor.UnmarshalVT(message)
}
