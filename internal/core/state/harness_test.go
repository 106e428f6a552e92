package state

import (
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const testGatewayNonce = 7

// harness applies entries to a Machine as a replica does.
type harness struct {
	*Machine
	t require.TestingT
	// events collects the events of all entries.
	events []*wire.Event
}

// newHarness returns an initialized machine on an in-memory store.
func newHarness(t require.TestingT, floor uint64) *harness {
	h := openHarness(t, kv.NewMemoryStore(), txn.DefaultBounds)
	h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: floor}})
	return h
}

func openHarness(t require.TestingT, store kv.Store, testBounds txn.Bounds) *harness {
	machine, err := Open(store)
	require.NoError(t, err)
	machine.tx.Bounds = testBounds
	return &harness{Machine: machine, t: t}
}

func (h *harness) reopen() { h.Machine = openHarness(h.t, h.store, h.tx.Bounds).Machine }

// applyLogEntries decodes bodies without copying and overwrites the encoded bytes afterwards, which
// exposes anything that the machine or its output retains.
func (h *harness) applyLogEntries(bodies ...*logwire.Entry) Output {
	var entries []Entry
	for index, body := range bodies {
		encoded, decoded := wire.AppendMessage(nil, body), new(logwire.Entry)
		defer clear(encoded)
		require.NoError(h.t, decoded.UnmarshalVTUnsafe(encoded))
		entries = append(entries, Entry{Index: h.Position().Index + uint64(index) + 1, Term: 1, Body: decoded})
	}
	output, err := h.Apply(entries, testGatewayNonce)
	require.NoError(h.t, err)
	h.events = append(h.events, output.Events.NewMessages()...)
	return output
}

func (h *harness) applyLogEntry(body *logwire.Entry) (responses []*wire.Response) {
	for _, result := range h.applyLogEntries(body).Results {
		responses = append(responses, result.Response)
	}
	return responses
}

func (h *harness) advanceClock(duration time.Duration) {
	h.applyLogEntry(&logwire.Entry{ClockAdvanceNs: int64(duration)})
}

// completeDueWork returns the number of entries that it took.
func (h *harness) completeDueWork() (entryCount int) {
	for ; h.Position().HasDueWork; entryCount++ {
		h.advanceClock(0)
	}
	return entryCount
}

func (h *harness) submitRequest(request *wire.Request) *wire.Response {
	return h.applyLogEntry(newLogEntry(nil, request))[0]
}

func (h *harness) requireSuccess(requests ...*wire.Request) *wire.Response {
	responses := h.applyLogEntry(newLogEntry(nil, requests...))
	for _, response := range responses {
		require.Nil(h.t, response.Error)
	}
	return responses[len(responses)-1]
}

func (h *harness) openSession(name string) uint64 {
	return h.requireSuccess(newRequest(&wire.CreateSession{Name: name})).GetSession().Id
}

// cycleLock acquires and releases a lock, and returns the sequencer.
func (h *harness) cycleLock(path string, sessionID uint64) uint64 {
	sequencer := h.requireSuccess(newRequest(&wire.Acquire{Path: path, SessionId: sessionID})).GetAcquire().Sequencer
	h.requireSuccess(newRequest(&wire.Release{Path: path, SessionId: sessionID, Sequencer: sequencer}))
	return sequencer
}

func ignoreRecord(_, _ []byte) error { return nil }

// getDigest also requires that the records match the incremental digest.
func (h *harness) getDigest() uint64 {
	require.NoError(h.t, h.VerifyRecords(ignoreRecord))
	require.NoError(h.t, h.Damage())
	digest, err := ComputeDigest(h.store)
	require.NoError(h.t, err)
	return digest
}

func (h *harness) countKeys(kind byte) (keyCount int) {
	require.NoError(h.t, codec.ScanPrefix(h.store, []byte{kind}, func(_, _ []byte) error {
		keyCount++
		return nil
	}))
	return keyCount
}

func newLogEntry(caller *logwire.Caller, requests ...*wire.Request) *logwire.Entry {
	batch := &logwire.CommandBatch{GatewayNonce: testGatewayNonce}
	for index, request := range requests {
		batch.Commands = append(batch.Commands,
			&logwire.Command{Token: uint64(index), Caller: caller, Request: request})
	}
	return &logwire.Entry{Batches: []*logwire.CommandBatch{batch}}
}

// newRequest wraps operation in the field of Request that has its type.
func newRequest(operation proto.Message) *wire.Request {
	request := new(wire.Request)
	fields := request.ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == operation.ProtoReflect().Descriptor() {
			proto.Merge(request.ProtoReflect().Mutable(field).Message().Interface(), operation)
		}
	}
	return request
}

func newPutRequest(path string, content []byte) *wire.Request {
	return newRequest(&wire.Transaction{Operations: []*wire.FileOperation{{
		Kind: wire.FileOperation_PUT, Path: path, Content: content,
	}}})
}

func newDeleteRequest(path string) *wire.Request {
	return newRequest(
		&wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_DELETE, Path: path}}})
}

// formatMessage removes the random spaces that prototext inserts.
func formatMessage(source proto.Message) string {
	return strings.Join(strings.Fields(prototext.MarshalOptions{}.Format(source)), " ")
}

func formatMessages[Message proto.Message](messages []Message) (lines []string) {
	for _, source := range messages {
		lines = append(lines, formatMessage(source))
	}
	return lines
}

// readEvents is Machine.ReadEvents with decoded events.
func readEvents(m *Machine, afterRevision uint64, maxEvents int) (events []*wire.Event, cursor uint64, err error) {
	records, cursor, err := m.ReadEvents(afterRevision, maxEvents)
	return records.NewMessages(), cursor, err
}
