package state

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

var historyStartTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func newTimedHarness(t *testing.T) *harness {
	t.Helper()
	return newHarness(t, uint64(historyStartTime.UnixMicro()))
}

func newTimePoint(sinceStart time.Duration) *wire.Point {
	return &wire.Point{Position: &wire.Point_TimeUnixUs{TimeUnixUs: historyStartTime.Add(sinceStart).UnixMicro()}}
}

// putAtTime returns the revision of the write.
func (h *harness) putAtTime(path, content string, sinceStart time.Duration) uint64 {
	entry := newLogEntry(nil, newPutRequest(path, []byte(content)))
	entry.TimeUnixUs = historyStartTime.Add(sinceStart).UnixMicro()
	return h.applyLogEntry(entry)[0].Revision
}

// readPast returns the content, or the name of the error code.
func (h *harness) readPast(path string, at *wire.Point, caller *logwire.Caller) string {
	response := h.Read(newRequest(&wire.GetFile{Path: path, At: at}), caller)
	if response.Error != nil {
		return response.Error.Code.Name()
	}
	return string(response.GetFile().Content)
}

func (h *harness) readRevision(path string, revision uint64) string {
	return h.readPast(path, wire.NewRevisionPoint(revision), nil)
}

func (h *harness) listVersionRevisions(path string, caller *logwire.Caller) (revisions []uint64) {
	response := h.Read(newRequest(&wire.ListVersions{Path: path}), caller)
	require.Nil(h.t, response.Error)
	for _, version := range response.GetVersions().Versions {
		revisions = append(revisions, version.Revision)
	}
	return revisions
}

func TestLargestDirectoryLosesItsOldestVersionsFirst(t *testing.T) {
	h := newTimedHarness(t)
	const maxBytes = 64 << 10
	h.requireSuccess(newRequest(&wire.SetHistoryRetention{Path: "/", MaxBytes: new(uint64(maxBytes))}),
		newRequest(&wire.SetHistoryRetention{Path: "/busy/kept", DurationSeconds: new(uint64(3600))}))
	h.putAtTime("/busy/kept/file", "kept", 0)
	before := h.putAtTime("/config/map", "map", 0)
	h.requireSuccess(newDeleteRequest("/config/map"), newDeleteRequest("/busy/kept/file"))
	var revisions []uint64
	for index := range 500 {
		revisions = append(revisions, h.putAtTime("/busy/file", fmt.Sprintf("%1000d", index), 0))
		require.LessOrEqual(t, h.fileHistory.ListRetentions(h.GetRules(), nil)[0].StoredBytes, uint64(maxBytes))
	}
	require.Equal(t, "map", h.readRevision("/config/map", before))
	require.Equal(t, "kept", h.readRevision("/busy/kept/file", before))
	refusal := h.Read(newRequest(&wire.GetFile{Path: "/busy/file", At: wire.NewRevisionPoint(before)}), nil).Error
	require.Equal(t, wire.Code_HISTORY_COMPACTED, refusal.Code)
	require.Less(t, refusal.OldestRevision, revisions[460])
	require.Equal(t, fmt.Sprintf("%1000d", refusal.OldestRevision-revisions[0]),
		h.readRevision("/busy/file", refusal.OldestRevision))
	require.Equal(t, "history_compacted", h.readRevision("/busy/file", refusal.OldestRevision-1))
	require.Equal(t, uint64(len("/busy/file")+1000+64), h.Usage().StoredBytes, "the history uses no quota")
}

func TestVersionsExpireAfterADay(t *testing.T) {
	h := newTimedHarness(t)
	first := h.putAtTime("/a/file", "1", 0)
	h.putAtTime("/a/file", "2", time.Hour)
	h.putAtTime("/b/file", "", 24*time.Hour+59*time.Minute)
	require.Equal(t, "1", h.readRevision("/a/file", first))
	h.putAtTime("/b/file", "", 25*time.Hour+time.Minute)
	require.Equal(t, "history_compacted", h.readRevision("/a/file", first))
	require.Equal(t, "2", h.readPast("/a/file", newTimePoint(time.Hour), nil))
	require.Equal(t, "history_compacted", h.readPast("/a/file", newTimePoint(time.Hour-time.Microsecond), nil))
}

