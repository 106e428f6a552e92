package state

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// collectPages follows page tokens until readPage returns none.
func collectPages[Item any](readPage func(token string) ([]Item, string)) []Item {
	items, token := readPage("")
	for token != "" {
		var page []Item
		page, token = readPage(token)
		items = append(items, page...)
	}
	return items
}

func TestPagedListingsMatchSortedPaths(t *testing.T) {
	pathGenerator := rapid.StringMatching(`(/(a|a-|a0|é)){1,3}`)
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t, 0)
		paths := slices.Sorted(slices.Values(rapid.SliceOfDistinct(pathGenerator, rapid.ID).Draw(t, "paths")))
		directory, pageSize := drawValue(t, "directory", "/", "/a", "/a/é"), drawValue[uint32](t, "page size", 1, 3, 0)
		var expectedNames, expectedLocks, actualNames, actualLocks, sessionNames []string
		for _, path := range paths {
			h.requireSuccess(newPutRequest(path, nil),
				newRequest(&wire.Acquire{Path: path, SessionId: h.openSession(path)}))
			relative, isBelow := strings.CutPrefix(path, strings.TrimSuffix(directory, "/")+"/")
			if isBelow {
				expectedNames = slices.Compact(append(expectedNames, strings.SplitAfter(relative, "/")[0]))
			}
			if isBelow || path == directory {
				expectedLocks = append(expectedLocks, path)
			}
		}
		for _, entry := range collectPages(func(token string) ([]*wire.DirectoryEntry, string) {
			page := h.Read(newRequest(&wire.ListDirectory{Path: directory, PageSize: pageSize, PageToken: token}),
				nil).GetDirectory()
			require.LessOrEqual(t, len(page.Entries), codec.GetPageSize(pageSize))
			return page.Entries, page.NextPageToken
		}) {
			actualNames = append(actualNames, entry.Name+"/"[:codec.EncodeBool(entry.IsDirectory)])
		}
		for _, info := range collectPages(func(token string) ([]*wire.LockInfo, string) {
			page := h.Read(newRequest(&wire.ListLocks{Path: directory, PageSize: pageSize, PageToken: token}),
				nil).GetLocks()
			return page.Locks, page.NextPageToken
		}) {
			require.Equal(t, info.Path, info.Holders[0].SessionName)
			actualLocks = append(actualLocks, info.Path)
		}
		for _, info := range collectPages(func(token string) ([]*wire.SessionInfo, string) {
			page := h.Read(newRequest(&wire.ListSessions{PageSize: pageSize, PageToken: token}), nil).GetSessions()
			return page.Sessions, page.NextPageToken
		}) {
			sessionNames = append(sessionNames, info.Name)
		}
		require.Equal(t, expectedNames, actualNames)
		require.Equal(t, expectedLocks, actualLocks)
		require.Equal(t, paths, sessionNames)
	})
}

func TestMalformedPageTokensAreRejected(t *testing.T) {
	h := newHarness(t, 0)
	for _, request := range []*wire.Request{
		newRequest(&wire.ListSessions{PageToken: "x"}),
		newRequest(&wire.GetLockHistory{Path: "/l", PageToken: "x"}),
		newRequest(&wire.GetLockHistory{Path: "/l", PageToken: "99999999999-1"}),
	} {
		require.Equal(t, wire.Code_INVALID_ARGUMENT, h.Read(request, nil).Error.GetCode())
	}
}

func TestLargestResponsesFitOneFrame(t *testing.T) {
	h := newHarness(t, 0)
	path, name := "/"+strings.Repeat("p", wire.MaxPathBytes-1), strings.Repeat("n", wire.MaxNameBytes)
	for index := range 6500 {
		mode := wire.LockMode_SHARED
		if index%5000 == 0 {
			mode = wire.LockMode_EXCLUSIVE
		}
		h.requireSuccess(newRequest(&wire.Acquire{
			Path: path, SessionId: h.openSession(name), Mode: mode, Wait: true,
			Value: make([]byte, wire.MaxLockValueBytes),
		}))
	}
	cursor, eventCount := h.Position().Revision, 0
	h.requireSuccess(newRequest(&wire.CloseSession{SessionId: 1}))
	h.completeDueWork()
	for cursor < h.Position().Revision {
		events, next, err := readEvents(h.Machine, cursor, 1)
		require.NoError(t, err)
		require.Less(t, (&wire.WatchBatch{Events: events}).SizeVT(), wire.MaxClientFrameBytes)
		cursor, eventCount = next, eventCount+len(events)
	}
	require.Equal(t, 5000, eventCount)
	require.Less(t, h.Read(newRequest(&wire.GetLock{Path: path}), nil).SizeVT(), wire.MaxClientFrameBytes)
	require.Less(t, h.Read(newRequest(&wire.ListLocks{Path: "/"}), nil).SizeVT(),
		wire.MaxClientFrameBytes-locks.MaxLockPageBytes)
}

func TestLockListingSkipsTheClaimsThatItDoesNotShow(t *testing.T) {
	for _, waiterCount := range []int{0, 1, wire.MaxPageSize, 1500} {
		h := newHarness(t, 0)
		h.queueSharedWaiters("/a", 1300)
		for range waiterCount {
			h.requireSuccess(newRequest(&wire.Acquire{Path: "/a", SessionId: h.openSession(""), Wait: true}))
		}
		expected := new(wire.LockList)
		for _, path := range []string{"/a", "/b"} {
			h.submitRequest(newRequest(&wire.Acquire{Path: path, SessionId: 1}))
			expected.Locks = append(expected.Locks, h.Read(newRequest(&wire.GetLock{Path: path}), nil).GetLock())
			require.Equal(t, formatMessage(expected),
				formatMessage(h.Read(newRequest(&wire.ListLocks{Path: "/"}), nil).GetLocks()))
		}
	}
}
