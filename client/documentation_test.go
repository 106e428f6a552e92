package client_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/celltest"
	"github.com/rookline/lockcell/internal/pki"
)

// sampleProgram runs SAMPLES, and then waits for the effect of the shard handler among them.
const sampleProgram = `package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/cache"
	"github.com/rookline/lockcell/client/election"
	"github.com/rookline/lockcell/client/shards"
)

func main() {
	if err := runSamples(context.Background()); err != nil {
		panic(err)
	}
}

func runSamples(ctx context.Context) error {
	SAMPLES
	watcher, err = cell.Watch(ctx, "/dispatch/shards/15/state", client.WatchOptions{AfterRevision: created.ModifyRevision})
	if err == nil {
		_, err = watcher.Next(ctx)
	}
	return err
}
`

// joinMatches concatenates the first group of each match of pattern, each followed by a newline.
func joinMatches(pattern, text string) string {
	var joined strings.Builder
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		joined.WriteString(match[1] + "\n")
	}
	return joined.String()
}

func TestDocumentationSamplesPrintWhatTheyClaim(t *testing.T) {
	page, err := os.ReadFile("../docs/go-client.md")
	require.NoError(t, err)
	samples := joinMatches("(?s)```go\n(.*?)```", string(page))
	expected := joinMatches(`"(.*?)"`, joinMatches(`// Prints (.*)`, samples))
	require.NotEmpty(t, expected)

	directory := t.TempDir()
	source, executable := filepath.Join(directory, "main.go"), filepath.Join(directory, "samples")
	require.NoError(t, os.WriteFile(source, []byte(strings.Replace(sampleProgram, "SAMPLES", samples, 1)), 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, source).CombinedOutput()
	require.NoError(t, err, string(output))

	cell := celltest.Start(t, celltest.Options{TLS: true})
	files := cell.Authority.Issue("worker", pki.RoleOperator)
	for name, target := range map[string]string{"ca.crt": files.CA, "worker.crt": files.Certificate, "worker.key": files.Key} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
	}
	command := exec.CommandContext(celltest.NewContext(t), executable)
	command.Dir, command.Env = directory, []string{"LOCKCELL_ENDPOINTS=" + strings.Join(cell.Endpoints(), ",")}
	output, err = command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Equal(t, expected, string(output))
}