func TestForwardStepOfTheWallClockEvictsNothingWhileTheLeaseClockRuns(t *testing.T) {
	h := newTimedHarness(t)
	h.openSession("")
	first := h.putAtTime("/a/file", "1", 0)
	h.putAtTime("/a/file", "2", time.Second)
	h.putAtTime("/b/file", "", 1000*time.Hour)
	require.Equal(t, "1", h.readRevision("/a/file", first))
}

func TestTimesAroundABackwardStepOfTheWallClock(t *testing.T) {
	h := newTimedHarness(t)
	h.SetWallClock(func() time.Time { return historyStartTime.Add(50 * time.Minute) })
	var revisions []uint64
	for index, sinceStart := range []time.Duration{
		10 * time.Minute, 10*time.Minute - time.Millisecond, 30 * time.Minute, 20 * time.Minute, 40 * time.Minute,
	} {
		revisions = append([]uint64{h.putAtTime("/a/file", fmt.Sprint(index), sinceStart)}, revisions...)
	}
	require.Equal(t, revisions, h.listVersionRevisions("/a/file", nil))
	for minutes, expected := range map[int]string{
		-1: "history_compacted", 5: "not_found", 10: "1", 19: "1", 25: "invalid_argument", 35: "3", 50: "4",
		51: "invalid_argument",
	} {
		at := newTimePoint(time.Duration(minutes) * time.Minute)
		require.Equal(t, expected, h.readPast("/a/file", at, nil), "minute %d", minutes)
		if refusal := h.Read(newRequest(&wire.GetFile{Path: "/a/file", At: at}), nil).Error; len(expected) > 10 {
			require.Regexp(t, `from revision \d+ \(2030-01-01T00:00:00.*\d+ \(2030-01-01T00:50`, refusal.Message)
		}
	}
	age := &wire.Point{Position: &wire.Point_AgeUs{AgeUs: uint64((15 * time.Minute).Microseconds())}}
	require.Equal(t, "3", h.readPast("/a/file", age, nil))
	require.Equal(t, "invalid_argument", h.readRevision("/a/file", revisions[0]+1))
}

func TestRevisionOfATimeSelectsNoLaterStateOfAnotherDirectory(t *testing.T) {
	h := newTimedHarness(t)
	h.putAtTime("/quiet/file", "", time.Minute)
	expected := h.putAtTime("/busy/file", "1", 2*time.Minute)
	h.putAtTime("/busy/file", "2", 4*time.Minute)
	h.putAtTime("/busy/file", "3", 5*time.Minute)
	resolve := func() uint64 {
		return h.Read(newRequest(&wire.GetFile{Path: "/quiet/file", At: newTimePoint(3 * time.Minute)}), nil).Revision
	}
	require.Equal(t, expected, resolve())
	h.requireSuccess(newRequest(&wire.PurgeHistory{Path: "/busy", Recursive: true}))
	require.Equal(t, "history_compacted", h.readRevision("/busy/file", resolve()))
}

