package httpapi

import (
	"fmt"
	"net/url"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/browsertest"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// waitForValue waits until the JavaScript expression has the value expected.
func (b *browser) waitForValue(expression, expected string) {
	b.t.Helper()
	celltest.WaitUntil(b.t, func() error {
		if actual := b.Evaluate(expression); actual != expected {
			return fmt.Errorf("%s is %q, expected %q", expression, actual, expected)
		}
		return nil
	})
}

func (b *browser) searchPath(text string) {
	b.t.Helper()
	b.Evaluate("document.querySelector('input').value = ''")
	b.SendKeys("input", text+"\r")
}

func TestStatusPageFollowsAnOutageWhileTextIsSelected(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 5, InjectsFaults: true})
	api := connectToReplica(t, cell.Replicas[0])
	page.Navigate(api.baseURL)
	page.waitForText("healthy", "Updated ", "caught up")
	page.DoubleClick("h1")
	require.Equal(t, "lockcell", page.Evaluate("getSelection().toString().trim()"))
	page.SaveScreenshot("healthy")

	require.NoError(t, cell.Replicas[3].Kill())
	require.NoError(t, cell.Replicas[4].Kill())
	page.waitForText("The cell is degraded", "the primary cannot reach replica r4", "r4\tbackup\tunreachable", "r5\tbackup\tunreachable", "caught up")
	page.SaveScreenshot("degraded")
	api.send("GET /v1/health", "").requireSuccess()

	require.NoError(t, cell.Replicas[2].Kill())
	const cause = "no majority: 2 of 5 voters answer with their data, and 3 are required; start or reconnect r3, r4, r5"
	page.waitForText("The cell is unavailable", cause, "r1\tvoter\trunning", "r2\tvoter\trunning", "r3\tvoter\tunreachable")
	page.SaveScreenshot("unavailable")
	require.Equal(t, "unavailable", api.send("GET /v1/health", "").getField("state"))
	celltest.WaitUntil(t, func() error {
		output, _ := exec.CommandContext(t.Context(), celltest.GetBinary(t), "status", "--endpoints", cell.Endpoints()[0]).Output()
		if !strings.Contains(string(output), cause) {
			return fmt.Errorf("the status command does not name the same cause:\n%s", output)
		}
		return nil
	})

	require.NoError(t, cell.Replicas[0].Pause())
	page.waitForText("the cell's health is unknown", "Updated ")
	require.NotContains(t, page.Evaluate("document.body.innerText"), "running")
	page.SaveScreenshot("paused")
	require.NoError(t, cell.Replicas[0].Resume())
	for _, replica := range cell.Replicas[2:] {
		require.NoError(t, replica.Start())
	}
	page.waitForText("healthy")

	// A tab that becomes visible an hour later has old data until the next answer.
	require.Contains(t, page.Evaluate(`(Date.now = () => new Date().getTime() + 3600_000,
		document.dispatchEvent(new Event("visibilitychange")), document.querySelector("header").innerText)`), "out of date")
}

func TestStatusPageDoesNotMisrepresentValuesOrPaths(t *testing.T) {
	t.Parallel()
	const integer = "\x00\x00\x00\x00\x00\x00\x00*"
	page := startBrowser(t)
	api := startSingleReplica(t)
	sessionID := api.createSession("worker-17")
	api.send("POST /v1/locks/shards/17", string(encodeJSON(map[string]string{"session_id": sessionID, "value": integer}))).requireSuccess()
	api.acquireLock("/shards/"+url.PathEscape("18 "), sessionID)
	api.send("PUT /v1/files/counter", integer).requireSuccess()
	page.Navigate(api.baseURL)
	page.waitForText("healthy")

	page.searchPath("/shards/17 ")
	page.waitForText("Locks / shards / 17", "worker-17", "binary: 00 00 00 00 00 00 00 2a")
	page.SaveScreenshot("lock")
	for _, directory := range []string{"/", "shards/", "/shards"} {
		page.searchPath("/shard")
		page.waitForText("No lock is held or awaited at or below /shard,")
		page.searchPath(directory)
		page.waitForText("/shards/17\tworker-17", `"/shards/18 "`)
	}
	page.SaveScreenshot("directory")
	page.clickLink(`"/shards/18 "`)
	page.waitForText(`Locks / shards / "18 "`, "worker-17")

	page.clickLink("Files")
	page.searchPath("/counter")
	page.waitForText("The content is binary", "0000:  00 00 00 00 00 00 00 2a")
	page.SaveScreenshot("file")
}

