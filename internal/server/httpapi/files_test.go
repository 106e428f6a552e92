package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestFilesRoundTripOnEveryReplica(t *testing.T) {
	cell, api := startCell(t)
	for name, content := range map[string]string{
		"empty":             "",
		"binary":            "\x00\xff\r\n",
		"largest":           strings.Repeat("x", wire.MaxFileSizeBytes),
		"page.html":         "<html><script>alert(1)</script>",
		"a b+c%2F?#&;\\ü<>": "name",
	} {
		path := "/directory/" + url.PathEscape(name)
		written := api.send("PUT /v1/files"+path, content, "Content-Type: text/html")
		require.Equal(t, "/directory/"+name, written.getField("path"))
		require.Equal(t, strconv.Quote(written.getField("modify_revision")), written.header.Get("ETag"))
		for _, replica := range cell.Replicas {
			read := connectToReplica(t, replica).send("GET /v1/files"+path, "").requireSuccess()
			require.Equal(t, content, string(read.body))
			require.Equal(t, written.header.Get("ETag"), read.header.Get("ETag"))
			require.Equal(t, "application/octet-stream", read.header.Get("Content-Type"))
			require.Equal(t, "attachment", read.header.Get("Content-Disposition"))
			require.Equal(t, "nosniff", read.header.Get("X-Content-Type-Options"))
			require.Equal(t, "no-store", read.header.Get("Cache-Control"))
		}
		require.Equal(t, strconv.Itoa(len(content)), api.send("HEAD /v1/files"+path, "").requireSuccess().header.Get("Content-Length"))
		api.send("DELETE /v1/files"+path, "").requireSuccess()
		api.send("GET /v1/files"+path, "").requireError(http.StatusNotFound, "not_found")
		api.send("DELETE /v1/files"+path, "").requireError(http.StatusNotFound, "not_found")
	}
}

func TestConditionalRequests(t *testing.T) {
	_, api := startCell(t)
	api.send("PUT /v1/files/a", "0", "If-Match: *").requireError(http.StatusPreconditionFailed, "revision_mismatch")
	first := api.send("PUT /v1/files/a", "1", "If-None-Match: *").requireSuccess().header.Get("ETag")
	api.send("PUT /v1/files/a", "2", "If-None-Match: *").requireError(http.StatusPreconditionFailed, "revision_mismatch")
	api.send("GET /v1/files/a", "", "If-None-Match: "+first).requireStatus(http.StatusNotModified)

	second := api.send("PUT /v1/files/a", "3", "If-Match: "+first).getField("modify_revision")
	for _, method := range []string{"PUT", "GET", "DELETE"} {
		api.send(method+" /v1/files/a", "", "If-Match: "+first).requireError(http.StatusPreconditionFailed, "revision_mismatch")
	}
	require.Equal(t, "3", string(api.send("GET /v1/files/a", "", "If-None-Match: "+first).requireSuccess().body))
	api.send("DELETE /v1/files/a", "", "If-Match: "+second).requireSuccess()
}

func TestRetryReturnsOriginalResultAfterFailover(t *testing.T) {
	cell, api := startCellForFaults(t)
	original := api.send("PUT /v1/files/a", "first", "Idempotency-Key: k").requireSuccess()
	api.send("PUT /v1/files/a", "second").requireSuccess()
	cell.RestartPrimary()
	for _, replica := range cell.Replicas {
		retry := connectToReplica(t, replica).send("PUT /v1/files/a", "first", "Idempotency-Key: k").requireSuccess()
		require.Equal(t, original.body, retry.body)
		require.Equal(t, "true", retry.header.Get("Lockcell-Deduplicated"))
	}
	api.send("PUT /v1/files/a", "third", "Idempotency-Key: k").requireError(http.StatusUnprocessableEntity, "request_id_reused")
	require.Equal(t, "second", api.readFile("/a"))
}

