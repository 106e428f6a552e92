package history

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

type nopCloser struct{ io.Writer }

func (nopCloser) Close() error { return nil }

func encodeHistory(t require.TestingT, write func(*Writer)) []byte {
	var encoded bytes.Buffer
	writer := NewWriter(nopCloser{&encoded})
	write(writer)
	require.NoError(t, writer.Close())
	return encoded.Bytes()
}

func decodeHistory(encoded []byte) (records []Record, err error) {
	err = readRecords(bytes.NewReader(encoded), func(record *Record) error {
		records = append(records, *record)
		return nil
	})
	return records, err
}

func TestEveryFieldRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Make[Record](), 1, 20).Draw(t, "records")
		actual, err := decodeHistory(encodeHistory(t, func(writer *Writer) {
			for index := range expected {
				r := &expected[index]
				r.Kind, r.Class, r.Outcome = r.Kind%(kindLimit-1)+1, r.Class%ClassLimit, r.Outcome%outcomeLimit
				r.Intended, r.Sent, r.Completed = r.Intended/8, r.Sent/8, r.Completed/8 // within 36 years of boot
				writer.Write(r)
			}
		}))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestDamagedHistoryIsAnError(t *testing.T) {
	encoded := encodeHistory(t, func(writer *Writer) { writer.Write(&Record{Kind: KindGet, Path: "/file", Completed: time.Hour}) })
	for index := range encoded {
		_, err := decodeHistory(encoded[:index])
		require.Error(t, err, "truncated to %d bytes", index)
		altered := bytes.Clone(encoded)
		altered[index] ^= 1
		_, err = decodeHistory(altered)
		require.Error(t, err, "byte %d altered", index)
	}
	_, err := decodeHistory(append(encoded, 0))
	require.ErrorContains(t, err, "follows the end marker")
}

func TestOversizedRecordLeavesHistoryIncomplete(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	writer, err := Create(path)
	require.NoError(t, err)
	writer.Write(&Record{Kind: KindGet, Path: strings.Repeat("x", maxRecordBytes)})
	require.ErrorContains(t, writer.Close(), "limit")
	require.ErrorIs(t, ReadFile(path, nil), ErrTruncated)
}

func TestConcurrentWritersKeepTheirOrder(t *testing.T) {
	const workerCount, recordCount = 4, 30000
	records, err := decodeHistory(encodeHistory(t, func(writer *Writer) {
		var group sync.WaitGroup
		for worker := range uint64(workerCount) {
			group.Go(func() {
				for index := range uint64(recordCount) {
					writer.Write(&Record{Kind: KindGet, Worker: worker, Value: index})
				}
			})
		}
		group.Wait()
	}))
	require.NoError(t, err)
	require.Len(t, records, workerCount*recordCount)
	var nextIndexes [workerCount]uint64
	for _, record := range records {
		require.Equal(t, nextIndexes[record.Worker], record.Value)
		nextIndexes[record.Worker]++
	}
}

