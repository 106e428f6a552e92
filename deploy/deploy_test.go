// Package deploy_test checks the deployment files against the program.
package deploy_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// findMatches returns the first group of each match of pattern in the files at paths.
func findMatches(t *testing.T, pattern string, paths ...string) (matches []string) {
	t.Helper()
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Regexp(t, pattern, string(text), path)
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
			matches = append(matches, match[1])
		}
	}
	return matches
}

func runProgram(t *testing.T, path string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(celltest.NewContext(t), path, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestAlertsAndManualNameRealMetrics(t *testing.T) {
	// Some metrics exist only on a primary with a backup.
	cell := celltest.Start(t, celltest.Options{TLS: true})
	primary := cell.WaitForPrimary()
	runAsOperator := func(arguments ...string) {
		flags := append(celltest.BuildTLSArguments(cell.OperatorFiles), "--endpoints="+primary.ClientAddress)
		runProgram(t, celltest.GetBinary(t), append(flags, arguments...)...)
	}
	runAsOperator("put", "/file")
	// lockcell_condition exists only during a condition.
	runAsOperator("quota", "set", "--max-stored-bytes=1")
	// The primary reports the lag of a standby member once that has registered.
	_, err := cell.StartGateway(celltest.NewContext(t), localcell.Addresses{}, "--role=standby")
	require.NoError(t, err)
	celltest.WaitUntil(t, func() error {
		if !strings.Contains(cell.FetchPage(primary, "/metrics"), "lockcell_standby_lag_seconds") {
			return errors.New("no standby member is registered")
		}
		return nil
	})
	credentials, err := pki.Load(cell.Authority.Issue("prometheus", pki.RoleClient))
	require.NoError(t, err)
	scraper := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientConfig()}}
	response, err := scraper.Get(cell.URL(primary) + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)

	var actualNames []string
	for _, match := range regexp.MustCompile(`# TYPE (\w+)`).FindAllStringSubmatch(string(body), -1) {
		actualNames = append(actualNames, match[1])
	}
	const namePattern = `\b((?:lockcell|process)_\w+?)(?:_bucket|_count|_sum)?\b`
	require.Subset(t, actualNames, findMatches(t, namePattern,
		"prometheus/alerts.yml", "grafana/lockcell.json", "../docs/operations/monitoring.md",
		"../docs/operations/diagnosis.md"))
	for _, selector := range findMatches(t, `(operation="\w+")`, "prometheus/alerts.yml") {
		require.Contains(t, string(body), selector)
	}
	for code := range strings.SplitSeq(findMatches(t, `code=~"(.*?)"`, "prometheus/alerts.yml")[0], "|") {
		require.Contains(t, wire.Code_value, strings.ToUpper(code))
	}
}

func TestVariablesNameRealFlags(t *testing.T) {
	help := runProgram(t, celltest.GetBinary(t), "serve", "--help") + runProgram(t, celltest.GetBinary(t), "status", "--help")
	paths := []string{
		"Dockerfile", "systemd/lockcell.env", "systemd/gateway.env", "helm/lockcell/values.yaml",
		"../docs/operations/deploying.md", "../docs/operations/monitoring.md", "../docs/operations/membership.md",
		"helm/lockcell/templates/_helpers.tpl", "helm/lockcell/templates/voters.yaml",
		"helm/lockcell/templates/gateways.yaml",
	}
	for _, name := range findMatches(t, `LOCKCELL_(\w+)`, paths...) {
		require.Contains(t, help, "--"+strings.ToLower(strings.ReplaceAll(name, "_", "-"))+" ")
	}
}

func TestPrometheusScrapesEveryMemberOfTheExamples(t *testing.T) {
	const hostPattern = `(\w+\.example\.com):`
	require.Subset(t, findMatches(t, hostPattern, "prometheus/prometheus.yml"),
		findMatches(t, hostPattern, "systemd/lockcell.env", "systemd/gateway.env"))
}

func TestDockerfileCopiesEveryPackage(t *testing.T) {
	const module = "github.com/rookline/lockcell/"
	copiedDirectories := findMatches(t, `(?m)^COPY (\w+) `, "Dockerfile")
	for _, match := range regexp.MustCompile(module+`(\w+)`).FindAllStringSubmatch(runProgram(t, "go", "list", "-deps", module+"cmd/lockcell"), -1) {
		require.Contains(t, copiedDirectories, match[1])
	}
}

func TestAlertsFireOnlyOnTheirFaults(t *testing.T) {
	promtool := celltest.FindProgram(t, "promtool")
	runProgram(t, promtool, "check", "config", "--syntax-only", "prometheus/prometheus.yml")
	runProgram(t, promtool, "test", "rules", "prometheus/alerts_test.yml")
	require.Equal(t, findMatches(t, `alert: (\w+)`, "prometheus/alerts.yml"), findMatches(t, `alertname="(\w+)"`, "prometheus/alerts_test.yml"))
}

func TestDashboardQueriesAreValid(t *testing.T) {
	promtool := celltest.FindProgram(t, "promtool")
	encoded, err := os.ReadFile("grafana/lockcell.json")
	require.NoError(t, err)
	require.True(t, json.Valid(encoded))
	rules := []string{"groups:", "- name: dashboard", "  rules:"}
	for index, query := range findMatches(t, `"expr": (".*?[^\\]")`, "grafana/lockcell.json") {
		rules = append(rules, fmt.Sprintf("  - {record: query%d, expr: %s}", index, strings.ReplaceAll(query, "$__rate_interval", "1m")))
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(rules, "\n")), 0o600))
	runProgram(t, promtool, "check", "rules", path)
}

func TestBuildContextHasOnlyTheCopiedSources(t *testing.T) {
	expected := []string{"*", "!go.mod", "!go.sum"}
	for _, directory := range findMatches(t, `(?m)^COPY (\w+) `, "Dockerfile") {
		expected = append(expected, "!"+directory)
	}
	require.Equal(t, expected, findMatches(t, `(?m)^([^#\n].*)$`, "../.dockerignore"))
}

func TestGitIgnoresTheSecretsOfTheManual(t *testing.T) {
	git, repository := celltest.FindProgram(t, "git"), t.TempDir()
	patternsPath, err := filepath.Abs("../.gitignore")
	require.NoError(t, err)
	runProgram(t, git, "init", repository)
	for _, path := range []string{"certs/ca.key", "machines/r1/replica.key", "pods/lockcell-0.key", "cell.backup", "drill.token"} {
		runProgram(t, git, "-C", repository, "-c", "core.excludesFile="+patternsPath, "check-ignore", path)
	}
}

// systemd reads an interval of 0 as unset, and then applies the limit of journald.conf.
func TestUnitSetsALogIntervalThatNoBurstCanFill(t *testing.T) {
	text := findMatches(t, `(?m)^LogRateLimitIntervalSec=(.*)$`, "systemd/lockcell.service")[0]
	interval, err := time.ParseDuration(text)
	require.NoError(t, err)
	require.Positive(t, interval)
	require.LessOrEqual(t, interval, time.Microsecond)
}
