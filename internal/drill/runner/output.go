package runner

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/drill/script"
)

// localDataDirectory holds the replicas' data while a run on one machine lasts.
const localDataDirectory = "data"

// prepareOutputDirectory creates and locks directory and removes the results of an earlier run. It
// deletes nothing in a directory that has no run.json, or other files among those results.
func prepareOutputDirectory(directory string) (lock io.Closer, err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("another drill is using the output directory %s: %w", directory, err)
	} else {
		err = removeEarlierResults(directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// generatedPathPattern matches what a run creates in the subdirectories of its output directory.
var generatedPathPattern = regexp.MustCompile(`^(data/data-\d+|history/worker-\d+\.history|` +
	`logs/([rg]\d+(-proxy)?|(worker|command|agent)-\d+)\.log|` +
	`profiles/\d+-[rg]\d+\.(` + strings.Join(script.ProfileKinds, "|") + `))$`)

func removeEarlierResults(directory string) error {
	_, loadErr := history.LoadRun(directory)
	names := slices.Concat(agent.ResultDirectories, []string{localDataDirectory, report.JSONFileName, report.HTMLFileName, history.RunFileName})
	for _, name := range names {
		if path := findForeignPath(directory, name, loadErr == nil); path != "" {
			return fmt.Errorf("%s exists and is not from an earlier drill: select another output directory", path)
		}
	}
	for _, name := range names {
		if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// findForeignPath returns the path of name in directory, or of an entry in it, that no run created, or "".
func findForeignPath(directory, name string, hasEarlierRun bool) string {
	path := filepath.Join(directory, name)
	info, err := os.Lstat(path)
	if err != nil {
		return ""
	}
	var expectedType fs.FileMode
	if name == localDataDirectory || slices.Contains(agent.ResultDirectories, name) {
		expectedType = fs.ModeDir
	}
	if !hasEarlierRun || info.Mode().Type() != expectedType {
		return path
	}
	entries, _ := os.ReadDir(path) // A directory that cannot be read cannot be emptied either.
	for _, entry := range entries {
		if !isGeneratedEntry(directory, name, entry) {
			return filepath.Join(path, entry.Name())
		}
	}
	return ""
}

// isGeneratedEntry reports whether a run has created entry in the subdirectory name of directory.
func isGeneratedEntry(directory, name string, entry fs.DirEntry) bool {
	if name != localDataDirectory {
		return entry.Type().IsRegular() && generatedPathPattern.MatchString(name+"/"+entry.Name())
	}
	_, err := os.Lstat(filepath.Join(directory, name, entry.Name(), agent.MarkerFileName))
	return err == nil && entry.IsDir() && generatedPathPattern.MatchString(name+"/"+entry.Name())
}
