package client_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// An application that imports the client must not link the server, Raft or Pebble.
func TestClientImportsNoServerPackage(t *testing.T) {
	const module = "github.com/rookline/lockcell/"
	allowed := regexp.MustCompile(`^(golang\.org/x/|google\.golang\.org/protobuf/|github\.com/planetscale/vtprotobuf/|github\.com/google/btree$|` +
		module + `(client(/|$)|internal/(base/(clock|defect|wakeup)|clientcore|core/topology/distance|network/(framing|localuser|nonblocking|pki|tcpsocket|tcpstate)|protocol/(historyclient|wire)|rawclient)$))`)
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", "./...").Output()
	require.NoError(t, err)
	importPaths := strings.Fields(string(output))
	require.Contains(t, importPaths, module+"internal/protocol/wire")
	for _, importPath := range importPaths {
		assert.Regexp(t, allowed, importPath)
	}
}
