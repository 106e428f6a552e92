package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// programVariable makes the test binary act as lockcell-bench, which starts itself as servers and workers.
const programVariable = "RUN_AS_LOCKCELL_BENCH"

func TestMain(m *testing.M) {
	if os.Getenv(programVariable) != "" {
		main()
		return
	}
	build := exec.Command("../../build.sh", filepath.Dir(os.Args[0]))
	build.Stderr = os.Stderr
	if build.Run() != nil || os.Setenv(programVariable, "true") != nil {
		os.Exit(1)
	}
	m.Run()
}

func runProgram(t *testing.T, arguments string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), os.Args[0], strings.Fields(arguments)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestCompareAndPeakTabulateEveryRun(t *testing.T) {
	directory := t.TempDir()
	common := " --repetitions 1 --seed 5 --warmup 500ms --output-dir " + directory
	runProgram(t, "compare --system lockcell --system echo --workers 20 --faults none --fault-count 1"+common)
	runProgram(t,
		"peak --system lockcell --tasks read --first-rate 100 --max-rate 200 --duration 1s --p99-limit 1m "+
			"--set workers=4 --set keys=10 --set drain=60000"+common)
	table := runProgram(t, "table "+directory)
	for _, pattern := range []string{
		`none workers=20 load=1 +lockcell +5 +[1-9].* passed\n`,
		`none workers=20 load=1 +echo +5 +[1-9].* unchecked\n`,
		`peak read rate=100 +lockcell +5 +[1-9].* passed\n`,
		`peak read rate=200 +lockcell +5 +[1-9].* passed\n`,
	} {
		require.Regexp(t, pattern, table)
	}
}

func TestCompareRejectsBadInputBeforeAnyRun(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--system consul":                       `unknown system "consul"`,
		"--faults flood":                        `unknown fault "flood"`,
		"--loads 0":                             `load="0"`,
		"--system etcd,serve.gogc=--data-dir=/": "expected a non-negative integer",
		"--system zookeeper,serve.gogc=1":       "unknown option serve.gogc",
	} {
		directory := t.TempDir()
		command := exec.Command(os.Args[0],
			strings.Fields("compare --workers 10 --system echo --output-dir "+directory+" "+arguments)...)
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestBreadthRunsEveryOperation(t *testing.T) {
	table := runProgram(t, "breadth --cold-files 1000 --duration 1ms")
	require.Regexp(t, `\nget, 256 KiB, cold( +[0-9.]+){9}\n`, table)
	require.Regexp(t, `\nstatus( +[0-9.]+){9}\n`, table)
}

func TestFsyncProbeRemovesItsFile(t *testing.T) {
	directory := t.TempDir()
	require.Contains(t, runProgram(t, "probe fsync --duration 10ms "+directory), "overwrite and fdatasync: p50")
	require.NoError(t, os.Remove(directory))
}
