package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (c *apiClient) writeFile(path, content string) (revision string) {
	c.t.Helper()
	return c.send("PUT /v1/files"+path, content).getField("revision")
}

func TestHistoryRoutes(t *testing.T) {
	t.Parallel()
	_, api := startCell(t)
	api.writeFile("/d/a", "one\n")
	good := api.writeFile("/d/b", "kept\n")
	api.writeFile("/d/b", "kept\n")
	api.writeFile("/d/a", "two\n")
	bad := api.writeFile("/d/c", "")

	past := api.send("GET /v1/files/d/a?at="+good, "").requireSuccess()
	require.Equal(t, []string{"one\n", good}, []string{string(past.body), past.header.Get("Lockcell-Revision")})
	require.Len(t, decodeResponse[apijson.Directory](api.send("GET /v1/directories/d?at="+good, "")).Entries, 2)
	files := decodeResponse[apijson.FileList](api.send("POST /v1/reads?at="+good, `{"paths": ["/d/a"]}`)).Files
	require.Equal(t, "one\n", string(files[0].ContentBase64))

	first := decodeResponse[apijson.VersionList](api.send("GET /v1/versions/d?recursive=true&page_size=2", ""))
	rest := decodeResponse[apijson.VersionList](
		api.send("GET /v1/versions/d?recursive=true&page_token="+first.NextPageToken, ""))
	require.Equal(t, []any{"create", "update", 3},
		[]any{first.Versions[0].Change, first.Versions[1].Change, len(rest.Versions)})
	changes := decodeResponse[apijson.ChangeList](api.send("GET /v1/changes/d?recursive=true&from="+good, "")).Changes
	require.Equal(t, []any{2, "/d/a", "/d/c"}, []any{len(changes), changes[0].Path, changes[1].Path})
	require.Contains(t, api.send("GET /v1/diffs/d/a?from="+good, "").getField("diff"), "-one\n+two\n")
	require.Empty(t, api.send("GET /v1/diffs/d/b?from="+good, "").getField("action"))

	revert := "POST /v1/reverts/d?recursive=true&to=" + good
	require.Equal(t, bad, api.send(revert+"&dry_run=true", "").getField("revision"))
	api.send(revert, "", "Idempotency-Key: k").requireError(http.StatusBadRequest, "invalid_argument")
	api.send(revert+"&lock=l&sequencer=1", "").requireError(http.StatusPreconditionFailed, "stale_sequencer")
	revert += "&if_unchanged_after=" + bad
	require.Equal(t, api.send(revert, "").requireSuccess().body, api.send(revert, "", "Idempotency-Key: k").body)
	require.Equal(t, "one\n", api.readFile("/d/a"))
	api.writeFile("/d/a", "three\n")
	api.send(revert, "").requireError(http.StatusPreconditionFailed, "revision_mismatch")

	api.send("PATCH /v1/retentions/d", `{"duration_seconds": 60, "max_bytes": 100000}`).requireSuccess()
	retention := decodeResponse[apijson.RetentionList](api.send("GET /v1/retentions", "")).Retentions[1]
	require.Equal(t, "/d 60 100000", fmt.Sprint(retention.Path, " ", retention.DurationSeconds, retention.MaxBytes))
	api.send("DELETE /v1/retentions/d", "").requireSuccess()
	api.send("DELETE /v1/versions/d?recursive=true", "").requireSuccess()
	failure := api.send("GET /v1/files/d/a?at="+good, "").requireError(http.StatusGone, "history_compacted")
	require.NotZero(t, failure.OldestRevision)
	require.Len(t, decodeResponse[apijson.AdministrativeChangeList](
		api.send("GET /v1/administrative-history?page_size=3", "")).Changes, 3)
}

func TestLargeRevertDoesNotExhaustItsOwnCredit(t *testing.T) {
	t.Parallel()
	const fileCount = 40
	api, content := startSingleReplica(t), strings.Repeat("x", wire.MaxFileSizeBytes)
	var good string
	for index := range fileCount {
		good = api.writeFile(fmt.Sprint("/d/", index), content)
	}
	for index := range fileCount {
		api.writeFile(fmt.Sprint("/d/", index), "")
	}
	result := decodeResponse[apijson.Reversion](api.send("POST /v1/reverts/d?recursive=true&to="+good, ""))
	require.Equal(t, []any{fileCount, false}, []any{len(result.Changes), result.IsAtomic})
	require.Equal(t, content, api.readFile("/d/9"))
}

func TestHistoryRoutesRejectInvalidInput(t *testing.T) {
	t.Parallel()
	api := startSingleReplica(t)
	api.writeFile("/d/a", "")
	for requestLine, expected := range map[string]string{
		"GET /v1/files/d/a?at=":                              "is empty",
		"GET /v1/files/d/a?at=soon":                          "expected a revision",
		"GET /v1/files/d/a?at=2020-01-01T00:00:00+01:00":     "%2B); available are revisions",
		"GET /v1/directories/d?at=14:30":                     "available are revisions",
		"PUT /v1/files/d/a?at=1s":                            "unknown parameter",
		"GET /v1/changes/d":                                  `"from" is missing`,
		"GET /v1/diffs/d/a?from=0s&to=x":                     "expected a revision",
		"POST /v1/reverts/d":                                 `"to" is missing`,
		"POST /v1/reverts/d?to=0s&dry_run=maybe":             "expected true or false",
		"POST /v1/reverts/d/?to=0s&recursive=true":           "path",
		"DELETE /v1/versions/d/?recursive=true":              "path",
		"DELETE /v1/versions/?recursive=true":                "name a path below /",
		"GET /v1/versions/d?recursive=true&page_token=AAAAA": "page_token",
	} {
		failure := api.send(requestLine, "").requireError(http.StatusBadRequest, "invalid_argument")
		require.Contains(t, failure.Message, expected, requestLine)
	}
}

func TestStatusPageShowsVersionsAndDifferencesAsText(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x onerror="injected=1"><b>#?&`
	page, api := startBrowser(t), startSingleReplica(t)
	path := "/config/" + url.PathEscape(markup)
	var revisions []string
	for _, line := range []string{"first", "second", markup + "\r"} {
		revisions = append(revisions, api.writeFile(path, "same\n"+line+"\n"))
	}
	api.send("DELETE /v1/files"+path, "").requireSuccess()
	page.Navigate(api.baseURL + "/#view=files&path=/config")
	page.clickLink("History of this directory")
	page.waitForText("/config/" + markup + "\tdelete")
	page.SaveScreenshot("directory-versions")
	page.clickLink("update")
	page.waitForText("\n-second\n+" + markup + `\u{d}`)
	page.SaveScreenshot("difference")

	page.clickLink("Versions")
	page.waitForText("update\t12 B\tselect")
	page.Evaluate(fmt.Sprintf("[...document.links].find((link) => link.hash.endsWith('selected=%s')).click()",
		revisions[0]))
	page.waitForText("selected\n")
	page.SaveScreenshot("versions")
	page.clickLink("compare with the selected")
	page.waitForText("+++ /dev/null\n", "\n-same\n-first")
	page.clickLink("Versions")
	page.clickLink(revisions[1])
	page.waitForText("This is the file at "+revisions[1], "same\nsecond")
}
