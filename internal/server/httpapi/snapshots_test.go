package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestReadOfSeveralFiles(t *testing.T) {
	_, c := startCell(t)
	c.send("PUT /v1/files/large", strings.Repeat("x", wire.MaxFileSizeBytes)).requireSuccess()
	revision := c.send("PUT /v1/files/empty", "").getField("revision")
	list := decodeResponse[apijson.FileList](c.send("POST /v1/reads", `{"paths": ["/large", "/absent", "/empty"]}`).requireSuccess())
	require.Equal(t, revision, fmt.Sprint(list.Revision))
	require.Len(t, list.Files[0].ContentBase64, wire.MaxFileSizeBytes)
	require.Equal(t, apijson.FileEntry{File: apijson.File{Path: "/absent"}}, list.Files[1])
	require.Equal(t, []byte{}, list.Files[2].ContentBase64)

	readRepeatedPath := func(path string, count int) *apiResponse {
		return c.send("POST /v1/reads", `{"paths": [`+strings.Repeat(`,"`+path+`"`, count)[1:]+`]}`)
	}
	readRepeatedPath("/empty", wire.MaxGetFilesPaths).requireSuccess()
	readRepeatedPath("/empty", wire.MaxGetFilesPaths+1).requireError(http.StatusRequestEntityTooLarge, "too_large")
	readRepeatedPath("/large", 8).requireSuccess()
	readRepeatedPath("/large", 9).requireError(http.StatusRequestEntityTooLarge, "too_large")
	for _, body := range []string{``, `{"paths": ["a"]}`, `{"paths": ["/"]}`, `{"paths": "/a"}`} {
		c.send("POST /v1/reads", body).requireError(http.StatusBadRequest, "invalid_argument")
	}
}

func TestTreeUpdatesFollowTheCursor(t *testing.T) {
	c := startSingleReplica(t) // Only the replica that has served the first page keeps its revision.
	readUpdate := func(cursor string) apijson.TreeUpdate {
		return decodeResponse[apijson.TreeUpdate](c.send(strings.TrimSuffix("GET /v1/trees/a?cursor="+cursor, "?cursor="), "").requireSuccess())
	}
	for index := range 6 {
		c.send(fmt.Sprintf("PUT /v1/files/a/%d", index), strings.Repeat("x", wire.MaxFileSizeBytes)).requireSuccess()
	}
	first := readUpdate("")
	require.True(t, first.ClearsCopy && !first.IsComplete)
	c.send("DELETE /v1/files/a/5", "").requireSuccess()
	second := readUpdate(first.Cursor)
	require.True(t, !second.ClearsCopy && second.IsComplete)
	require.Equal(t, first.Revision, second.Revision)
	require.Equal(t, 6, len(first.Files)+len(second.Files))
	third := readUpdate(second.Cursor)
	require.Equal(t, []apijson.FileEntry{{File: apijson.File{Path: "/a/5"}}}, third.Files)
	require.Empty(t, readUpdate(third.Cursor).Files)

	c.send("GET /v1/trees/b?cursor="+first.Cursor, "").requireError(http.StatusBadRequest, "invalid_argument")
	c.send("GET /v1/trees/a?cursor=1", "").requireError(http.StatusBadRequest, "invalid_argument")
}
