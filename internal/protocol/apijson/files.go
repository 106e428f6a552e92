package apijson

import "github.com/rookline/lockcell/internal/protocol/wire"

// FileInfo is the metadata of a file.
type FileInfo struct {
	Size uint64 `json:"size"`
	// Checksum is the XXH64 of the content, in hexadecimal.
	Checksum           string `json:"checksum"`
	CreateRevision     Uint64 `json:"create_revision"`
	ModifyRevision     Uint64 `json:"modify_revision"`
	EphemeralSessionID Uint64 `json:"ephemeral_session_id,omitempty"`
}

// newFileInfo returns nil for a directory or a deleted file.
func newFileInfo(info *wire.FileInfo) *FileInfo {
	if info.GetModifyRevision() == 0 {
		return nil
	}
	return &FileInfo{
		Size:               info.GetSize(),
		Checksum:           formatHex(info.GetChecksum()),
		CreateRevision:     Uint64(info.GetCreateRevision()),
		ModifyRevision:     Uint64(info.GetModifyRevision()),
		EphemeralSessionID: Uint64(info.GetEphemeralSessionId()),
	}
}

// File is a path with its metadata. A deleted file has only a path.
type File struct {
	Path string `json:"path"`
	*FileInfo
}

// NewFile converts the metadata of the file at path.
func NewFile(path string, info *wire.FileInfo) File {
	return File{Path: path, FileInfo: newFileInfo(info)}
}

// FileChange is the result of writing or deleting one file.
type FileChange struct {
	Revision Uint64 `json:"revision"`
	File
}

// NewFileChange converts the response to a transaction with one operation, on path.
func NewFileChange(path string, response *wire.Response) FileChange {
	change := FileChange{Revision: Uint64(response.GetRevision()), File: File{Path: path}}
	if files := response.GetTransaction().GetFiles(); len(files) > 0 {
		change.FileInfo = newFileInfo(files[0])
	}
	return change
}

// TransactionResult has one File for each operation.
type TransactionResult struct {
	Revision Uint64 `json:"revision"`
	Files    []File `json:"files"`
}

// ListOperationPaths returns the paths for NewTransactionResult.
func ListOperationPaths(transaction *wire.Transaction) []string {
	return convertAll(transaction.GetOperations(), (*wire.FileOperation).GetPath)
}

// NewTransactionResult converts the response to a transaction whose operations have the given paths.
func NewTransactionResult(paths []string, response *wire.Response) TransactionResult {
	result := TransactionResult{Revision: Uint64(response.GetRevision()), Files: []File{}}
	for index, info := range response.GetTransaction().GetFiles() {
		result.Files = append(result.Files, NewFile(paths[index], info))
	}
	return result
}

// DirectoryEntry is a file or an implicit directory.
type DirectoryEntry struct {
	Name        string `json:"name"`
	IsDirectory bool   `json:"is_directory"`
	*FileInfo
}

// Directory is one page of a listing.
type Directory struct {
	Entries []DirectoryEntry `json:"entries"`
	// Revision is the revision of the page, from which a watch can start.
	Revision      Uint64 `json:"revision"`
	NextPageToken string `json:"next_page_token"`
}

// NewDirectory converts the response to ListDirectory.
func NewDirectory(response *wire.Response) Directory {
	directory := response.GetDirectory()
	return Directory{
		Entries: convertAll(directory.GetEntries(), func(entry *wire.DirectoryEntry) DirectoryEntry {
			return DirectoryEntry{Name: entry.GetName(), IsDirectory: entry.GetIsDirectory(), FileInfo: newFileInfo(entry.GetInfo())}
		}),
		Revision:      Uint64(response.GetRevision()),
		NextPageToken: encodePageToken(directory.GetNextPageToken()),
	}
}
