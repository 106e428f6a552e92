package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/doctest"
)

const markupName = "<img src=x>"

// joinGroup returns the session of a new worker of /team/dispatch, and the events of that worker.
func (c *apiClient) joinGroup(name string) (string, *eventReader) {
	c.t.Helper()
	sessionID := c.createSession(name)
	revision := c.send("POST /v1/group-workers/team/dispatch", fmt.Sprintf(`{"session_id": %q, "value": "10.0.0.7:80"}`, sessionID)).getField("revision")
	return sessionID, c.openWatch("/team/dispatch/workers/" + sessionID + "?locks=true&after_revision=" + revision)
}

// createUnhealthyGroup leaves shard 0 stuck on a failing, cordoned worker, and 19,999 shards unowned.
func (c *apiClient) createUnhealthyGroup() (sessionID, sequencer string) {
	c.t.Helper()
	c.send("POST /v1/groups/team/dispatch", `{"shard_count": 1, "start_delay_ms": 0, "release_timeout_ms": 100}`).requireSuccess()
	sessionID, events := c.joinGroup(markupName)
	sequencer = events.readEvent().data["sequencer"].(string)
	c.send("POST /v1/shard-failures/team/dispatch",
		fmt.Sprintf(`{"session_id": %q, "index": 0, "sequencer": %q, "message": "no database"}`, sessionID, sequencer)).requireSuccess()
	c.send("PUT /v1/group-cordons/team/dispatch?worker_name="+url.QueryEscape(markupName), "").requireSuccess()
	require.Equal(c.t, "shard_revoked", events.readEvent().data["type"])
	c.send("PATCH /v1/groups/team/dispatch", `{"shard_count": 20000}`).requireSuccess()
	c.send("PUT /v1/group-pins/team/dispatch?index=0&worker_name=successor", "").requireSuccess()
	return sessionID, sequencer
}

func TestGroupIsReportedAndRepairedOverHTTP(t *testing.T) {
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1})
	api := connectToReplica(t, cell.Replicas[0])
	sessionID, sequencer := api.createUnhealthyGroup()
	celltest.WaitUntil(t, func() error {
		metrics := cell.FetchPage(cell.Replicas[0], "/metrics")
		for _, expected := range []string{
			"shard_groups 1", "shards 20000", "shards_unserved 20000", "shards_failing 1", "shards_unowned 19999",
			"shards_moving 1", "shards_stuck 1", "shard_workers 1", "shard_workers_failing 1",
			`condition{name="shard_moves_stuck",severity="warning"} 1`, `condition{name="shard_handlers_failing",severity="warning"} 1`,
		} {
			if !strings.Contains(metrics, "\nlockcell_"+expected+"\n") {
				return fmt.Errorf("the metrics lack %q", expected)
			}
		}
		return nil
	})
	group := decodeResponse[apijson.GroupPage](api.send("GET /v1/groups/team/dispatch", ""))
	require.Equal(t, []apijson.ShardPin{{Index: 0, WorkerName: "successor"}}, group.Pins)
	require.Equal(t, []apijson.GroupSummary{group.GroupSummary}, decodeResponse[apijson.GroupList](api.send("GET /v1/group-list/team/", "")).Groups)
	grants := decodeResponse[apijson.WorkerShards](api.send("GET /v1/group-workers/team/dispatch?session_id="+sessionID, "")).Grants
	require.Equal(t, "[{0 "+sequencer+" true}]", fmt.Sprint(grants))

	api.send("PATCH /v1/groups/team/dispatch", `{"shard_count": 1}`).requireSuccess()
	owners := decodeResponse[apijson.ShardList](api.send("GET /v1/shards/team/dispatch", ""))
	require.Equal(t, markupName, owners.Owners[0].WorkerName)
	moves := api.openWatch(fmt.Sprintf("/team/dispatch/shards?locks=true&recursive=true&after_revision=%d", owners.Revision))
	api.joinGroup("successor")
	for range 2 {
		api.send("POST /v1/shard-releases/team/dispatch", fmt.Sprintf(`{"session_id": %q, "grants": [{"index": 0, "sequencer": %q}]}`, sessionID, sequencer)).requireSuccess()
	}
	var event map[string]any
	for event["type"] != "lock_acquired" {
		event = moves.readEvent().data
	}
	require.Subset(t, event, map[string]any{"shard_index": 0.0, "shard_count": 1.0, "worker_name": "successor", "value": "10.0.0.7:80"})
}

func TestInvalidGroupRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	api := connectToReplica(t, celltest.Start(t, celltest.Options{ReplicaCount: 1}).Replicas[0])
	revision := api.send("POST /v1/groups/g", `{"shard_count": 4}`).getField("revision")
	for _, invalid := range []struct{ requestLine, body, expectedText string }{
		{"POST /v1/groups/other", `{}`, "shard_count"},
		{"PATCH /v1/groups/g", `{}`, "settings"},
		{"PATCH /v1/groups/g", `{"shard_count": 0}`, "shard_count is 0"},
		{"PATCH /v1/groups/g", `{"count": 8}`, `"count"`},
		{"PUT /v1/group-pins/g?worker_name=a", "", `"index" is missing`},
		{"PUT /v1/group-pins/g?worker_name=a&index=4294967296", "", "index"},
		{"DELETE /v1/group-cordons/g", "", `"worker_name" is missing`},
		{"PUT /v1/group-cordons/g?label=zone", "", "KEY=VALUE"},
		{"PUT /v1/group-cordons/g?label=zone%3Da&worker_name=a", "", "either worker_name or label"},
		{"PUT /v1/disabled-shards/g?index=4", "", "indexes 0 to 3"},
		{"DELETE /v1/disabled-shards/g", "", `"index" is missing`},
		{"PATCH /v1/shard-costs/g", `{"costs": [{"index": 0, "cost": 0}]}`, "cost is 0"},
		{"PATCH /v1/shard-costs/g", `{"costs": []}`, "requires costs"},
		{"GET /v1/shards/g?filter=failing", "", "expected owned, all or unserved"},
		{"POST /v1/group-workers/g", `{"session_id": "1", "labels": {"a=b": "c"}}`, "label key"},
		{"POST /v1/shard-preparations/g", `{"session_id": "1", "preparations": [{"index": 0}]}`, "revision"},
		{"POST /v1/group-workers/g", `{"name": "a"}`, "session_id"},
		{"POST /v1/group-workers/g", `{"session_id": "1", "weight": 0}`, "weight is 0"},
		{"POST /v1/shard-releases/g", `{"session_id": "1", "grants": [{"sequencer": "1"}]}`, "index is missing"},
		{"POST /v1/shard-failures/g", `{"session_id": "1", "index": 0}`, "sequencer"},
	} {
		require.Contains(t, api.send(invalid.requestLine, invalid.body).requireError(http.StatusBadRequest, "invalid_argument").Message, invalid.expectedText)
	}
	api.send("POST /v1/groups/g", `{"shard_count": 8}`).requireError(http.StatusPreconditionFailed, "failed_precondition")
	api.send("GET /v1/shards/other", "").requireError(http.StatusNotFound, "not_found")
	require.Equal(t, revision, api.send("GET /v1/shards/g", "").getField("revision"))
}

func TestStatusPageShowsWhatAGroupLacks(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	api := connectToReplica(t, celltest.Start(t, celltest.Options{ReplicaCount: 1}).Replicas[0])
	_, sequencer := api.createUnhealthyGroup()
	page.Navigate(api.baseURL)
	page.clickLink("Shards")
	page.waitForText("/team/dispatch\t20,000\t20,000\t19,999\t1\t1\t1\t1")
	page.SaveScreenshot("groups")

	page.clickLink("/team/dispatch")
	page.waitForText("Shards without an owner: 19,999. No worker can take them.", "Shards not released within 0.1 s: 1.",
		markupName+"\tfailing stuck cordoned", "shard 0: no database", "0\tsuccessor")
	require.Equal(t, "0", page.Evaluate("document.images.length"))
	page.SaveScreenshot("group")
	page.SetViewport(390, 700)
	require.Equal(t, "true", page.Evaluate("document.documentElement.scrollWidth <= innerWidth"))
	page.SaveScreenshot("narrow")

	page.clickLink("All shards")
	page.waitForText("0\t"+markupName+"\tfailing moving stuck", "worker cordoned", "1\t\tunowned", sequencer+"\t10.0.0.7:80")
	page.clickLink("0")
	page.waitForText("Shard 0 of /team/dispatch", "acquired\tshard unowned", sequencer)
	page.clickLink("Shards")
	page.searchPath(" team/dispatch/ ")
	page.waitForText("This group needs attention")
	page.searchPath("/team")
	page.waitForText("/team/dispatch\t20,000")
}

