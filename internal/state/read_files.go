package state

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/kv"
	"github.com/rookline/lockcell/internal/wire"
)

// maxLookupsWithoutView bounds the attempts of getFile before it pays for a view.
const maxLookupsWithoutView = 4

// getFile usually takes one lookup. That lookup sees some revision from the committed one on, and a
// file that it finds has been unchanged since its modify revision. Only absence during a concurrent
// commit leaves the revision in doubt.
func (m *Machine) getFile(request *wire.GetFile) (*wire.Response, error) {
	revision := m.committed.Load().header.Revision
	for range maxLookupsWithoutView {
		response, err := readFile(m.store, nil, request)
		if err != nil {
			return nil, err
		}
		if response.Error == nil || m.newestRevision.Load() == revision {
			response.Revision = max(revision, response.GetFile().GetInfo().GetModifyRevision())
			return response, nil
		}
		m.commitMutex.RLock()
		revision = m.committed.Load().header.Revision
		m.commitMutex.RUnlock()
	}
	return answerFromView(m, request, readFile)
}

// fileResponse holds the messages of a response to GetFile in one allocation.
type fileResponse struct {
	response wire.Response
	result   wire.Response_File
	file     wire.File
	info     wire.FileInfo
}

func readFile(reader kv.Reader, _ *header, request *wire.GetFile) (*wire.Response, error) {
	r := new(fileResponse)
	r.response.Result, r.result.File, r.file.Info = &r.result, &r.file, &r.info
	key := buildPathKey(make([]byte, 0, 1+len(request.Path)), kindFileInfo, request.Path)
	found, needsContent := true, true
	var err error
	if request.MetadataOnly || request.CachedRevision != 0 {
		found, err = reader.Get(key, r.decodeMetadata)
		r.file.NotModified = r.info.ModifyRevision == request.CachedRevision
		needsContent = !request.MetadataOnly && !r.file.NotModified
	}
	if found && needsContent && err == nil {
		key[0] = kindFileContent
		found, err = reader.Get(key, r.decodeContent)
	}
	if err != nil {
		return nil, fmt.Errorf("file %q: %w", request.Path, err)
	}
	if !found {
		r.response.Result, r.response.Error = nil, newFileNotFoundError(request.Path)
	}
	return &r.response, nil
}

func (r *fileResponse) decodeMetadata(value []byte) error {
	info, _, err := decodeFile(value)
	info.copyTo(&r.info)
	return err
}

func (r *fileResponse) decodeContent(value []byte) error {
	info, content, err := decodeFile(value)
	info.copyTo(&r.info)
	r.file.Content = bytes.Clone(content)
	if actual := xxhash.Sum64(r.file.Content); err == nil && actual != info.checksum {
		return fmt.Errorf("%w: content checksum is %016x, expected %016x", kv.ErrCorrupt, actual, info.checksum)
	}
	return err
}

// listDirectory returns entries in the byte order of their names, in which a directory's name counts
// with a trailing "/". The page token is the name, in that form, at which the next page starts.
func listDirectory(view kv.Reader, _ *header, request *wire.ListDirectory) (_ *wire.Response, err error) {
	prefix := append(buildPathKey(nil, kindFileInfo, strings.TrimSuffix(request.Path, "/")), '/')
	iterator, err := view.NewIterator(append(bytes.Clone(prefix), request.PageToken...), getPrefixEnd(prefix))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()

	page := new(wire.Directory)
	for isValid := iterator.First(); isValid; {
		name := iterator.Key()[len(prefix):]
		slash := bytes.IndexByte(name, '/')
		isDirectory := slash >= 0 && !request.Recursive
		if isDirectory {
			name = name[:slash+1]
		}
		if len(page.Entries) == getPageSize(request.PageSize) {
			page.NextPageToken = string(name)
			break
		}
		if isDirectory {
			page.Entries = append(page.Entries, &wire.DirectoryEntry{Name: string(name[:slash]), IsDirectory: true})
			isValid = iterator.SeekGE(getPrefixEnd(iterator.Key()[:len(prefix)+len(name)]))
			continue
		}
		entry := &wire.DirectoryEntry{Name: string(name)}
		if entry.Info, err = readListedFileInfo(iterator); err != nil {
			return nil, err
		}
		page.Entries = append(page.Entries, entry)
		isValid = iterator.Next()
	}
	return &wire.Response{Result: &wire.Response_Directory{Directory: page}}, nil
}

func readListedFileInfo(iterator kv.Iterator) (*wire.FileInfo, error) {
	value, err := iterator.Value()
	if err != nil {
		return nil, err
	}
	info, _, err := decodeFile(value)
	return info.copyTo(new(wire.FileInfo)), err
}