func TestPastVersionNeedsTheReadPermissionNowAndWhileItWasCurrent(t *testing.T) {
	h, reader := newTimedHarness(t), &logwire.Caller{Principal: "reader"}
	setRule := func(path, principal string, permissions uint32) {
		h.requireSuccess(newRequest(&wire.SetAcl{
			Rule: &wire.AclRule{Path: path, Principal: principal, Permissions: permissions},
		}))
	}
	var revisions []uint64
	write := func() { revisions = append(revisions, h.putAtTime("/a/file", fmt.Sprint(len(revisions)), 0)) }
	readAll := func() (results []string) {
		h.reopen()
		for _, revision := range revisions {
			results = append(results, h.readPast("/a/file", wire.NewRevisionPoint(revision), reader))
		}
		return results
	}
	const denied = "permission_denied"
	write()
	write()
	setRule("/a/file", "*", wire.PermissionRead)
	write()
	setRule("/a/file", "*", wire.PermissionWrite)
	write()
	write()
	require.Equal(t, []string{denied, denied, denied, denied, denied}, readAll())
	setRule("/a", "reader", wire.PermissionRead)
	require.Equal(t, []string{denied, "1", "2", denied, "4"}, readAll())
	require.Equal(t, []uint64{revisions[4], revisions[2], revisions[1]}, h.listVersionRevisions("/a/file", reader))
	at := wire.NewRevisionPoint(revisions[0])
	for _, operation := range []proto.Message{
		&wire.ListDirectory{Path: "/a", At: at}, &wire.GetFiles{Paths: []string{"/a/file"}, At: at},
		&wire.ListChanges{Path: "/a", Recursive: true, From: at}, &wire.ListChanges{Path: "/a/file", From: at},
		&wire.ListAdministrativeChanges{},
	} {
		response := h.Read(newRequest(operation), reader)
		require.Equal(t, wire.Code_PERMISSION_DENIED, response.Error.GetCode(), operation)
		require.Nil(t, response.Result)
	}
	setRule("/a", "reader", wire.PermissionAdmin)
	require.Equal(t, []string{"0", "1", "2", "3", "4"}, readAll())
}

func TestPurgeRemovesTheContentsFromTheStore(t *testing.T) {
	h := newTimedHarness(t)
	h.putAtTime("/a/other", "other", 0)
	before := h.putAtTime("/a/key", "secret", 0)
	h.putAtTime("/a/other", "", 0)
	current := h.putAtTime("/a/key", "rotated", 0)
	h.requireSuccess(newRequest(&wire.PurgeHistory{Path: "/a/key"}))
	require.NoError(t, h.VerifyRecords(func(_, value []byte) error {
		require.NotContains(t, string(value), "secret")
		return nil
	}))
	require.Equal(t, "history_compacted", h.readRevision("/a/key", before))
	require.Equal(t, []uint64{current}, h.listVersionRevisions("/a/key", nil))
	require.Equal(t, "other", h.readRevision("/a/other", before))
	changes := &wire.ListChanges{Path: "/a", Recursive: true, From: wire.NewRevisionPoint(before)}
	require.Equal(t, wire.Code_HISTORY_COMPACTED, h.Read(newRequest(changes), nil).Error.GetCode())
}

func TestDiskPressureDropsTheHistoryAndDeletionsAddNone(t *testing.T) {
	h := newTimedHarness(t)
	first := h.putAtTime("/a/file", "1", 0)
	h.putAtTime("/a/file", "2", 0)
	entry := newLogEntry(nil, newDeleteRequest("/a/file"))
	entry.DiskPressure = logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES
	require.Nil(t, h.applyLogEntry(entry)[0].Error)
	require.Equal(t, 1, h.countKeys(codec.KindFileChange), "only the initialization remains")
	require.Equal(t, "history_compacted", h.readRevision("/a/file", first+1))
	h.getDigest()
}

func TestDamagedHistoryIsReportedAndChangesNoChecksum(t *testing.T) {
	for name, damage := range map[string]func(writer kv.Writer, key, value []byte){
		"lost record":     func(writer kv.Writer, key, _ []byte) { writer.Delete(key) },
		"changed fields":  func(writer kv.Writer, key, value []byte) { value[3]++; writer.Set(key, value) },
		"changed content": func(writer kv.Writer, key, value []byte) { value[len(value)-1]++; writer.Set(key, value) },
	} {
		intact, damaged := newTimedHarness(t), newTimedHarness(t)
		var first uint64
		for _, h := range []*harness{intact, damaged} {
			first = h.putAtTime("/a/file", "replaced", 0)
			h.putAtTime("/a/file", "current", 0)
		}
		var key, value []byte
		require.NoError(t, codec.ScanPrefix(damaged.store, []byte{codec.KindFileChange}, func(k, v []byte) error {
			key, value = bytes.Clone(k), bytes.Clone(v)
			return nil
		}))
		batch := damaged.store.NewBatch()
		damage(batch, key, value)
		require.NoError(t, batch.Commit(damaged.Position().Index))

		require.Equal(t, "unavailable", damaged.readRevision("/a/file", first), name)
		require.ErrorIs(t, damaged.VerifyRecords(ignoreRecord), kv.ErrCorrupt, name)
		for _, h := range []*harness{intact, damaged} {
			h.requireSuccess(newRequest(&wire.PurgeHistory{Path: "/a/file"}))
			require.NoError(t, h.VerifyRecords(ignoreRecord), name)
		}
		require.Equal(t, intact.Position(), damaged.Position(), name)
	}
}

