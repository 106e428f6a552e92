package disktest

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloneDoesNotDeadlockWithLinkOrLock(t *testing.T) {
	fs := NewFS()
	WriteFile(t, fs, "/file", nil)
	go func() {
		for t.Context().Err() == nil {
			fs.CloneAfterPowerLoss(0, 0)
		}
	}()
	result := make(chan error, 1)
	go func() {
		var err error
		for range 20000 {
			lock, lockErr := fs.Lock("/lock")
			if err = errors.Join(err, lockErr, fs.Link("/file", "/link"), fs.Remove("/link")); err != nil {
				break
			}
			err = lock.Close()
		}
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		t.Fatal("Link or Lock deadlocked with CloneAfterPowerLoss")
	}
}