func TestTransactionIsAtomic(t *testing.T) {
	_, api := startCell(t)
	sessionID := api.createSession("")
	body := fmt.Sprintf(`{
		"conditions": [{"type": "revision", "path": "/a", "revision": %q}, {"type": "sequencer", "path": "/lock", "sequencer": %q},
			{"type": "absent", "path": "/b"}, {"type": "exists", "path": "/guard"}],
		"operations": [{"type": "delete", "path": "/a"}, {"type": "put", "path": "/b", "content": "ü"},
			{"type": "put", "path": "/c", "content_base64": "AP8=", "ephemeral_session_id": %q}]}`,
		api.send("PUT /v1/files/a", "a").getField("revision"), api.acquireLock("/lock", sessionID), sessionID)
	api.send("POST /v1/transactions", body).requireError(http.StatusPreconditionFailed, "revision_mismatch")
	require.Equal(t, "a", api.readFile("/a"))

	api.send("PUT /v1/files/guard", "").requireSuccess()
	result := decodeResponse[apijson.TransactionResult](api.send("POST /v1/transactions", "\ufeff"+body))
	require.Equal(t, apijson.File{Path: "/a"}, result.Files[0])
	require.Equal(t, result.Revision, result.Files[2].ModifyRevision)
	require.Equal(t, "ü", api.readFile("/b"))
	require.Equal(t, "\x00\xff", api.readFile("/c"))
}

func TestListingPagesNeedNoEscaping(t *testing.T) {
	_, api := startCell(t)
	for _, name := range []string{"a", "b%20+&=", "c/nested", "d"} {
		api.send("PUT /v1/files/top/"+name, "").requireSuccess()
	}
	var names []string
	for parameter := ""; parameter != "&page_token="; {
		page := decodeResponse[apijson.Directory](api.send("GET /v1/directories/top/?page_size=1"+parameter, ""))
		require.Len(t, page.Entries, 1)
		names, parameter = append(names, page.Entries[0].Name), "&page_token="+page.NextPageToken
	}
	require.Equal(t, []string{"a", "b +&=", "c", "d"}, names)
	require.Equal(t, "top/c/nested", decodeResponse[apijson.Directory](api.send("GET /v1/directories/?recursive=true", "")).Entries[2].Name)
	require.Empty(t, decodeResponse[apijson.Directory](api.send("GET /v1/directories/absent", "")).Entries)
}

// Revisions, sequencers and session IDs cross the limits of int32, uint32 and float64.
func TestLargeNumbersRoundTripExactly(t *testing.T) {
	for _, boundary := range []uint64{1 << 31, 1 << 32, 1 << 53} {
		cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, Floor: boundary - 10})
		api := connectToReplica(t, cell.Replicas[0])
		events := api.openWatch("/file")
		previous := make([]uint64, 3)
		condition := "If-None-Match: *"
		for range 25 {
			sessionID := api.createSession("")
			sequencer := api.acquireLock("/lock", sessionID)
			written := api.send("PUT /v1/files/file?lock=/lock&sequencer="+sequencer, "", condition)
			condition = "If-Match: " + written.header.Get("ETag")
			require.Equal(t, written.getField("revision"), events.readEvent().data["revision"])
			require.Equal(t, sequencer, fmt.Sprint(api.getLock("/lock").Holders[0].Sequencer))
			api.releaseLock("/lock", sessionID, sequencer)
			for index, text := range []string{sessionID, sequencer, written.getField("revision")} {
				value, err := strconv.ParseUint(text, 10, 64)
				require.NoError(t, err)
				require.Greater(t, value, previous[index])
				previous[index] = value
			}
		}
		for _, value := range previous {
			require.Less(t, value-boundary, uint64(1000))
		}
	}
}

func TestPathOfAResponseIsAValidPathParameter(t *testing.T) {
	_, api := startCell(t)
	path := api.send("PUT /v1/files/node/state/7", "booked").getField("path")
	require.Equal(t, "booked", api.readFile("/"+url.PathEscape(path)))
	require.Contains(t, string(api.send("GET /v1/directories/%2f", "").requireSuccess().body), `"node"`)
}
