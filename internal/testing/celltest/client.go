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

// ConnectClient is NewClient with the default configuration. A client of one endpoint uses only that replica.
func ConnectClient(t testing.TB, endpoints ...string) *client.Client {
	t.Helper()
	return NewClient(t, client.Config{Endpoints: endpoints, DisableDiscovery: len(endpoints) == 1})
}

// AcquireLock acquires the lock at path in a new session of owner.
func AcquireLock(t testing.TB, owner *client.Client, path string, options ...client.SessionOption) *client.Lock {
	t.Helper()
	session, err := owner.NewSession(NewContext(t), options...)
	require.NoError(t, err)
	lock, err := session.Acquire(NewContext(t), path)
	require.NoError(t, err)
	return lock
}

// PutFile writes content to path.
func PutFile(t testing.TB, writer *client.Client, path, content string) {
	t.Helper()
	_, err := writer.Put(NewContext(t), path, []byte(content))
	require.NoError(t, err)
}

// RequireContent requires that a read of path returns expected.
func RequireContent(t testing.TB, reader *client.Client, path, expected string) {
	t.Helper()
	file, err := reader.Get(NewContext(t), path)
	require.NoError(t, err)
	require.Equal(t, expected, string(file.Content))
}
