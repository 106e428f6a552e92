package celltest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
)

// WaitUntilStoppable waits until the primary counts a healthy majority without replica.
func WaitUntilStoppable(t testing.TB, cell *Cell, replica *localcell.Replica) {
	t.Helper()
	WaitUntil(t, func() error {
		_, err := RunCommand(t, cell, "member", "check-stop", replica.Name)
		if err != nil {
			require.Regexp(t, healthRefusalPattern, err.Error())
		}
		return err
	})
}
