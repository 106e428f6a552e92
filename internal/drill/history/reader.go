package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/s2"
)

// ErrTruncated means that a history file lacks its end marker: its process did not close it.
var ErrTruncated = errors.New("history is truncated")

// ReadFile calls visit for each record of the history file at path, in the order written, until
// visit returns an error. The record is overwritten after the call; its strings stay valid.
func ReadFile(path string, visit func(*Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	err = readRecords(file, visit)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = ErrTruncated
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func readRecords(input io.Reader, visit func(*Record) error) error {
	header := make([]byte, len(fileHeader))
	if _, err := io.ReadFull(input, header); err != nil {
		return err
	}
	if string(header) != fileHeader {
		return fmt.Errorf("header is %q, expected %q", header, fileHeader)
	}
	stream := bufio.NewReader(s2.NewReader(input, s2.ReaderMaxBlockSize(blockBytes)))
	buffer := make([]byte, maxRecordBytes)
	var decoder codec
	var record Record
	for {
		if _, err := io.ReadFull(stream, buffer[:lengthBytes]); err != nil {
			return err
		}
		encoded := buffer[:binary.BigEndian.Uint16(buffer)]
		if len(encoded) == 0 {
			if _, err := stream.ReadByte(); !errors.Is(err, io.EOF) {
				return errors.New("data follows the end marker")
			}
			return nil
		}
		if _, err := io.ReadFull(stream, encoded); err != nil {
			return err
		}
		if err := decoder.decodeRecord(encoded, &record); err != nil {
			return err
		}
		if err := visit(&record); err != nil {
			return err
		}
	}
}
