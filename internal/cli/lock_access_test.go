package cli

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestLockReportsTheRemovalOfItsRuleDuringTheWait(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, TLS: true})
	operator := runner.withFlags(celltest.BuildTLSArguments(cell.Authority.Issue("admin", pki.RoleOperator))...)
	worker := runner.withFlags(celltest.BuildTLSArguments(cell.Authority.Issue("worker", pki.RoleClient))...)
	operator.getOutput("acl", "set", "/l", "worker", "lock")
	holder := operator.start("lock", "/l", "--", "sh", "-c", "echo; exec sleep 120")
	holder.readLine()
	waiter := worker.start("lock", "/l", "--session-name=queued", "--", "true")
	operator.waitForOutput(`"queued"`, "locks", "show", "/l", "--json")
	operator.getOutput("acl", "rm", "/l", "worker")
	require.NoError(t, holder.Process.Signal(syscall.SIGTERM))
	waiter.wait().requireExit(exitAccessDenied, "lockcell acl set")
}
