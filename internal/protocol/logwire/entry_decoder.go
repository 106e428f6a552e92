package logwire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The numbers of the fields that hold the messages which an EntryDecoder reuses.
const (
	entryBatchesField          = 4
	batchCommandsField         = 2
	commandCallerField         = 2
	commandRequestField        = 3
	requestIDField             = 2
	requestTransactionField    = 3
	requestAcquireField        = 4
	requestReleaseField        = 5
	requestRenewalField        = 6
	transactionConditionsField = 1
	transactionOperationsField = 2
)

// maxReusedMessageCount bounds the messages of one type that an EntryDecoder keeps, and that the collector scans.
const maxReusedMessageCount = 2048

// maxReusedSessionIDCount bounds the memory that each reused renewal keeps.
const maxReusedSessionIDCount = 32

// EntryDecoder decodes entries like UnmarshalVTUnsafe, but without allocations for transactions, acquires, releases
// and renewals. It only supplies the messages: the generated code decodes their other fields.
// The zero value is ready for use.
type EntryDecoder struct {
	entry        Entry
	batches      messageArena[CommandBatch]
	commands     messageArena[reusedCommand]
	transactions messageArena[reusedOperation[wire.Request_Transaction, wire.Transaction]]
	acquires     messageArena[reusedOperation[wire.Request_Acquire, wire.Acquire]]
	releases     messageArena[reusedOperation[wire.Request_Release, wire.Release]]
	renewals     messageArena[reusedOperation[wire.Request_RenewSessions, wire.RenewSessions]]
	conditions   messageArena[wire.Condition]
	operations   messageArena[wire.FileOperation]
}

type reusedCommand struct {
	command Command
	caller  Caller
	request wire.Request
	id      wire.RequestId
}

type reusedOperation[Case, Operation any] struct {
	oneofCase Case
	operation Operation
}

type messageArena[Message any] struct {
	messages  []Message
	usedCount int
}

// allocate returns a message with the content of its previous use, if any.
func (a *messageArena[Message]) allocate() *Message {
	if a.usedCount == len(a.messages) {
		a.messages, a.usedCount = make([]Message, min(2*len(a.messages)+1, maxReusedMessageCount)), 0
	}
	a.usedCount++
	return &a.messages[a.usedCount-1]
}

// reclaim returns the used messages, which the caller resets.
func (a *messageArena[Message]) reclaim() []Message {
	used := a.messages[:a.usedCount]
	a.usedCount = 0
	return used
}

// Reset invalidates the last entry, and drops the references to its encoding.
func (d *EntryDecoder) Reset() {
	d.entry = Entry{Batches: truncateSlice(d.entry.Batches)}
	batches, transactions := d.batches.reclaim(), d.transactions.reclaim()
	for index := range batches {
		batches[index] = CommandBatch{Commands: truncateSlice(batches[index].Commands)}
	}
	for index := range transactions {
		used := &transactions[index].operation
		*used = wire.Transaction{Conditions: truncateSlice(used.Conditions), Operations: truncateSlice(used.Operations)}
	}
	renewals := d.renewals.reclaim()
	for index := range renewals {
		used := &renewals[index].operation
		ids := used.SessionIds[:0]
		if cap(ids) > maxReusedSessionIDCount {
			ids = nil
		}
		*used = wire.RenewSessions{SessionIds: ids}
	}
	clear(d.commands.reclaim())
	clear(d.acquires.reclaim())
	clear(d.releases.reclaim())
	clear(d.conditions.reclaim())
	clear(d.operations.reclaim())
}

func truncateSlice[Message any](messages []*Message) []*Message {
	clear(messages)
	return messages[:0]
}

// Decode returns an entry that points into encoded, and is valid until the next Decode or Reset.
func (d *EntryDecoder) Decode(encoded []byte) (*Entry, error) {
	d.Reset()
	return &d.entry, decodeFields(
		encoded,
		d.entry.UnmarshalVTUnsafe,
		func(number protowire.Number, content []byte) (bool, error) {
			if number != entryBatchesField {
				return false, nil
			}
			batch := d.batches.allocate()
			d.entry.Batches = append(d.entry.Batches, batch)
			return true, d.decodeBatch(batch, content)
		},
	)
}

