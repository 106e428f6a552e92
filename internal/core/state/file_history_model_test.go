package state

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

var historySeedCount = flag.Int("history-seed-count", 12, "number of seeds of TestFileHistoryMatchesTheModel")

// The paths include siblings that sort between a file and its children.
var (
	historyFilePaths = []string{"/a", "/a-b", "/a/b", "/a/b-c", "/a/b/c", "/a/b/d", "/a/e", "/f/g", "/f/h/i", "/j"}
	historyTreePaths = []string{"/", "/a", "/a/b", "/f", "/a/b/c"}
)

// pastState holds the permanent files at one revision.
type pastState struct {
	revision   uint64
	timeUnixUs int64
	files      map[string]*wire.FileEntry
}

// historyModel keeps every state and version of a random log, and compares the reads of the history with them.
type historyModel struct {
	t      *testing.T
	h      *harness
	random *rand.Rand
	// isLossy permits retentions, purges, disk pressure and long pauses. Otherwise nothing may be evicted.
	isLossy    bool
	timeUnixUs int64
	states     []pastState
	versions   []*wire.FileVersion
	// startRevision is that of the upgrade to format 6.
	startRevision uint64
	outcomeCounts map[wire.Code]int
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func (m *historyModel) applyEntry(entry *logwire.Entry) []*wire.Response {
	m.timeUnixUs += m.random.Int64N(3) * 1000
	entry.TimeUnixUs = m.timeUnixUs
	return m.h.applyLogEntry(entry)
}

func (m *historyModel) getNewestState() pastState { return m.states[len(m.states)-1] }

func (m *historyModel) drawTransaction(sessionID uint64) *wire.Request {
	transaction := new(wire.Transaction)
	for _, index := range m.random.Perm(len(historyFilePaths))[:1+m.random.IntN(3)] {
		operation := &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: historyFilePaths[index]}
		if m.random.IntN(4) > 0 {
			operation.Kind = wire.FileOperation_PUT
			repeatCount := m.random.IntN(4) * m.random.IntN(30)
			operation.Content = []byte(strings.Repeat(fmt.Sprint(m.random.Uint32()), repeatCount))
			operation.EphemeralSessionId = drawElement(m.random, sessionID, 0, 0, 0, 0, 0, 0)
		}
		transaction.Operations = append(transaction.Operations, operation)
	}
	return newRequest(transaction)
}

func (m *historyModel) writeFiles(sessionID uint64) {
	requests := []*wire.Request{m.drawTransaction(sessionID), m.drawTransaction(sessionID)}[:1+m.random.IntN(2)]
	caller := &logwire.Caller{Principal: drawElement(m.random, "first", "second"), Operator: true}
	entry := newLogEntry(caller, requests...)
	if m.isLossy && m.random.IntN(30) == 0 {
		entry.MaxFileHistoryBytes = drawElement[uint64](m.random, 1, 3000, 20_000)
		entry.DiskPressure = logwire.DiskPressure(m.random.IntN(4) / 3)
	}
	for index, response := range m.applyEntry(entry) {
		if response.Error == nil {
			m.recordTransaction(requests[index].GetTransaction(), response, caller.Principal)
		}
	}
}

func (m *historyModel) recordTransaction(transaction *wire.Transaction, response *wire.Response, principal string) {
	files := maps.Clone(m.getNewestState().files)
	for index, operation := range transaction.Operations {
		version := &wire.FileVersion{
			Path: operation.Path, Revision: response.Revision, TimeUnixUs: m.timeUnixUs, Principal: principal,
			Type: wire.Event_FILE_DELETED,
		}
		existed := files[operation.Path] != nil
		delete(files, operation.Path)
		if info := response.GetTransaction().Files[index]; info.ModifyRevision != 0 && info.EphemeralSessionId == 0 {
			files[operation.Path] = &wire.FileEntry{Path: operation.Path, Info: info, Content: operation.Content}
			version.Type, version.Size, version.Checksum = wire.Event_FILE_CREATED, info.Size, info.Checksum
			if existed {
				version.Type = wire.Event_FILE_MODIFIED
			}
		}
		if existed || files[operation.Path] != nil {
			m.versions = append(m.versions, version)
		}
	}
	m.states = append(m.states, pastState{response.Revision, m.timeUnixUs, files})
}

// changeHistory evicts, or changes what will be evicted.
func (m *historyModel) changeHistory() {
	path := drawElement(m.random, historyTreePaths...)
	var operation proto.Message
	switch m.random.IntN(6) {
	case 0:
		operation = &wire.PurgeHistory{Path: path, Recursive: path == "/" || m.random.IntN(2) == 0}
	case 1:
		operation = &wire.SetHistoryRetention{Path: path, Remove: true}
	case 2:
		pause := drawElement(m.random, time.Minute, time.Hour, 25*time.Hour)
		m.timeUnixUs += pause.Microseconds()
		m.applyEntry(&logwire.Entry{ClockAdvanceNs: int64(pause)})
		return
	default:
		operation = &wire.SetHistoryRetention{
			Path: path, DurationSeconds: new(drawElement[uint64](m.random, 0, 60, 3600, 3600, 200_000, 200_000)),
			MaxBytes: new(drawElement[uint64](m.random, 0, 2000, 8000, 8000, 1<<20, 1<<20)),
		}
	}
	require.Nil(m.t, m.applyEntry(newLogEntry(nil, newRequest(operation)))[0].Error)
}

