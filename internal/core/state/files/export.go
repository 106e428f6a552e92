package files

import (
	"bytes"
	"strings"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// DecodeFileInSubtree returns a copy of the file in a stored record. file is nil unless the record
// holds the content of a file at or below rootPath.
func DecodeFileInSubtree(rootPath string, key, value []byte) (path string, file *wire.File, err error) {
	if len(key) == 0 || key[0] != codec.KindFileContent {
		return "", nil, nil
	}
	suffix, hasPrefix := bytes.CutPrefix(key[1:], []byte(strings.TrimSuffix(rootPath, "/")))
	if !hasPrefix || len(key) <= len(rootPath) || len(suffix) > 0 && suffix[0] != '/' {
		return "", nil, nil
	}
	record, err := decodeFileRecord(key, value)
	if err != nil {
		return "", nil, err
	}
	return string(key[1:]), &wire.File{
		Info: record.info.copyTo(new(wire.FileInfo)), Content: bytes.Clone(record.content),
	}, nil
}
