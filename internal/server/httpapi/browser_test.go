package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/browsertest"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

type browser struct {
	*browsertest.Browser
	t *testing.T
}

func startBrowser(t *testing.T) *browser {
	t.Helper()
	if testing.Short() {
		t.Skip("the test only drives other processes")
	}
	return &browser{Browser: browsertest.Start(t), t: t}
}

func (b *browser) waitForText(expectedTexts ...string) {
	b.t.Helper()
	celltest.WaitUntil(b.t, func() error {
		actual := b.Evaluate("document.body.innerText")
		for _, expected := range expectedTexts {
			if !strings.Contains(actual, expected) {
				return fmt.Errorf("the page does not contain %q:\n%s", expected, actual)
			}
		}
		return nil
	})
	require.Equal(b.t, "0 undefined", b.Evaluate("document.querySelectorAll('img, b').length + ' ' + window.injected"))
}

// clickLink waits for the link, because a refresh that times out removes the content until the next one.
func (b *browser) clickLink(text string) {
	b.t.Helper()
	b.waitForValue(fmt.Sprintf("[...document.links].some((link) => link.textContent === %s && (link.click(), true))", encodeJSON(text)), "true")
}

func TestStatusPageShowsMarkupAsText(t *testing.T) {
	t.Parallel()
	const markup = `<img src=x onerror="injected=1"><b>#?&%2F'`
	page := startBrowser(t)
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	backups := cell.WaitForBackups()
	api := connectToReplica(t, backups[0])
	path := "/shards/" + url.PathEscape(markup)
	previousID, holderID := api.createSession("worker-17"), api.createSession(markup)
	api.acquireLock(path, previousID)
	api.send("DELETE /v1/sessions/"+previousID, "").requireSuccess()
	sequencer := api.send("POST /v1/locks"+path, string(encodeJSON(map[string]string{"session_id": holderID, "value": markup}))).getField("sequencer")
	api.send("POST /v1/lock-queue"+path, formatClaim(api.createSession("standby"))).requireStatus(http.StatusNoContent)
	api.send("PUT /v1/files"+path+"?ephemeral_session_id="+holderID, "content "+markup).requireSuccess()
	for index := range 201 {
		api.send(fmt.Sprintf("PUT /v1/files/many/file-%03d", index), "\xff").requireSuccess()
	}

	page.Navigate(api.baseURL)
	page.waitForText("r1", "r2", "r3", "primary", "caught up", "202")
	page.SaveScreenshot("members")
	for _, step := range []struct {
		link, screenshot string
		expectedTexts    []string
	}{
		{"Locks", "locks", []string{"/shards/" + markup, sequencer}},
		{"/shards/" + markup, "lock", []string{"standby", "worker-17", "session closed"}},
		{holderID, "session", []string{"Held locks (1)", "/shards/" + markup}},
		{"Sessions", "sessions", []string{"standby", markup}},
		{"Files", "root", []string{"many/"}},
		{"shards/", "directory", []string{markup}},
		{markup, "file", []string{"content " + markup}},
		{"Files", "root", []string{"many/"}},
		{"many/", "first-page", []string{"file-199"}},
		{"Next page", "second-page", []string{"file-200"}},
		{"file-200", "binary-file", []string{"not UTF-8"}},
	} {
		page.clickLink(step.link)
		page.waitForText(step.expectedTexts...)
		page.SaveScreenshot(step.screenshot)
	}

	page.clickLink("Members")
	require.NoError(t, backups[1].Kill())
	page.waitForText("unreachable")
	page.SaveScreenshot("degraded")
	require.NoError(t, backups[0].Kill())
	page.waitForText("The replica does not answer")
	require.NotContains(t, page.Evaluate("document.body.innerText"), "caught up")
}

func TestPageOnAnotherOriginCannotUseTheCell(t *testing.T) {
	page := startBrowser(t)
	_, api := startCell(t)
	revision := api.send("PUT /v1/files/a", "injected = 1").getField("revision")
	const postOptions = `{method: "POST", mode: "no-cors", body: '{"operations": [{"type": "delete", "path": "/a"}]}'}`

	otherSite := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<!doctype html><script src="%s/v1/files/a"></script>other site`, api.baseURL)
	}))
	defer otherSite.Close()
	page.Navigate(otherSite.URL)
	page.waitForText("other site")
	require.Equal(t, "TypeError", page.Evaluate(`fetch("`+api.baseURL+`/v1/files/a").catch((error) => error.name)`))
	page.Evaluate(`fetch("` + api.baseURL + `/v1/transactions", ` + postOptions + `).catch(String)`)

	page.Navigate(strings.Replace(api.baseURL, "127.0.0.1", browsertest.LoopbackAlias, 1) + "/v1/directories/")
	page.waitForText("permission_denied")
	require.Equal(t, revision, api.send("GET /v1/directories/", "").getField("revision"))
}
