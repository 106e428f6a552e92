package client

import (
	"context"
	"iter"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// MaxFileSizeBytes is the size limit of a file.
const MaxFileSizeBytes = wire.MaxFileSizeBytes

// FileInfo is the metadata of a file.
type FileInfo struct {
	Size uint64
	// Checksum is the XXH64 of the content, with seed 0.
	Checksum       uint64
	CreateRevision Revision
	ModifyRevision Revision
	// EphemeralSessionID is the session whose end deletes the file, or 0.
	EphemeralSessionID SessionID
}

// File is the result of a read.
type File struct {
	FileInfo
	Content []byte
	// Revision is the cell's revision at the read. A watch from it reports every later change.
	Revision Revision
}

// DirectoryEntry is a file or an implicit directory.
type DirectoryEntry struct {
	// Name is relative to the listed directory.
	Name        string
	IsDirectory bool
	// FileInfo is zero for a directory.
	FileInfo
}

// ListOptions configures List.
type ListOptions struct {
	// Recursive lists every file below the directory, and no directories.
	Recursive bool
	// PageToken and PageSize are as in [PageOptions].
	PageToken string
	PageSize  uint32
	// At selects a past state. Later pages should use [AtRevision] with the Revision of the first.
	At Point
}

// Get reads a file, or returns [ErrNotFound]. Like every read, it reflects all writes that were
// acknowledged before it began.
func (c *Client) Get(ctx context.Context, path string) (File, error) {
	file, _, err := c.getFile(ctx, &wire.GetFile{Path: path})
	return file, err
}

// GetIfModified is like Get, but transfers no content if the file's modify revision is cachedRevision.
func (c *Client) GetIfModified(ctx context.Context, path string, cachedRevision Revision) (file File, isModified bool, err error) {
	return c.getFile(ctx, &wire.GetFile{Path: path, CachedRevision: uint64(cachedRevision)})
}

// Stat reads the metadata of a file, or returns [ErrNotFound].
func (c *Client) Stat(ctx context.Context, path string) (FileInfo, error) {
	file, _, err := c.getFile(ctx, &wire.GetFile{Path: path, MetadataOnly: true})
	return file.FileInfo, err
}

func (c *Client) getFile(ctx context.Context, get *wire.GetFile) (file File, isModified bool, err error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_GetFile{GetFile: get}})
	if err != nil {
		return File{}, false, err
	}
	result := response.GetFile()
	file = File{FileInfo: convertFileInfo(result.GetInfo()), Content: result.GetContent(), Revision: Revision(response.GetRevision())}
	return file, !result.GetNotModified(), nil
}

// List reads one page of a directory. A directory without files is empty, not an error.
func (c *Client) List(ctx context.Context, path string, options ListOptions) (Page[DirectoryEntry], error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: &wire.ListDirectory{
		Path: path, Recursive: options.Recursive, PageToken: options.PageToken, PageSize: options.PageSize,
		At: options.At.message,
	}}})
	return Page[DirectoryEntry]{
		Entries:       convertSlice(response.GetDirectory().GetEntries(), convertDirectoryEntry),
		NextPageToken: response.GetDirectory().GetNextPageToken(),
		Revision:      Revision(response.GetRevision()),
	}, err
}

// Walk yields every file below the directory path, reading one page at a time. It stops after an error.
func (c *Client) Walk(ctx context.Context, path string) iter.Seq2[DirectoryEntry, error] {
	return c.WalkAt(ctx, path, Point{})
}

// Put creates or overwrites a file and returns its new metadata.
func (c *Client) Put(ctx context.Context, path string, content []byte, options ...WriteOption) (FileInfo, error) {
	result, err := c.Commit(ctx, new(Transaction).Put(path, content), options...)
	if len(result.Files) == 0 {
		return FileInfo{}, err
	}
	return result.Files[0], err
}

// Delete deletes a file and returns the revision of that change, or [ErrNotFound].
func (c *Client) Delete(ctx context.Context, path string, options ...WriteOption) (Revision, error) {
	result, err := c.Commit(ctx, new(Transaction).Delete(path), options...)
	return result.Revision, err
}

func convertFileInfo(info *wire.FileInfo) FileInfo {
	return FileInfo{
		Size:               info.GetSize(),
		Checksum:           info.GetChecksum(),
		CreateRevision:     Revision(info.GetCreateRevision()),
		ModifyRevision:     Revision(info.GetModifyRevision()),
		EphemeralSessionID: SessionID(info.GetEphemeralSessionId()),
	}
}

func convertDirectoryEntry(entry *wire.DirectoryEntry) DirectoryEntry {
	return DirectoryEntry{Name: entry.GetName(), IsDirectory: entry.GetIsDirectory(), FileInfo: convertFileInfo(entry.GetInfo())}
}
