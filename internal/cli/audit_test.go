package cli

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// waitForAuditRecords returns the audit records of all replicas once each of expectedTexts is in one.
func waitForAuditRecords(t *testing.T, cell *celltest.Cell, expectedTexts ...string) (records []string) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		records = nil
		for _, replica := range cell.Replicas {
			content, err := os.ReadFile(replica.LogPath)
			require.NoError(t, err)
			records = slices.AppendSeq(records, strings.Lines(string(content)))
		}
		records = slices.DeleteFunc(records, func(line string) bool { return !strings.Contains(line, `msg="audit: `) })
		for _, expected := range expectedTexts {
			if actual := strings.Join(records, ""); !strings.Contains(actual, expected) {
				return fmt.Errorf("no audit record contains %s:\n%s", expected, actual)
			}
		}
		return nil
	})
	return records
}

func TestAuditLogNamesThePrincipal(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, TLS: true, Arguments: []string{"--log-level=error"}})
	ctx, replica := celltest.NewContext(t), cell.Replicas[0]
	adminFiles, workerFiles := cell.Authority.Issue("alice", pki.RoleOperator), cell.Authority.Issue("worker", pki.RoleClient)
	admin, worker := runner.withFlags(celltest.BuildTLSArguments(adminFiles)...), runner.withFlags(celltest.BuildTLSArguments(workerFiles)...)
	runCurl := func(urlPath string, arguments ...string) {
		arguments = append(arguments, "-s", "--cacert", adminFiles.CA, cell.URL(replica)+urlPath)
		require.NoError(t, exec.CommandContext(ctx, celltest.FindProgram(t, "curl"), arguments...).Run())
	}
	credentials, err := client.LoadCredentials(adminFiles.CA, adminFiles.Certificate, adminFiles.Key)
	require.NoError(t, err)
	session, err := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints(), Credentials: credentials}).NewSession(ctx)
	require.NoError(t, err)

	admin.getOutput("acl", "set", "/public", "worker", "read,write")
	admin.getOutput("quota", "set", "--max-sessions=77")
	admin.getOutput("backup", "save", t.TempDir()+"/cell.backup")
	admin.getOutput("member", "transfer-primary", replica.Name)
	admin.getOutput("member", "list")
	worker.putFile("/public/a", "content")
	worker.getOutput("get", "/public/a")
	for _, arguments := range [][]string{{"get", "/secret"}, {"watch", "/secret"}, {"member", "remove", "r1"}, {"backup", "save", t.TempDir() + "/b"}} {
		worker.runUntilOutcomeIsKnown("", arguments...).requireExit(exitAccessDenied, "")
	}
	runCurl("/v1/files/secret", "-X", "DELETE", "--cert", workerFiles.Certificate, "--key", workerFiles.Key)
	runCurl("/v1/files/anonymous")
	runCurl("/v1/files/proxied", "-H", "Forwarded: for=192.0.2.8")
	longHops := "X-Forwarded-For: " + strings.Repeat("198.51.100.1, ", 100) + "192.0.2.7"
	runCurl("/v1/locks/proxied", "-H", longHops, "--cert", workerFiles.Certificate, "--key", workerFiles.Key)
	runCurl("/v1/files/browser", "-H", "Sec-Fetch-Site: cross-site", "--cert", adminFiles.Certificate, "--key", adminFiles.Key)
	renewal := &wire.RenewSessions{SessionIds: []uint64{uint64(session.ID())}}
	_, err = replica.Call(ctx, &wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}})
	require.NoError(t, err)
	admin.getOutput("session", "revoke", fmt.Sprint(session.ID()))

	const byAdmin, byWorker = "principal=alice remote_host=127.0.0.1 operation=", "principal=worker remote_host=127.0.0.1 operation="
	expectedTexts := []string{
		"operation=initialize_cell",
		byAdmin + "set_acl path=/public rule_principal=worker permissions=read,write outcome=succeeded revision=",
		byAdmin + "set_limits max_sessions=77 outcome=succeeded",
		byAdmin + "save_backup outcome=succeeded",
		byAdmin + "transfer_primary member=" + replica.Name,
		byAdmin + fmt.Sprint("revoke_session session_id=", session.ID()),
		byAdmin + `"GET /v1/files/browser" reason="cross-origin`,
		byWorker + `get_file reason="principal \"worker\" has no read permission on \"/secret\""`,
		byWorker + "watch reason=", byWorker + "administer reason=", byWorker + "save_backup reason=", byWorker + "transaction reason=",
		`principal="" remote_host=127.0.0.1 operation="GET /v1/files/anonymous" reason="a client certificate is required`,
		"operation=renew_sessions reason=",
		`remote_host=127.0.0.1 forwarded="for=192.0.2.8" operation="GET /v1/files/proxied"`,
		`principal=worker remote_host=127.0.0.1 forwarded_for="...`, `198.51.100.1, 192.0.2.7" operation=get_lock reason=`,
	}
	for _, record := range waitForAuditRecords(t, cell, expectedTexts...) {
		require.True(t, slices.ContainsFunc(expectedTexts, func(text string) bool { return strings.Contains(record, text) }), "unexpected record %s", record)
	}
}
