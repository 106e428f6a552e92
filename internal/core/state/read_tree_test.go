package state

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// treeCopy is a client of ReadTree. It keeps the checksum of each content.
type treeCopy struct {
	path   string
	cursor *wire.TreeCursor
	files  map[string]uint64
}

func (c *treeCopy) applyUpdate(h *harness) *wire.TreeUpdate {
	request := newRequest(&wire.ReadTree{Path: c.path, Cursor: c.cursor})
	require.Nil(h.t, wire.ValidateRequest(request))
	response := h.Read(request, nil)
	require.Nil(h.t, response.Error)
	require.Less(h.t, response.SizeVT(), wire.MaxClientFrameBytes*3/4)
	update := response.GetTree()
	c.cursor = update.Cursor
	if update.ClearsCopy {
		c.files = map[string]uint64{}
	}
	for _, entry := range update.Files {
		c.files[entry.Path] = xxhash.Sum64(entry.Content)
		if entry.Info == nil {
			delete(c.files, entry.Path)
		}
	}
	return update
}

func putNumberedFiles(h *harness, directory string, fileCount int, content []byte) (revision uint64) {
	requests := make([]*wire.Request, fileCount)
	for index := range requests {
		requests[index] = newPutRequest(fmt.Sprintf("%s/%d", directory, index), content)
	}
	h.applyLogEntry(newLogEntry(nil, requests...))
	return h.Position().Revision
}

// changeRandomFiles keeps the checksums of the files at and below root in files.
func changeRandomFiles(t *rapid.T, h *harness, root string, files map[string]uint64, contentByte byte) {
	paths := strings.Fields("/a /a! /a.b /a0 /b /a/0 /a/1 /a/1/x /a/2 /a/3 /a/4 /a/5 /a/6 /a/7 /a/8 /a/9")
	var requests []*wire.Request
	for _, path := range rapid.SliceOfN(rapid.SampledFrom(paths), 1, 10).Draw(t, "paths") {
		size := rapid.SampledFrom([]int{wire.MaxFileSizeBytes, -1, 1, 0}).Draw(t, "size")
		delete(files, path)
		if size < 0 {
			requests = append(requests, newDeleteRequest(path))
			continue
		}
		content := bytes.Repeat([]byte{contentByte}, size)
		requests = append(requests, newPutRequest(path, content))
		if strings.HasPrefix(path+"/", wire.GetChildPrefix(root)) {
			files[path] = xxhash.Sum64(content)
		}
	}
	h.applyLogEntry(newLogEntry(nil, requests...))
}

func TestCompleteCopyEqualsTheSubtreeAtItsRevision(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t, 1000)
		h.tx.Bounds.WatchSegmentBytes = rapid.SampledFrom([]uint64{300, 1 << 20}).Draw(t, "segment bytes")
		c := treeCopy{path: rapid.SampledFrom([]string{"/a", "/", "/a/1"}).Draw(t, "path")}
		files, minRevision := map[string]uint64{}, uint64(0)
		statesByRevision := map[uint64]map[string]uint64{}
		for step := range 40 {
			switch action := rapid.IntRange(0, 19).Draw(t, "action"); {
			case action == 17:
				h.reopen() // Another replica has neither the index nor the pinned view.
			case action == 15:
				h.applyLogEntry(&logwire.Entry{ColdStartFloor: 1})
			case action%2 == 0:
				changeRandomFiles(t, h, c.path, files, byte(step))
			default:
				statesByRevision[h.Position().Revision] = maps.Clone(files)
				if c.cursor == nil || c.cursor.IsComplete() {
					minRevision = h.Position().Revision
				}
				c.applyUpdate(h)
				if c.cursor.IsComplete() {
					require.GreaterOrEqual(t, c.cursor.Revision, minRevision)
					require.Equal(t, statesByRevision[c.cursor.Revision], c.files)
				}
			}
		}
	})
}

func TestCopyCompletesWhileEveryFileChangesBetweenUpdates(t *testing.T) {
	const fileCount = 12
	h, c := newHarness(t, 1000), treeCopy{path: "/a"}
	h.tx.Bounds.WatchSegmentBytes = 100
	content := make([]byte, wire.MaxFileSizeBytes)
	for range 2 {
		expectedRevision := putNumberedFiles(h, "/a", fileCount, content)
		for updateCount := 1; !c.applyUpdate(h).Cursor.IsComplete(); updateCount++ {
			require.Less(t, updateCount, fileCount)
			putNumberedFiles(h, "/a", fileCount, content)
		}
		require.Equal(t, expectedRevision, c.cursor.Revision)
		require.Len(t, c.files, fileCount)
		require.Zero(t, h.trees.GetPinnedViewCount())
	}
}

