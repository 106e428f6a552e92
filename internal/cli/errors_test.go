package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestHintNamesTheLikelyCause(t *testing.T) {
	for expected, failure := range map[string]*wire.Error{
		"earlier release": wire.ValidateRequest(&wire.Request{}),
		"--listen-client": wire.NewError(wire.Code_UNAVAILABLE, "no replica is reachable (localhost:7501: no reply)"),
		"grant delay":     wire.NewError(wire.Code_LOCK_HELD, "lock was not granted"),
	} {
		require.Contains(t, describeError(newRootCommand(), convertFailure(failure)).Hint, expected)
	}
}

func TestServeIgnoresTheCaseOfKeywords(t *testing.T) {
	commandRunner{t: t}.run("serve", "--name=g", "--data-dir", t.TempDir(), "--peers=g=127.0.0.1:1",
		"--role=Gateway", "--log-format=JSON").requireExit(exitUsage, "lists only this gateway")
}
