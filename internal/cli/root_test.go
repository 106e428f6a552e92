package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/version"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/doctest"
)

// reserveAddress returns a loopback address that the kernel assigns to no other socket during the test.
func reserveAddress(t *testing.T) string {
	t.Helper()
	var ports localcell.PortReservations
	t.Cleanup(func() { require.NoError(t, ports.Close()) })
	port, err := ports.Reserve()
	require.NoError(t, err)
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// newUnreachableRunner returns a runner whose endpoint refuses connections.
func newUnreachableRunner(t *testing.T) commandRunner {
	t.Helper()
	t.Setenv("LOCKCELL_ENDPOINTS", reserveAddress(t))
	return commandRunner{t: t}
}

func TestUsageErrorsNeedNoCell(t *testing.T) {
	runner := newUnreachableRunner(t)
	for commandLine, expectedMessage := range map[string]string{
		"gett /a":                             "Did you mean",
		"get":                                 "lockcell get --help",
		"acl set /a":                          "Usage: lockcell acl set PATH PRINCIPAL PERMISSIONS",
		"import missing-directory /a":         "local DIRECTORY",
		"get relative":                        `does not start with "/"`,
		"get /a --stale":                      "unknown flag",
		"get /a --timeout=0":                  "positive duration",
		"get /a --endpoints=http://localhost": "not HOST:PORT",
		"get /a --tls-ca=ca.crt":              "required together",
		"put /a/../b":                         `component ".."`,
		"put /a missing-file":                 "printf VALUE",
		"put /a /dev/zero":                    "262144",
		"put /a --lock=/l":                    "required together",
		"put /a --sequencer=5":                "required together",
		"put /a --lock= --sequencer=":         "empty",
		"put /a --lock=/l --sequencer=0":      "positive",
		"put /a --if-revision=":               "positive",
		"put /a --if-revision=5 --if-absent":  "if-absent",
		"put /a --request-id=":                "empty",
		"rm -r /":                             "refusing",
		"rm -r /jobs/":                        "trailing",
		"watch relative":                      `does not start with "/"`,
		"lock /l true":                        `"--"`,
		"lock /l --":                          "COMMAND",
		"lock /l --lease=0 -- true":           "expected 1s to 1m",
		"member":                              "missing subcommand",
		"member lst":                          `unknown subcommand "lst"`,
		"member add r6":                       "HOST:PORT",
		"session revoke first":                "positive",
		"acl set /a alice reed":               "unknown permission",
		"quota set":                           "at least one",
		"quota set --result-retention=1ms":    "at least 10m",
		"shards create /g":                    "--count is required",
		"shards create /g --count=0":          "from 1 to 1000000",
		"shards create g --count=1":           `does not start with "/"`,
		"shards configure /g":                 "at least one setting",
		"shards configure /g --start-delay=3": "such as 500ms",
		"shards pin /g first a":               `INDEX is "first"`,
		"shards run /g cat":                   `"--"`,
		"shards run /g --weight=0 -- cat":     "--weight is 0",
		"completion tcsh":                     "tcsh",
	} {
		require.Empty(t, runner.run(strings.Fields(commandLine)...).requireExit(exitUsage, expectedMessage))
	}
}

func TestUnreachableCellIsRetryable(t *testing.T) {
	runner := newUnreachableRunner(t)
	result := runner.run("--json", "put", "/a", "--timeout=200ms")
	result.requireExit(exitUnavailable, "")
	report := parseOutput[errorReport](t, result.stderr)
	require.Equal(t, "unavailable", report.Code)
	require.True(t, report.Retryable)
	require.Contains(t, runner.run("status").requireExit(exitUnavailable, ""), "no endpoint answers")
}

func TestKeyedRepeatThatReachesNoCellHasAnUnknownOutcome(t *testing.T) {
	result := newUnreachableRunner(t).run("rm", "/a", "--request-id=order", "--timeout=200ms")
	result.requireExit(exitOutcomeUnknown, "--request-id order")
}

func TestEnvironmentSetsAbsentFlags(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1})
	runner := commandRunner{t: t}
	t.Setenv("LOCKCELL_ENDPOINTS", cell.Endpoints()[0]+"\r")
	t.Setenv("LOCKCELL_VERSION", "1.2.3")
	t.Setenv("LOCKCELL_IF_ABSENT", "TRUE")
	runner.putFile("/a", "first")
	runner.run("put", "/a").requireExit(exitConditionFailed, "exists")
	runner.putFile("/a", "second", "--if-absent=false")
	t.Setenv("LOCKCELL_TIMEOUT", "soon")
	runner.run("get", "/a").requireExit(exitUsage, "LOCKCELL_TIMEOUT")
}

func TestVersionAndCompletionScripts(t *testing.T) {
	runner := commandRunner{t: t}
	require.Equal(t, "lockcell version "+version.String()+"\n", runner.getOutput("--version"))
	require.Contains(t, runner.getOutput("help", "exit-codes"), "128+N")
	for _, shell := range []string{"bash", "zsh", "fish"} {
		require.Contains(t, runner.getOutput("completion", shell), "__complete")
	}
}

func TestDocumentationNamesEveryCommand(t *testing.T) {
	documentation, err := os.ReadFile("../../docs/reference/cli.md")
	require.NoError(t, err)
	for _, command := range newRootCommand().Commands() {
		if command.IsAvailableCommand() {
			require.True(t, strings.Contains(string(documentation), "`"+command.Name()),
				"docs/reference/cli.md omits %s", command.Name())
		}
	}
}

func TestDocumentedCommands(t *testing.T) {
	celltest.FindProgram(t, "jq")
	doctest.RunTranscripts(t, "../../docs/reference/cli.md", celltest.Start(t, celltest.Options{}))
}
