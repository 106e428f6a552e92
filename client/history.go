package client

import (
	"context"
	"iter"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Point selects a past state of the permanent files. The zero value selects the current state.
//
// A read at a point is exact, or fails with [ErrHistoryCompacted] if the point is no longer retained, and with
// [ErrInvalidArgument] if it is in the future or ambiguous. Its Revision is that of the point.
type Point struct{ message *wire.Point }

// AtRevision returns the point after the changes of revision.
func AtRevision(revision Revision) Point { return Point{wire.NewRevisionPoint(uint64(revision))} }

// AtTime returns the point at a time of the cell's wall clock.
func AtTime(at time.Time) Point {
	return Point{&wire.Point{Position: &wire.Point_TimeUnixUs{TimeUnixUs: at.UnixMicro()}}}
}

// AtAge returns the point that is age before the cell's wall clock. A negative age is in the future.
func AtAge(age time.Duration) Point {
	if age < 0 {
		return AtTime(time.Now().Add(-age))
	}
	return Point{&wire.Point{Position: &wire.Point_AgeUs{AgeUs: uint64(age.Microseconds())}}}
}

// GetAt is [Client.Get] for a past state.
func (c *Client) GetAt(ctx context.Context, path string, at Point) (File, error) {
	file, _, err := c.getFile(ctx, &wire.GetFile{Path: path, At: at.message})
	return file, err
}

// StatAt is [Client.Stat] for a past state.
func (c *Client) StatAt(ctx context.Context, path string, at Point) (FileInfo, error) {
	file, _, err := c.getFile(ctx, &wire.GetFile{Path: path, MetadataOnly: true, At: at.message})
	return file.FileInfo, err
}

// WalkAt is [Client.Walk] for a past state, which all its pages show.
func (c *Client) WalkAt(ctx context.Context, path string, at Point) iter.Seq2[DirectoryEntry, error] {
	var pageAt Point
	return iteratePages(func(pageToken string) (Page[DirectoryEntry], error) {
		if pageToken == "" {
			pageAt = at
		}
		page, err := c.List(ctx, path, ListOptions{Recursive: true, PageToken: pageToken, At: pageAt})
		if at.message != nil {
			pageAt = AtRevision(page.Revision)
		}
		return page, err
	})
}

// Version is a write or a deletion of a permanent file.
type Version struct {
	Path     string
	Revision Revision
	// Time and Principal are zero for a version that precedes the retained changes. Principal is empty without TLS.
	Time      time.Time
	Principal string
	// Type is FileCreated, FileModified or FileDeleted.
	Type EventType
	// Size and Checksum describe the new content.
	Size, Checksum uint64
}

// VersionOptions configures ListVersions.
type VersionOptions struct {
	// Recursive also lists the versions of the files below the path.
	Recursive bool
	// PageToken and PageSize are as in [PageOptions].
	PageToken string
	PageSize  uint32
}

// ListVersions reads one page of the retained versions that the caller may read, newest first. A page can be short or
// empty, although it is not the last.
func (c *Client) ListVersions(ctx context.Context, path string, options VersionOptions) (Page[Version], error) {
	list := &wire.ListVersions{
		Path: path, Recursive: options.Recursive, PageToken: options.PageToken, PageSize: options.PageSize,
	}
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListVersions{ListVersions: list}})
	return Page[Version]{
		Entries: convertSlice(response.GetVersions().GetVersions(), func(version *wire.FileVersion) Version {
			return Version{
				Path: version.GetPath(), Revision: Revision(version.GetRevision()),
				Time: convertUnixMicroseconds(version.GetTimeUnixUs()), Principal: version.GetPrincipal(),
				Type: EventType(version.GetType()), Size: version.GetSize(), Checksum: version.GetChecksum(),
			}
		}),
		NextPageToken: response.GetVersions().GetNextPageToken(), Revision: Revision(response.GetRevision()),
	}, err
}

// FileChange is a file with different versions at two points. From or To is nil if it was absent or ephemeral there.
type FileChange struct {
	Path     string
	From, To *FileInfo
}

// ChangeOptions configures WalkChanges.
type ChangeOptions struct {
	// Recursive also yields the files below the path.
	Recursive bool
	// From is required. The zero To selects the revision of the first page.
	From, To Point
}

// WalkChanges yields the files that have different versions at two points, in order of path. Its work follows the
// number of changes, not of files. It stops after an error.
func (c *Client) WalkChanges(ctx context.Context, path string, options ChangeOptions) iter.Seq2[FileChange, error] {
	var from, to Point
	return iteratePages(func(pageToken string) (Page[FileChange], error) {
		if pageToken == "" {
			from, to = options.From, options.To
		}
		list := &wire.ListChanges{
			Path: path, Recursive: options.Recursive, From: from.message, To: to.message,
			PageToken: pageToken,
		}
		response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListChanges{ListChanges: list}})
		page := response.GetChanges()
		from, to = AtRevision(Revision(page.GetFromRevision())), AtRevision(Revision(page.GetToRevision()))
		return Page[FileChange]{
			Entries: convertSlice(page.GetChanges(), convertFileChange), NextPageToken: page.GetNextPageToken(),
		}, err
	})
}

func convertFileChange(message *wire.FileChange) FileChange {
	change := FileChange{Path: message.GetPath()}
	if message.GetFrom() != nil {
		change.From = new(convertFileInfo(message.GetFrom()))
	}
	if message.GetTo() != nil {
		change.To = new(convertFileInfo(message.GetTo()))
	}
	return change
}
