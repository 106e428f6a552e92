package files

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// fileRecord is a verified record of KindFileInfo or KindFileContent. Its slices point into the stored value,
// which is the fileInfo, a checksum of it and the path unless format 2 wrote the file, and any content.
type fileRecord struct {
	info fileInfo
	// metadata precedes the content, and is equal in both records of a file.
	metadata, content   []byte
	hasMetadataChecksum bool
}

func decodeFileRecord(key, value []byte) (fileRecord, error) {
	info, rest, err := decodeFileInfo(value)
	encodedInfo, contentSize := value[:len(value)-len(rest)], uint64(0)
	if key[0] == codec.KindFileContent {
		contentSize = info.size
	}
	if err != nil || contentSize > uint64(len(rest)) {
		return fileRecord{}, newCorruptFileError(key, "a record is truncated")
	}
	contentStart := len(value) - int(contentSize)
	checksum, content := value[len(encodedInfo):contentStart], value[contentStart:]
	if !codec.MatchesRecordChecksum(key, encodedInfo, checksum) {
		return fileRecord{}, newCorruptFileError(key, "the path or the metadata fails its checksum")
	}
	if key[0] == codec.KindFileContent && xxhash.Sum64(content) != info.checksum {
		return fileRecord{}, newCorruptFileError(key, "the content fails its checksum")
	}
	return fileRecord{
		info: info, metadata: value[:contentStart], content: content, hasMetadataChecksum: len(checksum) > 0,
	}, nil
}

func newCorruptFileError(key []byte, problem string) error {
	return fmt.Errorf("%w: file %q: %s", codec.GetCorruptionClass(key[0]), string(key[1:]), problem)
}

// newFileMismatchError takes the key of either record, since either can be the wrong one.
func newFileMismatchError(key []byte, problem string) error {
	return newCorruptFileError(codec.BuildPathKey(nil, codec.KindFileInfo, key[1:]), problem)
}

// getOtherFileKind returns the kind of a file's second record.
func getOtherFileKind(kind byte) byte { return codec.KindFileInfo + codec.KindFileContent - kind }

// fileInfo is the metadata of a file. The zero value stands for an absent file.
type fileInfo struct {
	size, checksum, createRevision, modifyRevision, ephemeralSessionID uint64
}

func (f fileInfo) exists() bool { return f.modifyRevision != 0 }

func (f fileInfo) appendTo(buffer []byte) []byte {
	return codec.AppendNumbers(buffer, f.size, f.checksum, f.createRevision, f.modifyRevision-f.createRevision,
		f.ephemeralSessionID)
}

func (f fileInfo) copyTo(info *wire.FileInfo) *wire.FileInfo {
	info.Size, info.Checksum, info.EphemeralSessionId = f.size, f.checksum, f.ephemeralSessionID
	info.CreateRevision, info.ModifyRevision = f.createRevision, f.modifyRevision
	return info
}

// decodeFileInfo decodes the start of a fileRecord.
func decodeFileInfo(value []byte) (info fileInfo, rest []byte, err error) {
	record := codec.NewDecoder(value)
	info.size, info.checksum, info.createRevision = record.ReadNumber(), record.ReadNumber(), record.ReadNumber()
	info.modifyRevision, info.ephemeralSessionID = info.createRevision+record.ReadNumber(), record.ReadNumber()
	return info, record.GetRest(), record.GetError("file metadata")
}

// VerifyRecord checks a record of KindFileInfo or KindFileContent, and returns the part that is equal in both.
func VerifyRecord(key, value []byte) (metadata []byte, err error) {
	record, err := decodeFileRecord(key, value)
	return record.metadata, err
}