// skipRevisions performs a cold start or a restore.
func (m *historyModel) skipRevisions() {
	floor := m.h.Position().Revision + 1000
	if m.random.IntN(2) == 0 {
		m.applyEntry(&logwire.Entry{ColdStartFloor: floor})
	} else {
		require.NoError(m.t, PrepareRestore(m.h.store))
		m.h.reopen()
		m.applyEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: floor}})
	}
	skipped := m.h.Read(newRequest(&wire.GetFile{Path: "/j", At: wire.NewRevisionPoint(floor - 1)}), nil)
	require.Equal(m.t, wire.Code_HISTORY_COMPACTED, skipped.Error.GetCode())
}

// drawPoint returns a recent state, and a point that selects it.
func (m *historyModel) drawPoint() (pastState, *wire.Point) {
	index := len(m.states) - 1 - m.random.IntN(1+m.random.IntN(len(m.states)))/drawElement(m.random, 1, 8)
	past := m.states[index]
	if m.random.IntN(2) == 0 {
		return past, wire.NewRevisionPoint(past.revision)
	}
	for ; index < len(m.states) && m.states[index].timeUnixUs == past.timeUnixUs; index++ {
		past = m.states[index]
	}
	return past, &wire.Point{Position: &wire.Point_TimeUnixUs{TimeUnixUs: past.timeUnixUs}}
}

// read returns nil if the oldest of the request's states is no longer retained.
func (m *historyModel) read(operation proto.Message, oldest pastState) *wire.Response {
	response := m.h.Read(newRequest(operation), nil)
	code := response.Error.GetCode()
	m.outcomeCounts[code]++
	if code != wire.Code_HISTORY_COMPACTED {
		require.Contains(m.t, []wire.Code{0, wire.Code_NOT_FOUND}, code, "%v: %v", operation, response.Error)
		return response
	}
	require.True(m.t, m.isLossy || oldest.revision <= m.startRevision, "%v: %v", operation, response.Error)
	require.Contains(m.t, response.Error.Message, fmt.Sprint("from revision ", response.Error.OldestRevision))
	return nil
}

func (m *historyModel) checkFiles() {
	past, point := m.drawPoint()
	path := drawElement(m.random, historyFilePaths...)
	if response := m.read(&wire.GetFile{Path: path, At: point}, past); response != nil {
		expected := past.files[path]
		require.Equal(m.t, formatMessage(expected.GetInfo()), formatMessage(response.GetFile().GetInfo()), path)
		require.Equal(m.t, string(expected.GetContent()), string(response.GetFile().GetContent()))
		point = wire.NewRevisionPoint(response.Revision) // The revision of a time holds for other paths too.
	}
	if response := m.read(&wire.GetFiles{Paths: historyFilePaths[2:6], At: point}, past); response != nil {
		for _, actual := range response.GetFiles().Files {
			expected := cmp.Or(past.files[actual.Path], &wire.FileEntry{Path: actual.Path})
			require.Equal(m.t, formatMessage(expected), formatMessage(actual))
		}
	}
}

func (m *historyModel) checkListing() {
	past, point := m.drawPoint()
	request := &wire.ListDirectory{
		Path: drawElement(m.random, historyTreePaths...), Recursive: m.random.IntN(2) == 0, At: point,
		PageSize: m.random.Uint32N(4),
	}
	var expected, actual []*wire.DirectoryEntry
	for _, path := range slices.Sorted(maps.Keys(past.files)) {
		name, isBelow := strings.CutPrefix(path, wire.GetChildPrefix(request.Path))
		if directory, _, isNested := strings.Cut(name, "/"); isBelow && isNested && !request.Recursive {
			expected = append(expected, &wire.DirectoryEntry{Name: directory, IsDirectory: true})
		} else if isBelow {
			expected = append(expected, &wire.DirectoryEntry{Name: name, Info: past.files[path].Info})
		}
	}
	for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
		response := m.read(request, past)
		if response == nil {
			require.True(m.t, isFirst)
			return
		}
		actual = append(actual, response.GetDirectory().Entries...)
		request.PageToken, request.At = response.GetDirectory().NextPageToken, wire.NewRevisionPoint(response.Revision)
	}
	require.Equal(m.t, slices.Compact(formatMessages(expected)), formatMessages(actual), request)
}

