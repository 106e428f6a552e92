package codec

import (
	"encoding/binary"
	"fmt"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// A record is a fixed sequence of varints and length-prefixed byte strings.

// AppendNumbers appends each of numbers as a varint.
func AppendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// AppendBytes appends the length of data, and then data.
func AppendBytes[Bytes string | []byte](buffer []byte, data Bytes) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// EncodeBool returns 1 for true and 0 for false.
func EncodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// Decoder reads a key or a record. Past the end it returns zero values, and GetError reports it.
type Decoder struct {
	data        []byte
	isTruncated bool
}

// NewDecoder returns a decoder at the start of data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// GetRest returns the bytes that have not been read.
func (d *Decoder) GetRest() []byte { return d.data }

// HasMore reports whether any byte has not been read.
func (d *Decoder) HasMore() bool { return len(d.data) > 0 }

// ReadNumber reads a varint.
func (d *Decoder) ReadNumber() uint64 {
	number, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.data, d.isTruncated = nil, true
		return 0
	}
	d.data = d.data[length:]
	return number
}

// ReadDifference reads a result of binary.AppendVarint.
func (d *Decoder) ReadDifference() uint64 {
	encoded := d.ReadNumber()
	return encoded>>1 ^ -(encoded & 1)
}

// ReadFixed reads a number of a key.
func (d *Decoder) ReadFixed() uint64 {
	if data := d.ReadPrefix(keyNumberBytes); data != nil {
		return binary.BigEndian.Uint64(data)
	}
	return 0
}

// ReadBytes reads a result of AppendBytes, without copying it.
func (d *Decoder) ReadBytes() []byte { return d.ReadPrefix(d.ReadNumber()) }

// ReadPrefix reads length bytes, without copying them.
func (d *Decoder) ReadPrefix(length uint64) (prefix []byte) {
	if length > uint64(len(d.data)) {
		d.data, d.isTruncated = nil, true
		return nil
	}
	prefix, d.data = d.data[:length], d.data[length:]
	return prefix
}

// GetError returns kv.ErrCorrupt, with recordName, if a read has passed the end.
func (d *Decoder) GetError(recordName string) error {
	if d.isTruncated {
		return fmt.Errorf("%w: truncated %s", kv.ErrCorrupt, recordName)
	}
	return nil
}