// decodeFields offers each length-delimited field of encoded to decodeMessage, and passes every other field, and
// those that it declines, to mergeField.
func decodeFields(
	encoded []byte,
	mergeField func([]byte) error,
	decodeMessage func(protowire.Number, []byte) (isDecoded bool, err error),
) (err error) {
	for len(encoded) > 0 && err == nil {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 {
			return mergeField(encoded)
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
		if valueLength < 0 {
			return mergeField(encoded)
		}
		isDecoded := false
		if wireType == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(encoded[tagLength:])
			isDecoded, err = decodeMessage(number, content)
		}
		if !isDecoded {
			err = mergeField(encoded[:tagLength+valueLength])
		}
		encoded = encoded[tagLength+valueLength:]
	}
	return err
}

func (d *EntryDecoder) decodeBatch(batch *CommandBatch, encoded []byte) error {
	return decodeFields(encoded, batch.UnmarshalVTUnsafe, func(number protowire.Number, content []byte) (bool, error) {
		if number != batchCommandsField {
			return false, nil
		}
		reused := d.commands.allocate()
		batch.Commands = append(batch.Commands, &reused.command)
		return true, d.decodeCommand(reused, content)
	})
}

func (d *EntryDecoder) decodeCommand(reused *reusedCommand, encoded []byte) error {
	return decodeFields(
		encoded,
		reused.command.UnmarshalVTUnsafe,
		func(number protowire.Number, content []byte) (bool, error) {
			switch number {
			case commandCallerField:
				reused.command.Caller = &reused.caller
				return true, reused.caller.UnmarshalVTUnsafe(content)
			case commandRequestField:
				reused.command.Request = &reused.request
				return true, d.decodeRequest(reused, content)
			default:
				return false, nil
			}
		},
	)
}

func (d *EntryDecoder) decodeRequest(reused *reusedCommand, encoded []byte) error {
	request := &reused.request
	return decodeFields(
		encoded,
		request.UnmarshalVTUnsafe,
		func(number protowire.Number, content []byte) (bool, error) {
			switch {
			case number == requestIDField:
				request.Id = &reused.id
				return true, reused.id.UnmarshalVTUnsafe(content)
			case request.Operation != nil:
				return false, nil
			case number == requestAcquireField:
				acquire := d.acquires.allocate()
				request.Operation, acquire.oneofCase.Acquire = &acquire.oneofCase, &acquire.operation
				return true, acquire.operation.UnmarshalVTUnsafe(content)
			case number == requestReleaseField:
				release := d.releases.allocate()
				request.Operation, release.oneofCase.Release = &release.oneofCase, &release.operation
				return true, release.operation.UnmarshalVTUnsafe(content)
			case number == requestRenewalField:
				renewal := d.renewals.allocate()
				request.Operation, renewal.oneofCase.RenewSessions = &renewal.oneofCase, &renewal.operation
				return true, renewal.operation.UnmarshalVTUnsafe(content)
			case number == requestTransactionField:
				transaction := d.transactions.allocate()
				request.Operation, transaction.oneofCase.Transaction = &transaction.oneofCase, &transaction.operation
				return true, d.decodeTransaction(&transaction.operation, content)
			default:
				return false, nil
			}
		},
	)
}

func (d *EntryDecoder) decodeTransaction(transaction *wire.Transaction, encoded []byte) error {
	return decodeFields(
		encoded,
		transaction.UnmarshalVTUnsafe,
		func(number protowire.Number, content []byte) (bool, error) {
			switch number {
			case transactionConditionsField:
				condition := d.conditions.allocate()
				transaction.Conditions = append(transaction.Conditions, condition)
				return true, condition.UnmarshalVTUnsafe(content)
			case transactionOperationsField:
				operation := d.operations.allocate()
				transaction.Operations = append(transaction.Operations, operation)
				return true, operation.UnmarshalVTUnsafe(content)
			default:
				return false, nil
			}
		},
	)
}
