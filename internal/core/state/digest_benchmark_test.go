package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/txn"
)

// BenchmarkDigest measures, with a million files, what an upgrade adds to Open and a verification to a snapshot.
func BenchmarkDigest(b *testing.B) {
	path, _ := prepareDirectory(b, newDispatchLoad(referenceFleet.applyFlags()))
	l := openSteadyReplica(b, path)
	defer l.directory.Close()
	b.Run("upgrade", func(b *testing.B) {
		for b.Loop() {
			_, err := txn.ComputeRecordDigest(l.store, &l.tx.Header)
			require.NoError(b, err)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, l.VerifyRecords(ignoreRecord))
		}
	})
}
