package celltest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
)

// NewClient returns a connected client that is aborted when the test ends.
func NewClient(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	connected, err := client.New(NewContext(t), config)
	require.NoError(t, err)
	t.Cleanup(connected.Abort)
	return connected
}
