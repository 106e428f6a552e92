package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestQuotasIsolateTheUsersOfACell(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, TLS: true})
	operator := runner.withFlags(celltest.BuildTLSArguments(cell.OperatorFiles)...)
	billing := runner.withFlags(celltest.BuildTLSArguments(cell.Authority.Issue("billing", pki.RoleClient))...)
	operator.getOutput("acl", "set", "/billing", "billing", "read,write,lock,admin")

	// An otherwise idle cell needs several entries to count these files of 77 bytes.
	directory := t.TempDir()
	for index := range 2000 {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%04d", index)), nil, 0o600))
	}
	billing.getOutput("import", directory, "/billing")
	operator.getOutput("quota", "set", "--path=/billing", "--max-stored-bytes=155000")
	billing.waitForOutput("stored-bytes  154000  155000", "quota", "show")
	content := strings.Repeat("x", 1000)
	billing.runUntilOutcomeIsKnown(content, "put", "/billing/large").requireExit(exitFailure, `max_stored_bytes of path "/billing"`)
	operator.putFile("/dispatch/large", content)
	billing.runUntilOutcomeIsKnown("", "quota", "rm", "--path=/billing").requireExit(exitAccessDenied, "admin")
	operator.waitForConditions(exitSuccess, "scoped_quota_near")

	operator.getOutput("quota", "set", "--principal=billing", "--max-sessions=2", "--max-lock-claims=1")
	billing.start("lock", "/billing/a", "--", "sh", "-c", "echo held; exec sleep 600").readLine()
	billing.start("lock", "/billing/b", "--", "true").wait().requireExit(exitFailure, `max_lock_claims of principal "billing"`)
	operator.getOutput("quota", "set", "--principal=billing", "--max-sessions=1")
	billing.start("lock", "/billing/b", "--", "true").wait().requireExit(exitFailure, `max_sessions of principal "billing"`)
	operator.start("lock", "/billing/b", "--", "true").wait().requireExit(exitSuccess, "")

	operator.getOutput("quota", "rm", "--principal=billing")
	operator.getOutput("quota", "set", "--path=/billing", "--max-stored-bytes=0")
	billing.start("lock", "/billing/b", "--", "true").wait().requireExit(exitSuccess, "")
	billing.putFile("/billing/large", content)

	for _, flags := range []string{
		"--path=/a --max-sessions=1", "--principal=a --max-stored-bytes=1", "--path= --max-stored-bytes=1", "--max-sessions=0",
		"--path=/a --principal=a --max-sessions=1", "--path=/a --result-retention=1h", "--path=/a/ --max-stored-bytes=1",
	} {
		operator.run(strings.Fields("quota set "+flags)...).requireExit(exitUsage, "")
	}
}

func TestQuotaShowAndStatusIncludeTheShardsOfGroups(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, TLS: true})
	operator := runner.withFlags(celltest.BuildTLSArguments(cell.OperatorFiles)...)
	billing := runner.withFlags(celltest.BuildTLSArguments(cell.Authority.Issue("billing", pki.RoleClient))...)
	operator.getOutput("acl", "set", "/billing", "billing", "read,write,lock,admin")
	billing.getOutput("shards", "create", "/billing/jobs", "--count=9")
	operator.getOutput("shards", "create", "/dispatch/jobs", "--count=80")
	operator.getOutput("quota", "set", "--max-lock-claims=110")
	operator.getOutput("quota", "set", "--principal=billing", "--max-lock-claims=10")
	operator.getOutput("quota", "set", "--path=/billing", "--max-stored-bytes=1000000")
	output := operator.getOutput("quota", "show")
	for _, expected := range []string{`\nshards +89 +110\n`, `/billing .* shards +9 +15\n`, ` billing +shards +9 +10\n`} {
		require.Regexp(t, expected, output+"\n")
	}
	operator.waitForOutput("shard_quota_near", "status", "--json")
	operator.waitForOutput("scoped_quota_near", "status", "--json")
}
