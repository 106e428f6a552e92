package raftlog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

const (
	segmentFormatVersion = 1
	segmentSuffix        = ".segment"
	// prologueBytes is the offset of the record after the prologue.
	prologueBytes = 64
)

// segment describes one file of a log. Sequence numbers start at 1 and have no gaps.
type segment struct {
	sequence uint64
	salt     salt
	// sizeBytes is the size for which blocks were written in advance. The file can be longer.
	sizeBytes uint64
}

func newSegment(sequence, sizeBytes uint64) segment {
	created := segment{sequence: sequence, sizeBytes: sizeBytes}
	_, _ = rand.Read(created.salt[:])
	created.salt[0] |= 1 // The search for a salt is slow if its first byte matches the zero fill.
	return created
}

func (s segment) encodePrologue() []byte {
	encoded := appendIntegers(startRecord(nil, kindPrologue), segmentFormatVersion, s.sequence, s.sizeBytes)
	s.salt.finishRecord(encoded, 0, 0)
	return encoded
}

// segmentDirectory names and reads the files of a log.
type segmentDirectory struct {
	fs   vfs.FS
	path string
}

func (d segmentDirectory) getPath(sequence uint64) string {
	return d.buildPath(sequence, segmentSuffix)
}

func (d segmentDirectory) buildPath(sequence uint64, suffix string) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%012d%s", sequence, suffix))
}

// listSequences returns the sequence numbers of all files with suffix in ascending order.
func (d segmentDirectory) listSequences(suffix string) ([]uint64, error) {
	names, err := d.fs.List(d.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var sequences []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, suffix)
		if sequence, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, nil
}

// readRange returns up to maxBytes of a segment from offset on, and the size of its file.
func (d segmentDirectory) readRange(sequence, offset, maxBytes uint64) (content []byte, fileBytes uint64, err error) {
	file, err := d.fs.Open(d.getPath(sequence))
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, disk.NewCorruptionError("%s is missing", d.getPath(sequence))
	} else if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	if fileBytes = uint64(status.Size()); fileBytes <= offset {
		return nil, fileBytes, nil
	}
	content = make([]byte, min(maxBytes, fileBytes-offset))
	_, err = io.ReadFull(io.NewSectionReader(file, int64(offset), int64(len(content))), content)
	return content, fileBytes, err
}

// readSegment checks the prologue of a segment and returns up to maxBytes of its content.
func (d segmentDirectory) readSegment(sequence, maxBytes uint64) (segment, []byte, error) {
	content, fileBytes, err := d.readRange(sequence, 0, maxBytes)
	if err != nil {
		return segment{}, nil, err
	}
	path := d.getPath(sequence)
	if len(content) < prologueBytes {
		return segment{}, nil, disk.NewCorruptionError("%s has only %d bytes", path, fileBytes)
	}
	prologue, isValid := salt(content).parseRecord(content, 0)
	if !isValid || prologue.kind != kindPrologue {
		return segment{}, nil, d.newRecordError(sequence, 0)
	}
	payload := decoder{data: prologue.payload}
	if version := payload.readInteger(); version != segmentFormatVersion {
		return segment{}, nil,
			fmt.Errorf("%s has format version %d, this program reads %d", path, version, segmentFormatVersion)
	}
	found := segment{sequence: payload.readInteger(), salt: salt(content), sizeBytes: payload.readInteger()}
	if found.sequence != sequence || fileBytes < found.sizeBytes {
		return segment{}, nil, disk.NewCorruptionError("%s has %d bytes, but was created as segment %d with %d bytes",
			path, fileBytes, found.sequence, found.sizeBytes)
	}
	return found, content, nil
}

func (d segmentDirectory) newRecordError(sequence, offset uint64) error {
	return disk.NewCorruptionError("%s has an invalid record at offset %d", d.getPath(sequence), offset)
}