func TestWriteCallExpandsMessages(t *testing.T) {
	id, checksum := &wire.RequestId{SessionId: 3, Number: 4}, xxhash.Sum64String("text")
	transaction := &wire.Request{Id: id, Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{
		Conditions: []*wire.Condition{{Kind: wire.Condition_SEQUENCER, Path: "/lock", Value: 50}, {Kind: wire.Condition_MODIFY_REVISION, Path: "/b", Value: 8}},
		Operations: []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: "/a", Content: []byte("text")}, {Kind: wire.FileOperation_DELETE, Path: "/b"}},
	}}}
	describeTransaction := func(code wire.Code, revision uint64, flags Flags) []Record {
		put := Record{Code: code, Revision: revision, Flags: flags, RequestID: hashRequestID(id), LockPath: "/lock", Sequencer: 50}
		deletion := put
		put.Kind, put.Class, put.Path, put.Checksum, put.Size = KindPut, ClassWrite, "/a", checksum, 4
		deletion.Kind, deletion.Path, deletion.Flags = KindDelete, "/b", flags|FlagContinuation
		deletion.Condition, deletion.ConditionRevision = wire.Condition_MODIFY_REVISION, 8
		return []Record{put, deletion}
	}
	for name, c := range map[string]struct {
		request  *wire.Request
		response *wire.Response
		expected []Record
	}{
		"transaction":            {transaction, &wire.Response{Revision: 9, Deduplicated: true}, describeTransaction(0, 9, FlagDeduplicated)},
		"unanswered transaction": {transaction, nil, describeTransaction(wire.Code_OUTCOME_UNKNOWN, 0, FlagAmbiguous)},
		"get hashes the received content": {
			&wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/a"}}},
			&wire.Response{Result: &wire.Response_File{File: &wire.File{Info: &wire.FileInfo{Checksum: 1, ModifyRevision: 9}, Content: []byte("text")}}},
			[]Record{{Kind: KindGet, Class: ClassWrite, Path: "/a", Checksum: checksum, Size: 4, ModifyRevision: 9}},
		},
		"listing": {
			&wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: &wire.ListDirectory{Path: "/"}}},
			&wire.Response{Result: &wire.Response_Directory{Directory: &wire.Directory{Entries: []*wire.DirectoryEntry{
				{Name: "d", IsDirectory: true}, {Name: "a", Info: &wire.FileInfo{Checksum: 1}},
			}}}},
			[]Record{{Kind: KindGet, Class: ClassWrite, Path: "/a", Checksum: 1}},
		},
		"shared acquire": {
			&wire.Request{Operation: &wire.Request_Acquire{Acquire: &wire.Acquire{Path: "/lock", SessionId: 3, Mode: wire.LockMode_SHARED}}},
			&wire.Response{Result: &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: 50}}},
			[]Record{{Kind: KindAcquire, Class: ClassWrite, Path: "/lock", Session: 3, Sequencer: 50, Flags: FlagShared}},
		},
		"cancellation": {
			&wire.Request{Operation: &wire.Request_CancelAcquire{CancelAcquire: &wire.CancelAcquire{Path: "/lock", SessionId: 3, AcquireId: id}}},
			&wire.Response{},
			[]Record{{Kind: KindCancelAcquire, Class: ClassWrite, Path: "/lock", Session: 3, Value: hashRequestID(id)}},
		},
		"renewal": {
			&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{SessionIds: []uint64{3, 4}}}},
			&wire.Response{Result: &wire.Response_Renew{Renew: &wire.RenewResult{EndedSessionIds: []uint64{3}}}},
			[]Record{
				{Kind: KindRenewSession, Class: ClassWrite, Session: 3, Code: wire.Code_SESSION_EXPIRED},
				{Kind: KindRenewSession, Session: 4, Flags: FlagContinuation},
			},
		},
		"request without a model": {&wire.Request{Operation: &wire.Request_Ping{}}, &wire.Response{}, []Record{{Kind: KindMeasurement, Class: ClassWrite}}},
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := decodeHistory(encodeHistory(t, func(writer *Writer) { writer.WriteCall(Record{Class: ClassWrite}, c.request, c.response) }))
			require.NoError(t, err)
			require.Equal(t, c.expected, actual)
		})
	}
}

func TestLoadRunRejectsBadInput(t *testing.T) {
	for content, expectedError := range map[string]string{
		`{"format_version": 2}`:                                  "format version 2",
		`{"format_version": 1`:                                   "decode",
		`{"format_version": 1, "files": [{"path": "../other"}]}`: "outside the output directory",
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, RunFileName), []byte(content), 0o644))
		_, err := LoadRun(directory)
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(new(codec).appendRecord(nil, &Record{Kind: KindPut, Path: "/a", LockPath: "/lock", Sent: 5, Completed: 9}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected, actual Record
		if new(codec).decodeRecord(encoded, &expected) == nil {
			require.NoError(t, new(codec).decodeRecord(new(codec).appendRecord(nil, &expected), &actual))
			require.Equal(t, expected, actual)
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	writer := NewWriter(nopCloser{io.Discard})
	record := Record{Kind: KindGet, Worker: 17, Path: "/drill/files/123/456789", Replica: "replica3", Size: 400}
	for index := uint64(0); b.Loop(); index++ {
		record.Completed = time.Hour + time.Duration(index)*time.Microsecond
		record.Sent, record.Checksum = record.Completed-time.Millisecond, index*0x9e3779b97f4a7c15
		record.Revision, record.ModifyRevision, record.CreateRevision = 1<<50+index, 1<<50, 1<<50
		writer.Write(&record)
	}
	require.NoError(b, writer.Close())
}

func TestWriteCallRecordsEachReleaseOfABatch(t *testing.T) {
	request := &wire.Request{Operation: &wire.Request_ReleaseShards{ReleaseShards: &wire.ReleaseShards{
		Path: "/g", SessionId: 5, Grants: []*wire.ShardGrant{{Index: 1, Sequencer: 7}, {Index: 2, Sequencer: 8}},
	}}}
	actual, err := decodeHistory(encodeHistory(t, func(writer *Writer) { writer.WriteCall(Record{}, request, &wire.Response{Revision: 9}) }))
	require.NoError(t, err)
	require.Equal(t, []Record{
		{Kind: KindRelease, Path: "/g/shards/1", Session: 5, Sequencer: 7, Code: wire.Code_OUTCOME_UNKNOWN},
		{Kind: KindRelease, Path: "/g/shards/2", Session: 5, Sequencer: 8, Code: wire.Code_OUTCOME_UNKNOWN, Flags: FlagContinuation},
	}, actual)
}