func TestStatusPageFindsShardsAndSortsWorkers(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1})
	api := connectToReplica(t, cell.Replicas[0])
	api.send("POST /v1/groups/team/dispatch", `{"shard_count": 20000, "start_delay_ms": 0, "max_shards_per_worker": 1}`).requireSuccess()
	api.send("PUT /v1/disabled-shards/team/dispatch?index=19999", "").requireSuccess()
	var sessionID string
	var grant map[string]any
	for _, name := range []string{"w10", "w9", "w11"} {
		var events *eventReader
		sessionID, events = api.joinGroup(name)
		grant = events.readEvent().data
	}
	api.send("PATCH /v1/shard-costs/team/dispatch", fmt.Sprintf(`{"costs": [{"index": %v, "cost": 50}]}`, grant["shard_index"])).requireSuccess()
	celltest.RequireCommand(t, cell, "session", "revoke", sessionID)
	listWorkers := func() string {
		return page.Evaluate(`[...document.querySelectorAll("td:first-child")].map(cell => cell.textContent).filter(name => name[0] == "w").join()`)
	}

	page.Navigate(api.baseURL + "/#view=group&path=/team/dispatch")
	page.waitForText("Shards whose owner has stopped renewing: 1.", "w11\tunresponsive", "The first 10 unserved shards")
	require.Equal(t, "w11,w10,w9", listWorkers())
	page.SaveScreenshot("workers")
	page.clickLink("Name")
	page.waitForText("Name ▾")
	require.Equal(t, "w9,w10,w11", listWorkers())
	page.clickLink("Name ▾")
	page.waitForText("Name ▴")
	require.Equal(t, "w11,w10,w9", listWorkers())
	page.searchPath("w1")
	page.waitForText(`Workers that match "w1"`)
	require.Equal(t, "w11,w10", listWorkers())

	page.searchPath("19999")
	page.waitForText("Shard 19999 of /team/dispatch", "disabled")
	page.searchPath("20000")
	page.waitForText("The group has the shards 0 to 19999.")
	page.searchPath(fmt.Sprint("/team/dispatch/shards/", grant["shard_index"]))
	page.waitForText("w11", "unresponsive", "Cost\n50")
	page.SaveScreenshot("shard")
}

func TestStatusPageExplainsCordonAndFindsTextWithSlash(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	api := connectToReplica(t, celltest.Start(t, celltest.Options{ReplicaCount: 1}).Replicas[0])
	api.send("POST /v1/groups/team/dispatch", `{"shard_count": 2, "start_delay_ms": 0, "max_shards_per_worker": 1}`).requireSuccess()
	api.send("PUT /v1/group-cordons/team/dispatch?worker_name=west/w2", "").requireSuccess()
	api.joinGroup("east/w1")
	api.joinGroup("west/w2")

	page.Navigate(api.baseURL + "/#view=group&path=/team/dispatch")
	page.waitForText("Each worker takes at most 1. Cordoned or leaving workers, which take none: 1.")
	page.searchPath("east/w")
	page.waitForText(`Workers that match "east/w"`, "east/w1")
	page.searchPath("team/dispatch/shards/1")
	page.waitForText("Shard 1 of /team/dispatch")
}

func TestDocumentedGroupCommands(t *testing.T) {
	t.Parallel()
	celltest.FindProgram(t, "curl")
	celltest.FindProgram(t, "jq")
	doctest.RunTranscripts(t, "../../../docs/guides/shards-http.md", celltest.Start(t,
		celltest.Options{ReplicaCount: 1}))
}
