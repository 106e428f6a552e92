package zookeeper

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/drill/workload"
)

// Operation codes.
const (
	operationCreate       = 1
	operationDelete       = 2
	operationExists       = 3
	operationGetData      = 4
	operationSetData      = 5
	operationGetChildren  = 8
	operationSync         = 9
	operationPing         = 11
	operationCheck        = 13
	operationMulti        = 14
	operationAddWatch     = 106
	operationCloseSession = -11
	operationError        = -1
)

// Reserved request IDs.
const (
	watchEventID = -1
	pingID       = -2
)

// Error codes.
const (
	codeRolledBack     = -2
	codeConnectionLoss = -4
	codeNoNode         = -101
	codeNodeExists     = -110
	codeSessionExpired = -112
	codeSessionMoved   = -118
)

// Create modes.
const (
	modePersistent          = 0
	modeEphemeralSequential = 3
)

const (
	anyVersion     = -1
	allPermissions = 31
)

var errConnectionLost = errors.New("the connection to ZooKeeper was lost")

func convertCode(code int32) error {
	switch code {
	case 0:
		return nil
	case codeNoNode:
		return workload.ErrNotFound
	case codeNodeExists:
		return workload.ErrExists
	case codeSessionExpired:
		return workload.ErrSessionExpired
	case codeConnectionLoss, codeSessionMoved:
		return errConnectionLost
	default:
		return fmt.Errorf("ZooKeeper returned error code %d", code)
	}
}

// record is a message in Jute, ZooKeeper's big-endian encoding. It implements wire.Message.
type record []byte

func (r record) SizeVT() int { return len(r) }

func (r record) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(r):], r), nil
}

func (r record) appendInt(value int32) record { return binary.BigEndian.AppendUint32(r, uint32(value)) }
func (r record) appendLong(value int64) record {
	return binary.BigEndian.AppendUint64(r, uint64(value))
}

func (r record) appendBytes(value []byte) record {
	return append(r.appendInt(int32(len(value))), value...)
}
func (r record) appendString(value string) record {
	return append(r.appendInt(int32(len(value))), value...)
}

func (r record) appendBool(value bool) record {
	if value {
		return append(r, 1)
	}
	return append(r, 0)
}

// decoder reads a record. Past its end, every value is zero.
type decoder []byte

func (d *decoder) takeBytes(byteCount int) []byte {
	taken := (*d)[:min(max(byteCount, 0), len(*d))]
	*d = (*d)[len(taken):]
	return taken
}

func (d *decoder) readInt() int32 {
	var encoded [4]byte
	copy(encoded[:], d.takeBytes(len(encoded)))
	return int32(binary.BigEndian.Uint32(encoded[:]))
}

func (d *decoder) readLong() int64   { return int64(d.readInt())<<32 | int64(uint32(d.readInt())) }
func (d *decoder) readBytes() []byte { return d.takeBytes(int(d.readInt())) }

func (d *decoder) readStrings() []string {
	var values []string
	for count := d.readInt(); count > 0 && len(*d) > 0; count-- {
		values = append(values, string(d.readBytes()))
	}
	return values
}

type request struct {
	operation int32
	body      record
}

type reply struct {
	err  error
	body decoder
}

func encodePath(path string) record { return make(record, 0, len(path)+16).appendString(path) }

func newCreate(path string, content []byte, mode int32) request {
	body := encodePath(path).appendBytes(content).appendInt(1).appendInt(allPermissions).
		appendString("world").appendString("anyone")
	return request{operationCreate, body.appendInt(mode)}
}

func newSetData(path string, content []byte) request {
	return request{operationSetData, encodePath(path).appendBytes(content).appendInt(anyVersion)}
}

func newDelete(path string) request {
	return request{operationDelete, encodePath(path).appendInt(anyVersion)}
}
func newCheck(path string) request {
	return request{operationCheck, encodePath(path).appendInt(anyVersion)}
}
func newSync(path string) request { return request{operationSync, encodePath(path)} }

// newRead takes operationExists, operationGetData or operationGetChildren.
func newRead(operation int32, path string, setsWatch bool) request {
	return request{operation, encodePath(path).appendBool(setsWatch)}
}

func newMulti(requests ...request) request {
	var body record
	for _, part := range requests {
		body = append(body.appendInt(part.operation).appendBool(false).appendInt(-1), part.body...)
	}
	return request{operationMulti, body.appendInt(-1).appendBool(true).appendInt(-1)}
}

// findMultiFailure returns the index and error of the operation that failed in a multi. If one failed,
// every result is an error result.
func findMultiFailure(body decoder) (int, error) {
	for index := 0; body.readInt() == operationError; index++ {
		body.takeBytes(1 + 4) // the rest of the header
		if code := body.readInt(); code != 0 && code != codeRolledBack {
			return index, convertCode(code)
		}
	}
	return 0, nil
}
