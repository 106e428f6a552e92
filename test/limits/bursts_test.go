package limits

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

// A burst writes fileCount files with the given content as fast as its interface allows, and then reads them all.
type burst func(f *fixture, fileCount int, content []byte) (run func())

func BenchmarkBursts(b *testing.B) {
	for _, route := range []struct {
		name    string
		prepare burst
	}{
		{"go", prepareGoBurst},
		{"http", prepareHTTPBurst},
		{"python", newPythonBurst("threads")},
		{"asyncio", newPythonBurst("asyncio")},
		{"cli", prepareCLIBurst},
	} {
		for _, size := range []struct{ fileCount, contentBytes int }{{20000, 100}, {1000, 256 << 10}} {
			b.Run(fmt.Sprintf("%s/%d-files-of-%d-bytes", route.name, size.fileCount, size.contentBytes),
				func(b *testing.B) {
					measureOperation(b, func(f *fixture) func() {
						return route.prepare(f, f.scaleCount(size.fileCount),
							celltest.GenerateContent(size.contentBytes))
					})
				})
		}
	}
}

func prepareGoBurst(f *fixture, fileCount int, content []byte) func() {
	return func() {
		f.runCalls(fileCount, maxConcurrentCalls, func(index int) error {
			return getError(f.Put(f.tb.Context(), f.formatShortPath(index), content))
		})
		f.runCalls(fileCount, maxConcurrentCalls, func(index int) error {
			file, err := f.Get(f.tb.Context(), f.formatShortPath(index))
			return checkContent(content, file.Content, err)
		})
	}
}

func prepareHTTPBurst(f *fixture, fileCount int, content []byte) func() {
	const connectionCount = 64
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount}}
	sendRequest := func(method string, index int, body []byte) ([]byte, error) {
		url := f.cell.URL(f.cell.Replicas[index%len(f.cell.Replicas)]) + "/v1/files" + f.formatShortPath(index)
		request, err := http.NewRequestWithContext(f.tb.Context(), method, url, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if response.StatusCode >= http.StatusMultipleChoices {
			return nil, fmt.Errorf("%s %s: %s", method, url, response.Status)
		}
		return io.ReadAll(response.Body)
	}
	return func() {
		f.runCalls(fileCount, connectionCount, func(index int) error {
			return getError(sendRequest(http.MethodPut, index, content))
		})
		f.runCalls(fileCount, connectionCount, func(index int) error {
			actual, err := sendRequest(http.MethodGet, index, nil)
			return checkContent(content, actual, err)
		})
	}
}

func newPythonBurst(api string) burst {
	return func(f *fixture, fileCount int, content []byte) func() {
		return preparePythonBurst(f, api, fileCount, content)
	}
}

func preparePythonBurst(f *fixture, api string, fileCount int, content []byte) func() {
	command := exec.CommandContext(f.tb.Context(), celltest.FindProgram(f.tb, "python3"), "-B",
		"../../clients/python/tests/burst.py", api, f.directory, strconv.Itoa(fileCount))
	for _, replica := range f.cell.Replicas {
		command.Args = append(command.Args, replica.HTTPAddress)
	}
	command.Env, command.Stdin = append(os.Environ(), "PYTHONPATH=../../clients/python/src"), bytes.NewReader(content)
	return func() {
		output, err := command.CombinedOutput()
		require.NoError(f.tb, err, "%s", output)
	}
}

func prepareCLIBurst(f *fixture, fileCount int, content []byte) func() {
	source, destination := f.tb.TempDir(), f.tb.TempDir()
	for index := range fileCount {
		require.NoError(f.tb, os.WriteFile(filepath.Join(source, strconv.Itoa(index)), content, 0o600))
	}
	return func() {
		celltest.RequireCommand(f.tb, f.cell, "import", source, f.directory)
		celltest.RequireCommand(f.tb, f.cell, "export", f.directory, destination)
		f.runCalls(fileCount, 1, func(index int) error {
			actual, err := os.ReadFile(filepath.Join(destination, strconv.Itoa(index)))
			return checkContent(content, actual, err)
		})
	}
}

// checkContent returns readErr, or an error if the content that was read differs from expected.
func checkContent(expected, actual []byte, readErr error) error {
	if readErr == nil && !bytes.Equal(expected, actual) {
		return fmt.Errorf("read %d bytes that differ from the %d written", len(actual), len(expected))
	}
	return readErr
}
