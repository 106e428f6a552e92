package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/rookline/lockcell/internal/kv"
	"github.com/rookline/lockcell/internal/state"
)

// Write streams a backup of view, which must not change during the call, to w.
func Write(ctx context.Context, w io.Writer, view kv.Reader) error {
	position, err := state.ReadPosition(view)
	if err != nil {
		return err
	}
	checksum := sha256.New()
	// The buffer keeps its first error and returns it from every later call.
	output := bufio.NewWriterSize(io.MultiWriter(checksum, w), bufferBytes)
	_, _ = output.WriteString(magic)
	_ = binary.Write(output, binary.BigEndian, fileHeader{FormatVersion, position.Format, position.Revision, position.Index})
	iterator, err := view.NewIterator(nil, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(writeRecords(ctx, output, iterator), iterator.Close()); err != nil {
		return err
	}
	_ = output.WriteByte(0)
	if err := output.Flush(); err != nil {
		return err
	}
	_, err = w.Write(checksum.Sum(nil))
	return err
}

func writeRecords(ctx context.Context, output *bufio.Writer, iterator kv.Iterator) error {
	for exists := iterator.First(); exists && ctx.Err() == nil; exists = iterator.Next() {
		key := iterator.Key()
		value, err := iterator.Value()
		if err != nil {
			return err
		}
		if len(key)+len(value) > maxRecordBytes {
			return fmt.Errorf("record %q exceeds the limit of %d bytes", key, maxRecordBytes)
		}
		prefix := binary.AppendUvarint(output.AvailableBuffer(), uint64(len(key))+1)
		_, _ = output.Write(append(binary.AppendUvarint(prefix, uint64(len(value))), key...))
		if _, err := output.Write(value); err != nil {
			return err
		}
	}
	return ctx.Err()
}
