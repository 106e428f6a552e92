package filehistory

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// changeLocation identifies a change. Its revision and path are also the page token of the page that starts with it.
type changeLocation struct {
	revision, segmentID uint64
	path                string
}

func compareNewestFirst(a, b changeLocation) int {
	return cmp.Or(cmp.Compare(b.revision, a.revision), cmp.Compare(a.path, b.path))
}

func (l changeLocation) formatToken() string { return strconv.FormatUint(l.revision, 10) + l.path }

func (r *reader) listVersions(request *wire.ListVersions) (*wire.Response, error) {
	start := changeLocation{revision: r.header.Revision}
	if request.PageToken != "" {
		digits, _, _ := strings.Cut(request.PageToken, "/")
		revision, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			return codec.NewInvalidTokenResponse(request.PageToken), nil
		}
		start = changeLocation{revision: revision, path: request.PageToken[len(digits):]}
	}
	selected := selection{path: request.Path, hasFile: true, hasChildren: request.Recursive}
	r.coverage = r.table.findCoverage(selected)
	pageSize, oldest := codec.GetPageSize(request.PageSize), r.getOldestPoint()
	page := &wire.VersionList{OldestRevision: oldest.revision, OldestTimeUnixUs: oldest.timeUnixUs}
	locations, err := r.findNewestChanges(selected, start, pageSize+1)
	if len(locations) > pageSize {
		page.NextPageToken, locations = locations[pageSize].formatToken(), locations[:pageSize]
	}
	for index := 0; index < len(locations) && err == nil; index++ {
		err = r.appendVersion(page, locations[index])
	}
	if err == nil && page.NextPageToken == "" && !request.Recursive {
		err = r.appendOldestVersion(page, request.Path, start.revision, pageSize)
	}
	return &wire.Response{Result: &wire.Response_Versions{Versions: page}}, err
}

// findNewestChanges returns up to maxCount changes from start on. It reads only keys, and only in the segments that
// may have one of the result.
func (r *reader) findNewestChanges(selected selection, start changeLocation, maxCount int) ([]changeLocation, error) {
	segments := slices.Clone(r.coverage.segments)
	slices.SortFunc(segments, func(a, b segmentRange) int { return cmp.Compare(b.last.revision, a.last.revision) })
	var newest []changeLocation
	minRevision := uint64(1) // The key of a last deletion has revision 0.
	keepNewest := func() {
		slices.SortFunc(newest, compareNewestFirst)
		if len(newest) >= maxCount {
			newest, minRevision = newest[:maxCount], newest[maxCount-1].revision
		}
	}
	for _, s := range segments {
		if s.first.revision > start.revision || s.last.revision < minRevision {
			continue
		}
		err := r.visitChangeKeys(selected, s.id, func(path []byte, revision uint64) {
			if revision >= minRevision &&
				(revision < start.revision || revision == start.revision && string(path) >= start.path) {
				newest = append(newest, changeLocation{revision, s.id, string(path)})
			}
			if len(newest) == 2*maxCount {
				keepNewest()
			}
		})
		if err != nil {
			return nil, err
		}
		keepNewest()
	}
	return newest, nil
}

func (r *reader) visitChangeKeys(selected selection, segmentID uint64, visit func(path []byte, revision uint64)) error {
	for _, keys := range selected.listKeyRanges(segmentID) {
		iterator, err := r.view.NewIterator(keys.lower, keys.upper)
		if err != nil {
			return err
		}
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			visit(parseChangeKey(iterator.Key()))
		}
		if err := iterator.Close(); err != nil {
			return err
		}
	}
	return nil
}

// appendVersion omits a version that the caller may not read, and the deletion of one.
func (r *reader) appendVersion(page *wire.VersionList, location changeLocation) error {
	path := location.path
	c, _, err := r.lookUpChange(location.segmentID, path, location.revision, 0)
	if err == nil && c.at.revision == 0 {
		err = newCorruptionError(r.key, "is not in the hash index")
	}
	shown, eventType := pastFile{Version: c.next, endRevision: c.at.revision + 1}, wire.Event_FILE_MODIFIED
	switch {
	case !c.next.Exists():
		shown, eventType = pastFile{Version: c.previous, endRevision: c.at.revision}, wire.Event_FILE_DELETED
	case !c.previous.Exists():
		eventType = wire.Event_FILE_CREATED
	}
	if err == nil && c.next.Exists() && !r.mayRead(path, shown) { // The permission may be newer than the write.
		shown.endRevision, err = r.findEndRevision(path, c.next)
	}
	if err == nil && r.mayRead(path, shown) {
		page.Versions = append(page.Versions, &wire.FileVersion{
			Path: path, Revision: c.at.revision, TimeUnixUs: c.at.timeUnixUs, Principal: c.principal, Type: eventType,
			Size: c.next.Size, Checksum: c.next.Checksum,
		})
	}
	return err
}

// findEndRevision returns a lower bound of the revision that has replaced version, or 0 if it is current.
func (r *reader) findEndRevision(path string, version files.Version) (uint64, error) {
	current, _, err := r.readCurrentFile(path, false)
	if err != nil || current == version {
		return 0, err
	}
	file, err := r.findReplacedFile(path, version.ModifyRevision, current)
	if file.Version != version { // That change is no longer retained.
		return version.ModifyRevision + 1, err
	}
	return file.endRevision, err
}

// appendOldestVersion appends the version that preceded the retained changes of path, if there is one.
func (r *reader) appendOldestVersion(page *wire.VersionList, path string, maxRevision uint64, pageSize int) error {
	current, _, err := r.readCurrentFile(path, false)
	if err != nil {
		return err
	}
	file, err := r.findReplacedFile(path, 0, current)
	version := &wire.FileVersion{
		Path: path, Revision: file.ModifyRevision, Type: wire.Event_FILE_MODIFIED, Size: file.Size,
		Checksum: file.Checksum,
	}
	if file.CreateRevision == file.ModifyRevision {
		version.Type = wire.Event_FILE_CREATED
	}
	switch {
	case !file.Exists() || file.ModifyRevision > maxRevision || !r.mayRead(path, file):
	case len(page.Versions) == pageSize:
		page.NextPageToken = changeLocation{revision: file.ModifyRevision, path: path}.formatToken()
	default:
		page.Versions = append(page.Versions, version)
	}
	return err
}
