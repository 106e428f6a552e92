package runner

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
)

func createFile(t *testing.T, elements ...string) string {
	t.Helper()
	path := filepath.Join(elements...)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	return path
}

func TestLaterRunKeepsUserFilesThatResembleResults(t *testing.T) {
	for _, name := range []string{
		"profiles", "data", "data/data-20270108/results.csv", "data/data-1", "logs/r1.log/notes", "profiles/1-r1.svg",
	} {
		directory := t.TempDir()
		require.NoError(t, history.SaveRun(directory, &history.Run{}))
		path := createFile(t, directory, name)
		require.ErrorContains(t, removeEarlierResults(directory), "is not from an earlier drill", name)
		require.FileExists(t, path)
	}
}

func TestLaterRunRemovesTheFilesOfAKilledRun(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, history.SaveRun(directory, &history.Run{}))
	for _, name := range []string{"data/data-1/" + agent.MarkerFileName, "data/data-1/r1/log", "logs/r1.log", "profiles/1-r1.cpu", "report.json"} {
		createFile(t, directory, name)
	}
	require.NoError(t, removeEarlierResults(directory))
	require.NoError(t, os.Remove(directory))
}

func TestLocalAgentKeepsFilesThatItDidNotCreate(t *testing.T) {
	config := &Config{OutputDirectory: t.TempDir()}
	r := &Runner{config: *config, machines: []*machine{startLocalAgent(config.buildLocalAgentConfig())}}
	path := createFile(t, config.OutputDirectory, localDataDirectory, "bookings.csv")
	require.NoError(t, r.closeMachines())
	require.FileExists(t, path)
}
