package cache_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/cache"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestCacheValidatesEveryReadAndEvictsTheLeastRecent(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const fileSizeBytes, maxBytes = 10_000, 25_000
		cell := clienttest.StartCell(t)
		reader, _ := cell.Connect(client.Config{})
		writer, _ := cell.Connect(client.Config{})
		files := cache.New(reader, maxBytes)
		contents := map[string][]byte{}
		writeFile := func(path string, content []byte) {
			contents[path] = content
			_, err := writer.Put(t.Context(), path, content)
			require.NoError(t, err)
		}
		isHit := func(path string) bool {
			previous := files.Statistics()
			file, err := files.Get(t.Context(), path)
			require.NoError(t, err)
			require.Equal(t, contents[path], file.Content)
			require.LessOrEqual(t, files.Statistics().UsedBytes, maxBytes)
			clear(file.Content)
			return files.Statistics().HitCount > previous.HitCount
		}
		for _, path := range []string{"/a", "/b", "/c"} {
			writeFile(path, bytes.Repeat([]byte(path), fileSizeBytes/2))
		}
		writeFile("/oversized", make([]byte, maxBytes))

		require.Equal(t, []bool{false, false, true, false, false, false, true, false}, []bool{
			isHit("/a"), isHit("/b"), isHit("/a"), isHit("/c"), isHit("/oversized"), isHit("/oversized"), isHit("/a"),
			isHit("/b"),
		})
		writeFile("/a", []byte("changed"))
		require.Equal(t, []bool{false, true}, []bool{isHit("/a"), isHit("/a")})
		for _, path := range []string{"/a", "/b"} {
			_, err := writer.Delete(t.Context(), path)
			require.NoError(t, err)
			_, err = files.Get(t.Context(), path)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		require.Zero(t, files.Statistics().UsedBytes)
	})
}

func TestEntryOfAReplacedCellIsNoHit(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := clienttest.StartCell(t)
		cell.RepeatsRevisions = true
		connected, _ := cell.Connect(client.Config{})
		files := cache.New(connected, 1<<20)
		var revisions []client.Revision
		for _, content := range []string{"first cell", "second cell"} {
			written, err := connected.Put(t.Context(), "/a", []byte(content))
			require.NoError(t, err)
			revisions = append(revisions, written.ModifyRevision)
			file, err := files.Get(t.Context(), "/a")
			require.NoError(t, err)
			require.Equal(t, content, string(file.Content))
			cell.Replace()
			time.Sleep(5 * time.Second)
		}
		require.Equal(t, revisions[0], revisions[1])
	})
}