func TestStatusPageKeepsItsPositionUntilNavigation(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	api := startSingleReplica(t)
	var sessionIDs []string
	for index := range 410 {
		sessionIDs = append(sessionIDs, api.createSession(fmt.Sprintf("worker-%03d", index)))
	}
	page.SetViewport(390, 700)
	page.Navigate(api.baseURL + "/#view=sessions")
	page.waitForText("worker-199")

	page.Evaluate(fmt.Sprintf(`[...document.links].filter((link) => link.text === %q).map((link) => {
		link.focus();
		getSelection().selectAllChildren(link);
		link.closest(".table").scrollLeft = 50;
	})`, sessionIDs[100]))
	const getPosition = `[document.activeElement.text, getSelection(), document.querySelector(".table").scrollLeft, scrollY > 1000]`
	expectedPosition := fmt.Sprintf("%s,%[1]s,50,true", sessionIDs[100])
	require.Equal(t, expectedPosition, page.Evaluate(getPosition))
	api.send("DELETE /v1/sessions/"+sessionIDs[1], "").requireSuccess()
	page.waitForText("worker-200")
	require.Equal(t, expectedPosition, page.Evaluate(getPosition))
	require.NotContains(t, page.Evaluate("document.body.innerText"), "worker-001")

	for _, step := range []struct{ link, expectedFirstName string }{
		{"Next page", "worker-201"}, {"Previous page", "worker-000"}, {"Next page", "worker-201"}, {"Next page", "worker-401"},
		{"Previous page", "worker-201"}, {"First page", "worker-000"},
	} {
		page.Evaluate("scrollTo(0, document.body.scrollHeight)")
		page.clickLink(step.link)
		page.waitForValue(`document.querySelector("td + td")?.textContent`, step.expectedFirstName)
		require.Equal(t, "0", page.Evaluate("scrollY"), step.link)
		page.SaveScreenshot(step.expectedFirstName)
	}
}

func TestStatusPageWithRestrictedCertificate(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("the test only drives other processes")
	}
	cell := celltest.Start(t, celltest.Options{TLS: true, InjectsFaults: true})
	runAsOperator := func(arguments ...string) {
		flags := append(celltest.BuildTLSArguments(cell.OperatorFiles), "--endpoints="+strings.Join(cell.Endpoints(), ","))
		output, err := exec.CommandContext(t.Context(), celltest.GetBinary(t), append(flags, arguments...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runAsOperator("acl", "set", "/team", "viewer", "read")
	runAsOperator("put", "/team/settings")
	runAsOperator("put", "/private/payroll")
	runAsOperator("lock", "/team/job", "--", "true")
	page := &browser{Browser: browsertest.StartWithCertificate(t, cell.Authority.Issue("viewer", pki.RoleClient)), t: t}
	backups := cell.WaitForBackups()
	page.Navigate(cell.URL(backups[0]))
	page.waitForText("healthy", backups[1].Name+"\t", "caught up", `Usage is not shown: principal "viewer"`)

	page.clickLink("Files")
	page.waitForText(`principal "viewer" has no read permission on "/"`, "Enter a path")
	page.SaveScreenshot("denied")
	page.searchPath("/team")
	page.waitForText("Files / team", "settings")
	page.searchPath("/private")
	page.waitForText(`no read permission on "/private"`)
	require.NotContains(t, page.Evaluate("document.body.innerText"), "payroll")
	page.clickLink("Locks")
	page.searchPath("/team/job ")
	page.waitForText("Locks / team / job", "lock released")

	page.clickLink("Members")
	runAsOperator("quota", "set", "--max-stored-bytes=1")
	require.NoError(t, backups[1].Kill())
	page.waitForText("The cell is degraded", "storage_quota_reached: ", backups[1].Name+"\tbackup\tunreachable")
	require.Equal(t, 1, strings.Count(page.Evaluate("document.body.innerText"), "storage_quota_reached"))
	page.SaveScreenshot("degraded")
}
