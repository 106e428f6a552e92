// Package docs_test checks the samples and the links of the documentation.
package docs_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/doctest"
)

const repositoryRoot = "../.."

// programFormat runs SAMPLES, and then waits for the effect of the shard handler among them. Its
// argument is a list of further imports.
const programFormat = `package main

import (
	"context"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	%s
)

func main() {
	if err := runSamples(context.Background()); err != nil {
		panic(err)
	}
}

func runSamples(ctx context.Context) error {
	SAMPLES
	for ; ; time.Sleep(10 * time.Millisecond) {
		if _, err := cell.Stat(ctx, "/dispatch/shards/15/state"); err == nil {
			return nil
		}
	}
}
`

func TestReadmeTranscript(t *testing.T) {
	celltest.FindProgram(t, "curl")
	doctest.RunTranscripts(t, repositoryRoot+"/README.md", celltest.Start(t, celltest.Options{}))
}

func TestHistoryTranscript(t *testing.T) {
	celltest.FindProgram(t, "curl")
	celltest.FindProgram(t, "jq")
	doctest.RunTranscripts(t, repositoryRoot+"/docs/guides/history.md", celltest.Start(t, celltest.Options{}))
}

func TestReadmeSampleOwnsShards(t *testing.T) {
	doctest.RunGoSamples(t, repositoryRoot+"/README.md", fmt.Sprintf(programFormat, ""), t.TempDir(),
		celltest.Start(t, celltest.Options{}))
}

func TestGoClientSamplesPrintDocumentedOutput(t *testing.T) {
	const imports = `"errors"; "fmt"; "os"; "strings"
		"github.com/rookline/lockcell/client/cache"
		"github.com/rookline/lockcell/client/election"`
	cell, directory := celltest.Start(t, celltest.Options{TLS: true}), t.TempDir()
	files := cell.Authority.Issue("worker", pki.RoleOperator)
	for name, target := range map[string]string{
		"ca.crt": files.CA, "worker.crt": files.Certificate, "worker.key": files.Key,
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
	}
	doctest.RunGoSamples(t, repositoryRoot+"/docs/guides/go-client.md", fmt.Sprintf(programFormat, imports),
		directory, cell)
}
