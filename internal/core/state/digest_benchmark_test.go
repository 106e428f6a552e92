package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkDigest measures, with a million files, what an upgrade adds to Open and a verification to a snapshot.
func BenchmarkDigest(b *testing.B) {
	path, _ := prepareDirectory(b, newDispatchLoad(*steadyFileCount, *steadySessionCount))
	l := openSteadyReplica(b, path)
	defer l.directory.Close()
	b.Run("upgrade", func(b *testing.B) {
		for b.Loop() {
			digest, err := computeRecordDigest(l.store, &l.header)
			require.NoError(b, err)
			require.Equal(b, l.writes.digest.sums[kindFileInfo-firstKind], digest.sums[kindFileInfo-firstKind])
		}
	})
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, l.VerifyRecords(ignoreRecord))
		}
	})
}
