package state

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// fileRecord is a verified record of kindFileInfo or kindFileContent. Its slices point into the stored value,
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
	if key[0] == kindFileContent {
		contentSize = info.size
	}
	if err != nil || contentSize > uint64(len(rest)) {
		return fileRecord{}, newDamagedFileError(key, "a record is truncated")
	}
	contentStart := len(value) - int(contentSize)
	checksum, content := value[len(encodedInfo):contentStart], value[contentStart:]
	if !matchesRecordChecksum(key, encodedInfo, checksum) {
		return fileRecord{}, newDamagedFileError(key, "the path or the metadata fails its checksum")
	}
	if key[0] == kindFileContent && xxhash.Sum64(content) != info.checksum {
		return fileRecord{}, newDamagedFileError(key, "the content fails its checksum")
	}
	return fileRecord{info: info, metadata: value[:contentStart], content: content, hasMetadataChecksum: len(checksum) > 0}, nil
}

func newDamagedFileError(key []byte, problem string) error {
	return fmt.Errorf("%w: file %q: %s", getDamageClass(key[0]), string(key[1:]), problem)
}

// newFileMismatchError takes the key of either record, since either can be the wrong one.
func newFileMismatchError(key []byte, problem string) error {
	return newDamagedFileError(buildPathKey(nil, kindFileInfo, key[1:]), problem)
}

// getOtherFileKind returns the kind of a file's second record.
func getOtherFileKind(kind byte) byte { return kindFileInfo + kindFileContent - kind }