func TestViewsOfAbandonedCopiesAreBoundedAndExpire(t *testing.T) {
	h := newHarness(t, 1000)
	putNumberedFiles(h, "/a", 6, make([]byte, wire.MaxFileSizeBytes))
	for range files.MaxPinnedViewCount + 1 {
		h.requireSuccess(newPutRequest("/b", nil))
		(&treeCopy{path: "/a"}).applyUpdate(h)
	}
	h.ExpirePinnedViews(files.PinnedViewIdleTimeout)
	require.Equal(t, files.MaxPinnedViewCount, h.trees.GetPinnedViewCount())
	h.ExpirePinnedViews(time.Second)
	require.Zero(t, h.trees.GetPinnedViewCount())

	for range files.MaxPinnedFlushIntervalCount + 1 {
		h.requireSuccess(newPutRequest("/b", nil))
		h.store.(*kv.MemoryStore).Flush()
		(&treeCopy{path: "/a"}).applyUpdate(h)
	}
	require.Equal(t, files.MaxPinnedFlushIntervalCount, h.trees.GetPinnedViewCount())
	h.ClosePinnedViews()
	require.Zero(t, h.trees.GetPinnedViewCount())
}

func TestUpdateOmitsTheChangesOfOtherSubtrees(t *testing.T) {
	h, current, lagging := newHarness(t, 1000), treeCopy{path: "/a"}, treeCopy{path: "/a"}
	current.applyUpdate(h)
	lagging.applyUpdate(h)
	for index := range 12 {
		putNumberedFiles(h, "/a."+strings.Repeat("x", 1000), 2*files.SegmentChangeCount, nil)
		h.requireSuccess(newPutRequest(fmt.Sprintf("/a/%d", index), nil), newPutRequest("/a", nil),
			newPutRequest("/a0", nil))
		require.Len(t, current.applyUpdate(h).Files, 2)
		require.True(t, current.cursor.IsComplete())
		sizeBytes, _ := h.trees.DescribeChangeIndex()
		require.LessOrEqual(t, sizeBytes, files.MaxChangeIndexBytes)
	}
	_, indexedAfterRevision := h.trees.DescribeChangeIndex()
	require.Greater(t, indexedAfterRevision, lagging.cursor.Revision, "the oldest segment was evicted")
	require.False(t, lagging.applyUpdate(h).Cursor.IsComplete(), "one update reads a bounded part of the history")
	for !lagging.cursor.IsComplete() {
		require.False(t, lagging.applyUpdate(h).ClearsCopy)
	}
	require.Equal(t, current.files, lagging.files)
}

func TestCopyFromLostEntriesIsReplaced(t *testing.T) {
	original, survivor, c := newHarness(t, 1000), newHarness(t, 1000), treeCopy{path: "/a"}
	original.requireSuccess(newPutRequest("/a/lost", nil))
	c.applyUpdate(original)
	survivor.applyLogEntry(&logwire.Entry{ColdStartFloor: 5000})
	survivor.requireSuccess(newPutRequest("/a/new", nil))
	c.applyUpdate(survivor)
	require.Equal(t, map[string]uint64{"/a/new": xxhash.Sum64(nil)}, c.files)
}

func TestReadsOfSeveralFilesNeedPermissionOnEveryPath(t *testing.T) {
	h, caller := newHarness(t, 1000), &logwire.Caller{Principal: "worker"}
	h.requireSuccess(newRequest(
		&wire.SetAcl{Rule: &wire.AclRule{Path: "/a", Principal: "worker", Permissions: wire.PermissionRead}}))
	require.Nil(t, h.Read(newRequest(&wire.GetFiles{Paths: []string{"/a", "/a/b"}}), caller).Error)
	require.Nil(t, h.Read(newRequest(&wire.ReadTree{Path: "/a"}), caller).Error)
	require.Equal(t, wire.Code_PERMISSION_DENIED,
		h.Read(newRequest(&wire.GetFiles{Paths: []string{"/a", "/ab"}}), caller).Error.GetCode())
	require.Equal(t, wire.Code_PERMISSION_DENIED, h.Read(newRequest(&wire.ReadTree{Path: "/"}), caller).Error.GetCode())
	foreignCursor := &wire.TreeCursor{Revision: 1000, TargetRevision: 1000, NextPath: "/0/x"}
	require.Equal(t, wire.Code_INVALID_ARGUMENT,
		wire.ValidateRequest(newRequest(&wire.ReadTree{Path: "/a", Cursor: foreignCursor})).GetCode())
}

func TestPinnedViewServesOnlyCallersThatHadPermissionAtItsRevision(t *testing.T) {
	h := newHarness(t, 1000)
	grantRead := func(principal string) {
		h.requireSuccess(newRequest(
			&wire.SetAcl{Rule: &wire.AclRule{Path: "/b", Principal: principal, Permissions: wire.PermissionRead}}))
	}
	grantRead("earlier")
	h.requireSuccess(newPutRequest("/b/secret", []byte("secret")))
	revision := putNumberedFiles(h, "/a", 6, make([]byte, wire.MaxFileSizeBytes))
	(&treeCopy{path: "/a"}).applyUpdate(h)
	h.requireSuccess(newDeleteRequest("/b/secret"))
	grantRead("later")

	request := newRequest(&wire.ReadTree{
		Path: "/b", Cursor: &wire.TreeCursor{Revision: revision, TargetRevision: revision, NextPath: "/b/"},
	})
	require.Nil(t, wire.ValidateRequest(request))
	response := h.Read(request, &logwire.Caller{Principal: "later"})
	require.Nil(t, response.Error)
	require.Empty(t, response.GetTree().Files)
	require.Len(t, h.Read(request, &logwire.Caller{Principal: "earlier"}).GetTree().Files, 1)
}
