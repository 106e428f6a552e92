package datadir

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/disktest"
)

func TestOpenFailsIfASubdirectoryIsReadOnly(t *testing.T) {
	for _, name := range []string{initialStateName, logName} {
		fs := disktest.NewFS()
		populateDirectory(t, testPath, Options{FS: fs})
		existingPaths := strings.Join(disktest.ListFiles(t, fs, testPath), " ")
		fs.SetHook(func(operation disktest.Operation) error {
			if operation.IsWrite && strings.Contains(operation.Path, "/"+name+"/") && !strings.Contains(existingPaths, operation.Path) {
				return syscall.EACCES
			}
			return nil
		})
		_, err := recoverContent(fs, testPath)
		require.ErrorIs(t, err, syscall.EACCES, name)
	}
}
