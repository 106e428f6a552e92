package files

import (
	"bytes"
	"errors"
	"strings"
	"sync"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// fileResponse holds the messages of a response to GetFile in one allocation.
type fileResponse struct {
	response wire.Response
	result   wire.Response_File
	file     wire.File
	info     wire.FileInfo
}

// fileLookup is the reusable state of ReadFile.
type fileLookup struct {
	key []byte
	// stored and other are from the file's two records, or zero for an absent one.
	stored, other fileInfo
	content       []byte
	// visitValue and visitOtherValue are decodeRecord and decodeOtherRecord, bound once.
	visitValue, visitOtherValue func([]byte) error
}

var spareFileLookups = sync.Pool{New: func() any {
	lookup := new(fileLookup)
	lookup.visitValue, lookup.visitOtherValue = lookup.decodeRecord, lookup.decodeOtherRecord
	return lookup
}}

// ReadFile allocates only the response and the content, if the file exists.
func ReadFile(reader kv.Reader, _ *txn.Header, request *wire.GetFile) (*wire.Response, error) {
	lookup := spareFileLookups.Get().(*fileLookup)
	defer spareFileLookups.Put(lookup)
	lookup.key, lookup.content = codec.BuildPathKey(lookup.key, codec.KindFileInfo, request.Path), nil
	needsContent, isNotModified := true, false
	var err error
	if request.MetadataOnly || request.CachedRevision != 0 {
		err = lookup.readRecord(reader, codec.KindFileInfo)
		isNotModified = lookup.stored.modifyRevision == request.CachedRevision
		needsContent = lookup.stored.exists() && !request.MetadataOnly && !isNotModified
	}
	if needsContent && err == nil {
		err = lookup.readRecord(reader, codec.KindFileContent)
	}
	if err != nil {
		return nil, err
	}
	if !lookup.stored.exists() {
		return &wire.Response{Error: newFileNotFoundError(request.Path)}, nil
	}
	r := new(fileResponse)
	r.response.Result, r.result.File = &r.result, &r.file
	r.file.Info, r.file.Content, r.file.NotModified = lookup.stored.copyTo(&r.info), lookup.content, isNotModified
	return &r.response, nil
}

// readRecord compares the record of kind with the file's other one, because no checksum shows a lost or outdated
// record.
func (r *fileLookup) readRecord(reader kv.Reader, kind byte) error {
	r.key[0], r.stored = kind, fileInfo{}
	if _, err := reader.Get(r.key, r.visitValue); err != nil {
		return err
	}
	r.key[0], r.other = getOtherFileKind(kind), fileInfo{}
	_, err := reader.Get(r.key, r.visitOtherValue)
	if err == nil && r.other != r.stored {
		return newFileMismatchError(r.key, "its two records differ, or one is absent")
	}
	return err
}

func (r *fileLookup) decodeRecord(value []byte) error {
	record, err := decodeFileRecord(r.key, value)
	r.stored = record.info
	if r.key[0] == codec.KindFileContent {
		r.content = bytes.Clone(record.content)
	}
	return err
}

func (r *fileLookup) decodeOtherRecord(value []byte) error {
	var err error
	r.other, _, err = decodeFileInfo(value)
	if err != nil {
		return newCorruptFileError(r.key, "a record is truncated")
	}
	return nil
}

// ListDirectory returns entries in the byte order of their names, in which a directory's name counts
// with a trailing "/". The page token is the name, in that form, at which the next page starts.
func ListDirectory(view kv.Reader, _ *txn.Header, request *wire.ListDirectory) (_ *wire.Response, err error) {
	prefix := append(codec.BuildPathKey(nil, codec.KindFileInfo, strings.TrimSuffix(request.Path, "/")), '/')
	iterator, err := newFileIterator(view, append(bytes.Clone(prefix), request.PageToken...),
		codec.GetPrefixEnd(prefix))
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
		if len(page.Entries) == codec.GetPageSize(request.PageSize) {
			page.NextPageToken = string(name)
			break
		}
		// The first file of a directory is verified too, since its key supplies the directory's name.
		record, err := readListedRecord(iterator)
		if err != nil {
			return nil, err
		}
		if isDirectory {
			page.Entries = append(page.Entries, &wire.DirectoryEntry{Name: string(name[:slash]), IsDirectory: true})
			isValid = iterator.SeekGE(codec.GetPrefixEnd(iterator.Key()[:len(prefix)+len(name)]))
			continue
		}
		info := record.info.copyTo(new(wire.FileInfo))
		page.Entries = append(page.Entries, &wire.DirectoryEntry{Name: string(name), Info: info})
		isValid = iterator.Next()
	}
	return &wire.Response{Result: &wire.Response_Directory{Directory: page}}, nil
}

func readListedRecord(iterator *fileIterator) (fileRecord, error) {
	value, err := iterator.Value()
	if err != nil {
		return fileRecord{}, err
	}
	return decodeFileRecord(iterator.Key(), value)
}

// ReadFiles answers GetFiles.
func ReadFiles(view kv.Reader, _ *txn.Header, request *wire.GetFiles) (*wire.Response, error) {
	return CollectFiles(request.Paths, func(path string) (*wire.FileEntry, error) { return readFileEntry(view, path) })
}

// CollectFiles answers GetFiles with the results of readEntry.
func CollectFiles(paths []string, readEntry func(path string) (*wire.FileEntry, error)) (*wire.Response, error) {
	list, contentBytes := new(wire.FileList), 0
	for index, path := range paths {
		entry, err := readEntry(path)
		if err != nil {
			return nil, err
		}
		contentBytes += len(entry.Content)
		if contentBytes > wire.MaxGetFilesBytes {
			return wire.NewErrorResponse(wire.Code_TOO_LARGE,
				"the first %d of %d files have %d bytes; the limit of one read is %d, and a mirror has none",
				index+1, len(paths), contentBytes, wire.MaxGetFilesBytes), nil
		}
		list.Files = append(list.Files, entry)
	}
	return &wire.Response{Result: &wire.Response_Files{Files: list}}, nil
}

func readFileEntry(view kv.Reader, path string) (*wire.FileEntry, error) {
	response, err := ReadFile(view, nil, &wire.GetFile{Path: path})
	return &wire.FileEntry{Path: path, Info: response.GetFile().GetInfo(), Content: response.GetFile().GetContent()},
		err
}
