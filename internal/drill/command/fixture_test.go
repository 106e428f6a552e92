package command_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// drillProcess is a `lockcell drill` command.
type drillProcess struct {
	*localcell.Process
	t       *testing.T
	logPath string
	// directory is the output directory of a runner or the data directory of an agent.
	directory string
	// marker is an environment entry that the process and its descendants have.
	marker string
}

// writeFile reads "; " as a line break and returns the path of a new file.
func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "; ", "\n")), 0o600))
	return path
}

func startProcess(t *testing.T, directoryFlag string, arguments ...string) *drillProcess {
	t.Helper()
	p := &drillProcess{t: t, logPath: filepath.Join(t.TempDir(), "output"), directory: t.TempDir()}
	p.marker = "DRILL_TEST_MARKER=" + p.directory
	var err error
	p.Process, err = localcell.StartProcess(localcell.ProcessConfig{
		Executable: celltest.GetBinary(t), Arguments: slices.Concat([]string{"drill", arguments[0], directoryFlag, p.directory}, arguments[1:]),
		Environment: []string{p.marker}, LogPath: p.logPath,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, p.Kill())
		p.waitForNoDescendants() // They could create a file during the removal of p.directory.
	})
	return p
}

func startRunner(t *testing.T, scriptText string, flags ...string) *drillProcess {
	t.Helper()
	return startProcess(t, "--output-dir", append([]string{"run", writeFile(t, scriptText)}, flags...)...)
}

func startAgent(t *testing.T, tokenPath string) (agent *drillProcess, address string) {
	t.Helper()
	agent = startProcess(t, "--data-dir", "agent", "--listen=127.0.0.1:0", "--replica-ports=0-0", "--token-file", tokenPath)
	return agent, agent.waitForOutput(`127\.0\.0\.1:\d+`)
}

func (p *drillProcess) readOutput() string {
	output, err := os.ReadFile(p.logPath)
	require.NoError(p.t, err)
	return string(output)
}

func (p *drillProcess) waitForOutput(pattern string) (match string) {
	p.t.Helper()
	celltest.WaitUntil(p.t, func() error {
		if match = regexp.MustCompile(pattern).FindString(p.readOutput()); match == "" {
			return fmt.Errorf("no %q in:\n%s", pattern, p.readOutput())
		}
		return nil
	})
	return match
}

// requireVerdict waits for the runner and checks its exit status against its report.
func (p *drillProcess) requireVerdict(expected report.Verdict) *report.Report {
	p.t.Helper()
	require.Equal(p.t, expected == report.VerdictPassed, p.Wait() == nil, p.readOutput())
	content, err := os.ReadFile(filepath.Join(p.directory, report.JSONFileName))
	require.NoError(p.t, err, p.readOutput())
	result := &report.Report{}
	require.NoError(p.t, json.Unmarshal(content, result))
	require.Equal(p.t, expected, result.Verdict, p.readOutput())
	return result
}

// listDescendants maps command lines to processes, orphaned ones included.
func (p *drillProcess) listDescendants() map[string]procfs.Proc {
	processes, err := procfs.AllProcs()
	require.NoError(p.t, err)
	descendants := map[string]procfs.Proc{}
	for _, process := range processes {
		environment, _ := process.Environ()
		commandLine, _ := process.CmdLine()
		if process.PID != p.ID() && slices.Contains(environment, p.marker) {
			descendants[strings.Join(commandLine, " ")] = process
		}
	}
	return descendants
}

func (p *drillProcess) waitForNoDescendants() {
	p.t.Helper()
	celltest.WaitUntil(p.t, func() error {
		if descendants := p.listDescendants(); len(descendants) > 0 {
			return fmt.Errorf("processes remain: %v", descendants)
		}
		return nil
	})
}
