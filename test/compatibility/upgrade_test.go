package compatibility

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestReleasedStateIsUpgradedWithoutAMutation(t *testing.T) {
	const stateVersionOffset = len("lockcell backup\n") + 4
	runForEachRelease(t, func(t *testing.T, releaseDirectory string) {
		t.Helper()
		replica := openDataDirectory(t, releaseDirectory)
		ctx, connected := celltest.NewContext(t), celltest.NewClient(t, client.Config{Endpoints: []string{replica.ClientAddress}})
		celltest.WaitUntil(t, func() error {
			var saved bytes.Buffer
			if err := connected.SaveBackup(ctx, &saved, nil); err != nil {
				return err
			}
			if actual := binary.BigEndian.Uint32(saved.Bytes()[stateVersionOffset:]); actual != state.FormatVersion {
				return fmt.Errorf("the backup has state version %d, expected %d", actual, state.FormatVersion)
			}
			return nil
		})
	})
}