func TestScrubFindsEachLostRecordOfADeletion(t *testing.T) {
	h := newTimedHarness(t)
	for range 2 {
		h.requireSuccess(newPutRequest("/a/file", nil), newDeleteRequest("/a/file"))
	}
	require.NoError(t, codec.ScanPrefix(h.store, []byte{codec.KindFileChange}, func(key, _ []byte) error {
		damaged := h.store.(*kv.MemoryStore).Clone()
		batch := damaged.NewBatch()
		batch.Delete(key)
		require.NoError(t, batch.Commit(0))
		opened := openHarness(t, damaged, h.tx.Bounds)
		err := opened.VerifyRecords(ignoreRecord)
		require.ErrorIs(t, err, kv.ErrCorrupt, "%q", key)
		require.NotErrorIs(t, err, kv.ErrInconsistent, "mutations stay possible")
		require.Equal(t, "unavailable", opened.readRevision("/a/file", h.Position().Revision-1))
		return nil
	}))
}

func TestPastReadsAreExactDuringEvictions(t *testing.T) {
	t.Parallel()
	h := newTimedHarness(t)
	h.requireSuccess(newRequest(&wire.SetHistoryRetention{Path: "/", MaxBytes: new(uint64(4096))}))
	write := func() { h.putAtTime("/a/file", fmt.Sprint(h.Position().Revision+1), 0) }
	write()
	first := h.Position().Revision
	var reader sync.WaitGroup
	var isDone atomic.Bool
	reader.Go(func() {
		for age := uint64(0); !isDone.Load(); age++ {
			revision := max(h.Position().Revision-age%40, first)
			assert.Contains(t, []string{fmt.Sprint(revision), "history_compacted"}, h.readRevision("/a/file", revision))
		}
	})
	for range 500 {
		write()
	}
	isDone.Store(true)
	reader.Wait()
}

func TestAdministrativeHistoryKeepsTheNewestExecutedChanges(t *testing.T) {
	h, operator := newTimedHarness(t), &logwire.Caller{Principal: "alice", Operator: true}
	rule := newRequest(&wire.SetAcl{Rule: &wire.AclRule{Path: "/a", Principal: "bob", Permissions: 3}})
	h.applyLogEntry(newLogEntry(operator, rule, newRequest(&wire.RevokeSession{SessionId: 1})))
	h.applyLogEntry(newLogEntry(&logwire.Caller{Principal: "bob"}, rule))
	h.applyLogEntry(&logwire.Entry{DiskPressure: logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH})
	list := func(token string) *wire.AdministrativeChangeList {
		request := &wire.ListAdministrativeChanges{PageToken: token, PageSize: 1}
		return h.Read(newRequest(request), nil).GetAdministrativeChanges()
	}
	require.Equal(t, `changes:{number:2 revision:1893456000000000 time_unix_us:1893456000000000 principal:"alice" `+
		`operation:"set_acl" arguments:{name:"path" value:"/a"} arguments:{name:"rule_principal" value:"bob"} `+
		`arguments:{name:"permissions" value:"read,write"}} next_page_token:"1"`, formatMessage(list("")))
	require.Equal(t, "initialize_cell", list("1").Changes[0].Operation)

	rule.GetSetAcl().Rule.Path = fmt.Sprintf("/%01000d", 0)
	const changeCount = 8000
	for range changeCount {
		h.requireSuccess(rule)
	}
	require.EqualValues(t, changeCount+2, list("").Changes[0].Number)
	require.Len(t, list("2000").Changes, 1)
	require.Empty(t, list("2").Changes)
	h.getDigest()
}
