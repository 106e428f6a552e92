package transport

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestFailedSocketCheckPreventsConnectionsInBothDirections(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		virtualNetwork := &virtualtime.Network{}
		denial := errors.New("another user")
		restricted := startReplica(t, virtualNetwork, MeshConfig{Name: "a", Address: addressA, CheckSocket: func(net.Conn) error { return denial }})
		other := startReplica(t, virtualNetwork, MeshConfig{Name: "b", Address: addressB})
		_, err := restricted.mesh.DialStream(t.Context(), "b", addressB)
		require.ErrorIs(t, err, denial)
		_, err = other.mesh.DialStream(t.Context(), "a", addressA)
		require.Error(t, err)
	})
}
