package filehistory

import (
	"cmp"
	"strings"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxPathsPerPage bounds the work of a page, of whose paths few may belong in it.
const maxPathsPerPage = 8 * wire.MaxPageSize

// getSuccessor returns a string that follows path, and precedes all later paths.
func getSuccessor(path string) string { return path + "\x01" }

// listDirectory merges the current files with the changes since the point. The page token is the relative path at
// which the next page starts.
func (r *reader) listDirectory(request *wire.ListDirectory) (_ *wire.Response, err error) {
	selected := selection{path: request.Path, hasChildren: true}
	if err := r.selectPoint(request.At, selected); err != nil {
		return nil, err
	}
	prefix := selected.getChildPrefix()
	current := files.NewCursor(r.view, prefix, prefix+request.PageToken)
	changes := r.newChangeCursor(prefix, prefix+request.PageToken, r.revision, r.header.Revision)
	defer func() { err = cmp.Or(current.Close(), changes.close(), err) }()
	page := new(wire.Directory)
	for pathCount := 0; current.Path != "" || changes.getPath() != ""; pathCount++ {
		path, file := current.Path, pastFile{Version: current.Version}
		if changedPath := changes.getPath(); changedPath != "" && (path == "" || changedPath <= path) {
			path = changedPath
			file, err = changes.readFile()
		}
		if len(page.Entries) == codec.GetPageSize(request.PageSize) && file.Exists() || pathCount == maxPathsPerPage {
			page.NextPageToken = path[len(prefix):]
			break
		}
		if err := cmp.Or(err, r.checkFile(path, file, r.revision, request.Path)); err != nil {
			return nil, err
		}
		nextPath := getSuccessor(path)
		if name, _, isNested := strings.Cut(path[len(prefix):], "/"); file.Exists() && isNested && !request.Recursive {
			page.Entries = append(page.Entries, &wire.DirectoryEntry{Name: name, IsDirectory: true})
			nextPath = string(codec.GetPrefixEnd([]byte(prefix + name + "/")))
		} else if file.Exists() {
			page.Entries = append(page.Entries, &wire.DirectoryEntry{Name: path[len(prefix):], Info: file.BuildInfo()})
		}
		current.AdvanceTo(nextPath)
		changes.advanceTo(nextPath)
	}
	return &wire.Response{Result: &wire.Response_Directory{Directory: page}}, err
}

// listChanges takes the path at which the page starts as the page token.
func (r *reader) listChanges(request *wire.ListChanges) (*wire.Response, error) {
	selected := selection{path: request.Path, hasFile: true, hasChildren: request.Recursive}
	if request.PageToken != "" && !strings.HasPrefix(request.PageToken, selected.getChildPrefix()) {
		return codec.NewInvalidTokenResponse(request.PageToken), nil
	}
	if err := r.selectPoint(request.To, selected); err != nil {
		return nil, err
	}
	fromRevision, err := r.resolvePoint(request.From)
	page := &wire.ChangeList{FromRevision: fromRevision, ToRevision: r.revision}
	if err == nil && request.PageToken == "" && request.Path != rootPath {
		err = r.appendFileChange(page, request.Path)
	}
	if err == nil && request.Recursive {
		err = r.appendChildChanges(page, request, selected.getChildPrefix())
	}
	return &wire.Response{Result: &wire.Response_Changes{Changes: page}}, err
}

func (r *reader) appendFileChange(page *wire.ChangeList, path string) error {
	earlier, _, earlierErr := r.readFile(path, min(page.FromRevision, page.ToRevision), false)
	later, _, laterErr := r.readFile(path, max(page.FromRevision, page.ToRevision), false)
	appendChange(page, path, earlier, later)
	return cmp.Or(earlierErr, laterErr)
}

func appendChange(page *wire.ChangeList, path string, earlier, later pastFile) {
	if page.FromRevision > page.ToRevision {
		earlier, later = later, earlier
	}
	if earlier.Version != later.Version {
		page.Changes = append(page.Changes,
			&wire.FileChange{Path: path, From: earlier.BuildInfo(), To: later.BuildInfo()})
	}
}

func (r *reader) appendChildChanges(page *wire.ChangeList, request *wire.ListChanges, prefix string) (err error) {
	earlierRevision, laterRevision := min(page.FromRevision, page.ToRevision), max(page.FromRevision, page.ToRevision)
	firstPath := cmp.Or(request.PageToken, prefix)
	changes := r.newChangeCursor(prefix, firstPath, earlierRevision, laterRevision)
	laterChanges := r.newChangeCursor(prefix, firstPath, laterRevision, r.header.Revision)
	defer func() { err = cmp.Or(changes.close(), laterChanges.close(), err) }()
	for pathCount := 0; changes.getPath() != ""; pathCount++ {
		path := changes.getPath()
		if len(page.Changes) == codec.GetPageSize(request.PageSize) || pathCount == maxPathsPerPage {
			page.NextPageToken = path
			break
		}
		earlier, err := changes.readFile()
		changes.advanceTo(getSuccessor(path))
		if err != nil {
			return err
		}
		if earlier.endRevision > laterRevision {
			continue
		}
		var later pastFile
		laterChanges.advanceTo(path)
		if laterChanges.getPath() == path {
			later, err = laterChanges.readFile()
		} else {
			later.Version, _, err = r.readCurrentFile(path, false)
		}
		if err := cmp.Or(err, r.checkFile(path, earlier, earlierRevision, request.Path),
			r.checkFile(path, later, laterRevision, request.Path)); err != nil {
			return err
		}
		appendChange(page, path, earlier, later)
	}
	return nil
}
