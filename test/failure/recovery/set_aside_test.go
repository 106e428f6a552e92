package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestSetAsideDataStaysUntilTheReplicaHasCaughtUp(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	damaged, others := cell.Replicas[0], cell.Replicas[1:]
	dataPath := filepath.Join(damaged.DataDirectory, "replica-data")
	// loseData replaces the metadata with label, and returns the label of the data that is set aside afterwards.
	loseData := func(label string) string {
		celltest.KillReplicas(t, damaged)
		require.NoError(t, os.WriteFile(dataPath+"/metadata", []byte(label), 0o600))
		celltest.StartReplicas(t, damaged)
		celltest.WaitUntil(t, func() error {
			metadata, err := os.ReadFile(dataPath + "/metadata")
			if string(metadata) == label {
				return fmt.Errorf("the %s data is still in use", label)
			}
			return err
		})
		actual, err := os.ReadFile(dataPath + ".set-aside/metadata")
		require.NoError(t, err)
		return string(actual)
	}
	celltest.KillReplicas(t, others...)
	for _, label := range []string{"first", "second", "third"} {
		require.Equal(t, "first", loseData(label))
	}

	celltest.StartReplicas(t, others...)
	celltest.WaitUntil(t, func() error {
		_, err := os.Stat(dataPath + ".set-aside/superseded")
		return err
	})
	require.Equal(t, "fourth", loseData("fourth"))
	require.NoDirExists(t, dataPath+".set-aside-2")
}
