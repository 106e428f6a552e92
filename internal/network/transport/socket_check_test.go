package transport

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedSocketCheckPreventsConnectionsInBothDirections(t *testing.T) {
	denial := errors.New("another user")
	restricted := startReplica(t, MeshConfig{Name: "a", CheckSocket: func(net.Conn) error { return denial }})
	other := startReplica(t, MeshConfig{Name: "b"})
	connectReplicas(restricted, other)
	_, err := restricted.DialStream(t.Context(), "b")
	require.ErrorIs(t, err, denial)
	_, err = other.DialStream(t.Context(), "a")
	require.Error(t, err)
}