func isSelected(path, selectedPath string, isRecursive bool) bool {
	return path == selectedPath || isRecursive && strings.HasPrefix(path, wire.GetChildPrefix(selectedPath))
}

func (m *historyModel) checkChanges() {
	request := &wire.ListChanges{Path: drawElement(m.random, historyTreePaths...), PageSize: m.random.Uint32N(4)}
	request.Recursive = request.Path == "/" || m.random.IntN(4) > 0
	var from, to pastState
	from, request.From = m.drawPoint()
	to, request.To = m.drawPoint()
	var expected, actual []*wire.FileChange
	for _, path := range historyFilePaths {
		if isSelected(path, request.Path, request.Recursive) && from.files[path] != to.files[path] {
			expected = append(expected,
				&wire.FileChange{Path: path, From: from.files[path].GetInfo(), To: to.files[path].GetInfo()})
		}
	}
	for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
		response := m.read(request, pastState{revision: min(from.revision, to.revision)})
		if response == nil {
			return
		}
		page := response.GetChanges()
		actual, request.PageToken = append(actual, page.Changes...), page.NextPageToken
		request.From, request.To = wire.NewRevisionPoint(page.FromRevision), wire.NewRevisionPoint(page.ToRevision)
	}
	require.Equal(m.t, formatMessages(expected), formatMessages(actual), request)
}

// checkVersions requires every version after the oldest revision, and no version that never existed.
func (m *historyModel) checkVersions() {
	request := &wire.ListVersions{Path: drawElement(m.random, historyTreePaths...), PageSize: m.random.Uint32N(40)}
	request.Recursive = request.Path == "/" || m.random.IntN(2) == 0
	var actual []*wire.FileVersion
	var oldestRevision uint64
	for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
		page := m.read(request, pastState{}).GetVersions()
		actual, request.PageToken = append(actual, page.Versions...), page.NextPageToken
		oldestRevision = page.OldestRevision
	}
	for _, version := range slices.SortedFunc(slices.Values(m.versions), func(a, b *wire.FileVersion) int {
		return cmp.Or(cmp.Compare(b.Revision, a.Revision), cmp.Compare(a.Path, b.Path))
	}) {
		switch {
		case len(actual) > 0 && actual[0].Revision == version.Revision && actual[0].Path == version.Path:
			if actual[0].TimeUnixUs == 0 {
				require.LessOrEqual(m.t, version.Revision, oldestRevision)
				require.Equal(m.t, version.Checksum, actual[0].Checksum)
			} else {
				require.True(m.t, proto.Equal(version, actual[0]), "%v, expected %v", actual[0], version)
			}
			actual = actual[1:]
		case isSelected(version.Path, request.Path, request.Recursive):
			require.LessOrEqual(m.t, version.Revision, oldestRevision, "%v is missing", version)
		}
	}
	require.Empty(m.t, actual)
}

// runHistoryModel returns the digest of the last state. reopenInterval changes no result.
func runHistoryModel(t *testing.T, seed uint64, reopenInterval int, outcomeCounts map[wire.Code]int) uint64 {
	t.Helper()
	m := &historyModel{
		t: t, h: openHarness(t, kv.NewMemoryStore(), txn.DefaultBounds), random: rand.New(rand.NewPCG(seed, 0)),
		isLossy: seed%4 > 0, timeUnixUs: 1 << 50, outcomeCounts: outcomeCounts,
	}
	m.applyEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 100, StateFormat: wire.StateFormat5}})
	m.states = []pastState{{m.h.Position().Revision, m.timeUnixUs, map[string]*wire.FileEntry{}}}
	sessionID := m.h.openSession("")
	for range 10 {
		m.writeFiles(sessionID)
	}
	m.timeUnixUs++
	m.applyEntry(&logwire.Entry{StateFormat: wire.StateFormat6})
	m.startRevision = m.h.Position().Revision
	for step := range 300 {
		switch percentile := m.random.IntN(100); {
		case percentile < 1:
			m.skipRevisions()
		case percentile < 4:
			sessionID = m.h.openSession("")
		case percentile < 14 && m.isLossy:
			m.changeHistory()
		default:
			m.writeFiles(sessionID)
		}
		if step%reopenInterval == 0 {
			m.h.getDigest()
			m.h.reopen()
		}
		drawElement(m.random, m.checkFiles, m.checkFiles, m.checkListing, m.checkChanges, m.checkVersions)()
	}
	return m.h.getDigest()
}

func TestFileHistoryMatchesTheModel(t *testing.T) {
	t.Parallel()
	outcomeCounts := map[wire.Code]int{}
	for seed := range uint64(*historySeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			require.Equal(t, runHistoryModel(t, seed, 7, outcomeCounts), runHistoryModel(t, seed, 1000, outcomeCounts))
		})
	}
	require.Greater(t, outcomeCounts[0], outcomeCounts[wire.Code_HISTORY_COMPACTED])
	require.Positive(t, outcomeCounts[wire.Code_HISTORY_COMPACTED])
}
