package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/rookline/lockcell/internal/core/lineage"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Write streams a backup of view, which must not change during the call, to w. If the records are
// damaged it returns kv.ErrCorrupt, and the output has no end. genesis is that of the cell.
func Write(ctx context.Context, w io.Writer, view kv.Reader, genesis *peerwire.Genesis) error {
	position, err := state.ReadPosition(view)
	if err != nil {
		return err
	}
	checksum := sha256.New()
	// The buffer keeps its first error and returns it from every later call.
	output := bufio.NewWriterSize(io.MultiWriter(checksum, w), bufferBytes)
	_, _ = output.WriteString(magic)
	writeHeader(output, position, lineage.ListIDs(genesis))
	err = state.VerifyRecords(view, func(key, value []byte) error { return cmp.Or(ctx.Err(), writeRecord(output, key, value)) })
	if err != nil {
		return err
	}
	_ = output.WriteByte(0)
	if err := output.Flush(); err != nil {
		return err
	}
	_, err = w.Write(checksum.Sum(nil))
	return err
}

func writeHeader(output *bufio.Writer, position state.Position, lineageIDs []uint64) {
	_ = binary.Write(output, binary.BigEndian, fileHeader{FormatVersion, position.Format, position.Revision, position.Index})
	_, _ = output.Write(binary.AppendUvarint(nil, uint64(len(lineageIDs))))
	_ = binary.Write(output, binary.BigEndian, lineageIDs)
}

func writeRecord(output *bufio.Writer, key, value []byte) error {
	if len(key)+len(value) > maxRecordBytes {
		return fmt.Errorf("record %q exceeds the limit of %d bytes", key, maxRecordBytes)
	}
	prefix := binary.AppendUvarint(output.AvailableBuffer(), uint64(len(key))+1)
	_, _ = output.Write(append(binary.AppendUvarint(prefix, uint64(len(value))), key...))
	_, err := output.Write(value)
	return err
}
