package datadir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/disktest"
)

func setAsideWithIdentity(t *testing.T, fs *disktest.FS, identity string) {
	t.Helper()
	directory := openDirectory(t, testPath, Options{FS: fs})
	require.NoError(t, directory.SaveIdentity([]byte(identity)))
	require.NoError(t, directory.Close())
	require.NoError(t, SetAside(testPath, Options{FS: fs}))
}

func TestSetAsideKeepsTheLastDataThatWasCaughtUp(t *testing.T) {
	const dataPath = testPath + "/" + dataName
	moveBackIntoUse := func(fs *disktest.FS) *disktest.FS {
		require.NoError(t, fs.RemoveAll(dataPath))
		require.NoError(t, fs.Rename(dataPath+setAsideSuffix, dataPath))
		return fs
	}
	cutPower := func(fs *disktest.FS) *disktest.FS { return fs.CloneAfterPowerLoss(0, 0) }
	for name, changeAfterMark := range map[string]func(*disktest.FS) *disktest.FS{"power loss": cutPower, "reused data": moveBackIntoUse} {
		fs := disktest.NewFS()
		setAsideWithIdentity(t, fs, "superseded")
		caughtUp := openDirectory(t, testPath, Options{FS: fs})
		caughtUp.MarkSetAsideSuperseded()
		require.NoError(t, caughtUp.Close())

		fs = changeAfterMark(fs)
		setAsideWithIdentity(t, fs, "caught up")
		setAsideWithIdentity(t, fs, "empty")
		kept := openDirectory(t, testPath, Options{FS: moveBackIntoUse(fs)})
		require.Equal(t, "caught up", string(kept.Identity()), name)
	}
}
