package apijson

import (
	"bytes"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/rogpeppe/go-internal/diff"

	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// actionByEventType has the words of "import --dry-run".
var actionByEventType = map[wire.Event_Type]string{
	wire.Event_FILE_CREATED: "create", wire.Event_FILE_MODIFIED: "update", wire.Event_FILE_DELETED: "delete",
}

// Version is a write or a deletion. Time is empty for a version that precedes the retained changes.
type Version struct {
	Path      string `json:"path"`
	Revision  Uint64 `json:"revision"`
	Time      string `json:"time"`
	Principal string `json:"principal"`
	Change    string `json:"change"`
	Deleted   bool   `json:"deleted"`
	Size      uint64 `json:"size"`
}

// VersionList is one page of versions, newest first.
type VersionList struct {
	Versions []Version `json:"versions"`
	Revision Uint64    `json:"revision"`
	// OldestRevision and OldestTime are the oldest point at which all the requested files can be read.
	OldestRevision Uint64 `json:"oldest_revision"`
	OldestTime     string `json:"oldest_time"`
	NextPageToken  string `json:"next_page_token"`
}

// NewVersionList converts the response to ListVersions.
func NewVersionList(response *wire.Response) VersionList {
	page := response.GetVersions()
	return VersionList{
		Versions: convertAll(page.GetVersions(), func(version *wire.FileVersion) Version {
			return Version{
				Path: version.GetPath(), Revision: Uint64(version.GetRevision()), Size: version.GetSize(),
				Time: formatTime(version.GetTimeUnixUs()), Principal: version.GetPrincipal(),
				Change: actionByEventType[version.GetType()], Deleted: version.GetType() == wire.Event_FILE_DELETED,
			}
		}),
		Revision: Uint64(response.GetRevision()), NextPageToken: encodePageToken(page.GetNextPageToken()),
		OldestRevision: Uint64(page.GetOldestRevision()), OldestTime: formatTime(page.GetOldestTimeUnixUs()),
	}
}

// Change is a file with different contents at two points. Old or New is nil if the file was absent there.
type Change struct {
	Path   string    `json:"path"`
	Action string    `json:"action"`
	Old    *FileInfo `json:"old,omitempty"`
	New    *FileInfo `json:"new,omitempty"`
}

func newChange(change *wire.FileChange) Change {
	return Change{
		Path: change.GetPath(), Action: actionByEventType[change.GetEventType()],
		Old: newFileInfo(change.GetFrom()), New: newFileInfo(change.GetTo()),
	}
}

// RevisionRange has the revisions of two points.
type RevisionRange struct {
	FromRevision Uint64 `json:"from_revision"`
	ToRevision   Uint64 `json:"to_revision"`
}

func newRevisionRange(page *wire.ChangeList) RevisionRange {
	return RevisionRange{FromRevision: Uint64(page.GetFromRevision()), ToRevision: Uint64(page.GetToRevision())}
}

// ChangeList is one page of changes.
type ChangeList struct {
	RevisionRange
	Changes       []Change `json:"changes"`
	NextPageToken string   `json:"next_page_token"`
}

// NewChangeList converts the response to ListChanges. It omits the files that have the same content at both points.
func NewChangeList(response *wire.Response) ChangeList {
	page := response.GetChanges()
	return ChangeList{
		RevisionRange: newRevisionRange(page), Changes: convertAll(ListContentChanges(page), newChange),
		NextPageToken: encodePageToken(page.GetNextPageToken()),
	}
}

// ListContentChanges returns the changes of page that change a content.
func ListContentChanges(page *wire.ChangeList) []*wire.FileChange {
	return slices.DeleteFunc(slices.Clone(page.GetChanges()),
		func(change *wire.FileChange) bool { return !change.ChangesContent() })
}

// Difference compares the contents of one file at two points.
type Difference struct {
	Path string `json:"path"`
	// Action is empty if the contents are equal.
	Action string `json:"action"`
	RevisionRange
	// IsBinary says that a content has a NUL byte or is not UTF-8. Diff is then empty.
	IsBinary bool `json:"is_binary"`
	// Diff is in the unified format.
	Diff string `json:"diff"`
}

// NewDifference compares the entries of one path at the two revisions of page.
func NewDifference(page *wire.ChangeList, from, to *wire.FileEntry) Difference {
	difference := Difference{Path: from.GetPath(), RevisionRange: newRevisionRange(page)}
	change := &wire.FileChange{From: from.GetInfo(), To: to.GetInfo()}
	if !change.ChangesContent() {
		return difference
	}
	difference.Action = actionByEventType[change.GetEventType()]
	if difference.IsBinary = isBinary(from.GetContent()) || isBinary(to.GetContent()); !difference.IsBinary {
		text := diff.Diff(formatDiffLabel(from, page.GetFromRevision()), from.GetContent(),
			formatDiffLabel(to, page.GetToRevision()), to.GetContent())
		_, text, _ = bytes.Cut(text, []byte("\n")) // The first line repeats the labels.
		difference.Diff = string(text)
	}
	return difference
}

func isBinary(content []byte) bool { return !utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0 }

func formatDiffLabel(file *wire.FileEntry, revision uint64) string {
	if file.GetInfo() == nil {
		return "/dev/null"
	}
	return fmt.Sprintf("%s\trevision %d", file.GetPath(), revision)
}

// Reversion is the result of a revert.
type Reversion struct {
	Revision       Uint64   `json:"revision"`
	ToRevision     Uint64   `json:"to_revision"`
	IsAtomic       bool     `json:"is_atomic"`
	Changes        []Change `json:"changes"`
	EphemeralFiles int      `json:"ephemeral_files"`
}

// NewReversion converts result. Its changes have no metadata, because the new versions have other revisions.
func NewReversion(result historyclient.Reversion) Reversion {
	return Reversion{
		Revision: Uint64(result.Revision), ToRevision: Uint64(result.ToRevision), IsAtomic: result.IsAtomic,
		Changes: convertAll(result.Changes, func(change *wire.FileChange) Change {
			return Change{Path: change.GetPath(), Action: actionByEventType[change.GetEventType()]}
		}),
		EphemeralFiles: result.EphemeralCount,
	}
}
