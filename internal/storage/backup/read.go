package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state"
)

// Verify reads a backup file to its end and checks its structure, its checksum and the state in it.
func Verify(r io.Reader) (Summary, error) {
	return scanFile(r, func(_, _ []byte) error { return nil })
}

// scanFile calls visit for each record. The records are verified only when it returns nil.
func scanFile(r io.Reader, visit func(key, value []byte) error) (Summary, error) {
	input := newFileReader(r)
	// Damage does not end the scan: only the file's checksum tells whether the cell had it too.
	var verifier state.Verifier
	var damage error
	err := input.readHeader()
	if err == nil {
		err = input.readRecords(func(key, value []byte) error {
			if damage == nil {
				damage = verifier.AddRecord(key, value)
			}
			return visit(key, value)
		})
	}
	if err == nil {
		err = input.readTrailer()
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: truncated after %d bytes", ErrInvalid, input.summary.SizeBytes)
	}
	if err != nil {
		return Summary{}, err
	}
	if damage = cmp.Or(damage, verifier.Finish()); damage != nil {
		return Summary{}, fmt.Errorf("%w: it was saved from a damaged state: %w", ErrInvalid, damage)
	}
	position := verifier.GetPosition()
	input.summary.LogTerm, input.summary.voterIDs = position.Term, consensus.ListStoredVoterIDs(position.Metadata)
	input.summary.stateChecksum, input.summary.Generation = position.Checksum, position.GetGeneration()
	return input.summary, nil
}

// fileReader hashes and counts the bytes that it reads.
type fileReader struct {
	buffered *bufio.Reader
	checksum hash.Hash
	summary  Summary
}

func newFileReader(r io.Reader) *fileReader {
	return &fileReader{buffered: bufio.NewReaderSize(r, bufferBytes), checksum: sha256.New()}
}

func (f *fileReader) Read(buffer []byte) (int, error) {
	count, err := f.buffered.Read(buffer)
	f.checksum.Write(buffer[:count])
	f.summary.SizeBytes += uint64(count)
	return count, err
}

func (f *fileReader) readHeader() error {
	start, err := io.ReadAll(io.LimitReader(f, int64(len(magic))))
	if err != nil {
		return err
	}
	if !bytes.HasPrefix([]byte(magic), start) {
		return fmt.Errorf("%w: it does not start with %q", ErrInvalid, magic)
	}
	var header fileHeader
	if err := binary.Read(f, binary.BigEndian, &header); err != nil {
		return err
	}
	if header.FormatVersion < formatWithoutLineage || header.FormatVersion > FormatVersion || !state.IsSupportedFormat(uint64(header.StateFormatVersion)) {
		return fmt.Errorf("%w: file version %d with state version %d, this program reads %d with %d",
			ErrUnsupportedFormat, header.FormatVersion, header.StateFormatVersion, FormatVersion, state.FormatVersion)
	}
	f.summary.Revision, f.summary.LogIndex = header.Revision, header.LogIndex
	if header.FormatVersion == formatWithoutLineage {
		return nil
	}
	idCount, err := f.readLength(maxLineageIDCount)
	if err != nil {
		return err
	}
	f.summary.lineageIDs = make([]uint64, idCount)
	return binary.Read(f, binary.BigEndian, f.summary.lineageIDs)
}

// readLength can look ahead, because in a complete file the checksum follows every length.
func (f *fileReader) readLength(maxLength uint64) (uint64, error) {
	encoded, err := f.buffered.Peek(binary.MaxVarintLen64)
	if err != nil {
		f.summary.SizeBytes += uint64(len(encoded))
		return 0, err
	}
	length, size := binary.Uvarint(encoded)
	if size <= 0 || length > maxLength {
		return 0, fmt.Errorf("%w: the length at offset %d exceeds %d", ErrInvalid, f.summary.SizeBytes, maxLength)
	}
	f.checksum.Write(encoded[:size])
	f.summary.SizeBytes += uint64(size)
	_, err = f.buffered.Discard(size)
	return length, err
}

func (f *fileReader) readRecords(visit func(key, value []byte) error) error {
	var record bytes.Buffer // It grows only as data arrives, whatever a length claims.
	for {
		prefix, err := f.readLength(maxRecordBytes + 1)
		if err != nil || prefix == 0 {
			return err
		}
		keyLength := prefix - 1
		valueLength, err := f.readLength(maxRecordBytes - keyLength)
		if err != nil {
			return err
		}
		record.Reset()
		if _, err := io.CopyN(&record, f, int64(keyLength+valueLength)); err != nil {
			return err
		}
		if err := visit(record.Bytes()[:keyLength], record.Bytes()[keyLength:]); err != nil {
			return err
		}
		f.summary.RecordCount++
	}
}

func (f *fileReader) readTrailer() error {
	expected, actual := f.checksum.Sum(nil), make([]byte, sha256.Size)
	if _, err := io.ReadFull(f, actual); err != nil {
		return err
	}
	if !bytes.Equal(expected, actual) {
		return fmt.Errorf("%w: checksum mismatch", ErrInvalid)
	}
	f.summary.Checksum = hex.EncodeToString(actual)
	if _, err := f.buffered.ReadByte(); err == nil {
		return fmt.Errorf("%w: data follows its end at offset %d", ErrInvalid, f.summary.SizeBytes)
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}
