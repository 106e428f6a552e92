package frontend

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Decoding can allocate 40 times the size of a frame, so a large frame is measured first.
const (
	maxTransactionFields = wire.MaxTransactionConditions + wire.MaxTransactionOperations
	// maxOtherFieldBytes holds the largest valid request that is not a transaction, a full renewal.
	maxOtherFieldBytes = 16 * wire.MaxRenewedSessions
)

var (
	requestFields          = (&wire.Request{}).ProtoReflect().Descriptor().Fields()
	tagFieldNumber         = requestFields.ByName("tag").Number()
	transactionFieldNumber = requestFields.ByName("transaction").Number()
)

// decodeRequest returns a request that shares no memory with frame. After an error only its tag is
// meaningful, and is 0 if unknown.
func decodeRequest(frame []byte) (*wire.Request, *wire.Error) {
	if len(frame) > gateway.SmallMessageBytes {
		if tag, err := measureRequest(frame); err != nil {
			return &wire.Request{Tag: tag}, err
		}
	}
	request := &wire.Request{}
	if err := request.UnmarshalVT(frame); err != nil {
		return request, newMalformedError(err)
	}
	if request.Tag == 0 {
		return request, wire.NewError(wire.Code_INVALID_ARGUMENT, "the request tag must not be 0")
	}
	return request, nil
}

func newMalformedError(cause error) *wire.Error {
	return wire.NewError(wire.Code_INVALID_ARGUMENT, "malformed request: %v", cause)
}

// measureRequest checks, without allocating, that decoding frame takes bounded memory.
func measureRequest(frame []byte) (tag uint64, err *wire.Error) {
	var transactionFieldCount, otherBytes int
	for len(frame) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(frame)
		if fieldBytes < 0 {
			return tag, newMalformedError(protowire.ParseError(fieldBytes))
		}
		_, _, keyBytes := protowire.ConsumeTag(frame)
		switch {
		case number == tagFieldNumber && wireType == protowire.VarintType:
			tag, _ = protowire.ConsumeVarint(frame[keyBytes:])
		case number == transactionFieldNumber && wireType == protowire.BytesType:
			transaction, _ := protowire.ConsumeBytes(frame[keyBytes:])
			count, err := countFields(transaction)
			if err != nil {
				return tag, newMalformedError(err)
			}
			transactionFieldCount += count
		default:
			otherBytes += fieldBytes
		}
		frame = frame[fieldBytes:]
	}
	if transactionFieldCount > maxTransactionFields {
		return tag, wire.NewError(wire.Code_TOO_LARGE, "the transaction has %d conditions and operations, limit %d", transactionFieldCount, maxTransactionFields)
	}
	if otherBytes > maxOtherFieldBytes {
		return tag, wire.NewError(wire.Code_TOO_LARGE, "the request has %d bytes outside a transaction, limit %d", otherBytes, maxOtherFieldBytes)
	}
	return tag, nil
}

func countFields(message []byte) (count int, err error) {
	for ; len(message) > 0; count++ {
		_, _, fieldBytes := protowire.ConsumeField(message)
		if fieldBytes < 0 {
			return 0, protowire.ParseError(fieldBytes)
		}
		message = message[fieldBytes:]
	}
	return count, nil
}
