package conformance

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// subject is one client library in one scenario.
type subject struct {
	name      string
	execute   func(arguments []string) (reply string)
	variables map[string]string
}

func TestScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("the test mostly drives other processes")
	}
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	var classPath string
	if problem := celltest.FindJavaBuildProblem(); problem == nil {
		classPath = celltest.BuildJavaClient(t)
	} else {
		t.Run("java", func(t *testing.T) { celltest.ReportMissingProgram(t, "the Java toolchain", problem) })
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			runScenario(t, path, classPath)
		})
	}
}

func runScenario(t *testing.T, path, classPath string) {
	t.Helper()
	script, err := os.ReadFile(path)
	require.NoError(t, err)
	s := &scenario{t: t, classPath: classPath}
	for index, line := range strings.Split(string(script), "\n") {
		switch {
		case line == "" || line[0] == '#':
		case line[0] == '@':
			s.injectFault(strings.Fields(line[1:]))
		default:
			failures := make([]error, len(s.subjects))
			var group sync.WaitGroup
			for subjectIndex, each := range s.subjects {
				group.Go(func() { failures[subjectIndex] = each.runStep(t, line) })
			}
			group.Wait()
			require.Empty(t, slices.DeleteFunc(failures, func(err error) bool { return err == nil }),
				"%s:%d: %s", path, index+1, line)
		}
	}
}

func (s *subject) runStep(t *testing.T, line string) error {
	t.Helper()
	line, isRepeated := strings.CutPrefix(line, "until ")
	command, expected, _ := strings.Cut(line, " => ")
	arguments := strings.Fields(command)
	for index, argument := range arguments {
		arguments[index] = s.expandWord(argument)
	}
	check := func() error { return s.matchReply(strings.Fields(expected), s.execute(arguments)) }
	if isRepeated {
		return localcell.WaitUntil(celltest.NewContext(t), "repeat the step", check)
	}
	return check()
}

func (s *subject) expandWord(word string) string {
	if text, count, isRepeated := strings.Cut(word, "*"); isRepeated {
		repeatCount, _ := strconv.Atoi(count)
		return strings.Repeat(text, repeatCount)
	}
	word = os.Expand(strings.ReplaceAll(word, "~", "/"+s.name), func(name string) string { return s.variables[name] })
	decoded, err := url.PathUnescape(word)
	if err != nil {
		panic(err)
	}
	return decoded
}

// matchReply binds variables only if the whole reply matches.
func (s *subject) matchReply(expected []string, reply string) error {
	actual, bound := strings.Split(reply, "\t"), map[string]string{}
	isMatch := slices.EqualFunc(expected, actual, func(pattern, word string) bool {
		if name, isVariable := strings.CutPrefix(pattern, "$"); isVariable && s.variables[name] == "" {
			bound[name] = word
			return true
		}
		if lower, isBound := strings.CutPrefix(pattern, ">"); isBound {
			number, _ := strconv.ParseUint(word, 10, 64)
			lowerBound, err := strconv.ParseUint(s.expandWord(lower), 10, 64)
			return err == nil && number > lowerBound
		}
		return slices.ContainsFunc(strings.Split(pattern, "|"),
			func(alternative string) bool { return s.expandWord(alternative) == word })
	})
	if !isMatch {
		return fmt.Errorf("%s replied %.200q, with the variables %v", s.name, actual, s.variables)
	}
	maps.Copy(s.variables, bound)
	return nil
}

// startAdapters passes the addresses and the credentials in the variables LOCKCELL_*. classPath may be empty.
func startAdapters(t *testing.T, classPath string, environment map[string]string) []*subject {
	t.Helper()
	subjects := []*subject{{"go", newGoAdapter(t, environment).execute, map[string]string{}}}
	for _, name := range []string{"python", "asyncio"} {
		python := exec.CommandContext(t.Context(), celltest.FindProgram(t, "python3"), "-B",
			"../../clients/python/tests/conformance_adapter.py", name)
		subjects = append(subjects, &subject{name, startProcess(t, python, environment), map[string]string{}})
	}
	if classPath != "" {
		java := exec.CommandContext(t.Context(), "java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp",
			classPath+":../../clients/java/target/test-classes", "com.rookline.lockcell.ConformanceAdapter")
		subjects = append(subjects, &subject{"java", startProcess(t, java, environment), map[string]string{}})
	}
	return subjects
}

func startProcess(t *testing.T, process *exec.Cmd, environment map[string]string) func([]string) string {
	t.Helper()
	process.Env = append(os.Environ(), "PYTHONPATH=../../clients/python/src", "PYTHONUTF8=1")
	for name, value := range environment {
		process.Env = append(process.Env, name+"="+value)
	}
	process.Stderr = t.Output()
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	replies := bufio.NewReader(output)
	return func(arguments []string) string {
		defer time.AfterFunc(2*celltest.Timeout, func() { _ = process.Process.Kill() }).Stop()
		_, _ = io.WriteString(input, strings.Join(arguments, "\t")+"\n") // The read reports an exit.
		reply, err := replies.ReadString('\n')
		if err != nil {
			return "the adapter has exited or timed out: " + err.Error()
		}
		return strings.TrimSuffix(reply, "\n")
	}
}
