package filestore

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

// A memory error during a flush changes a bit before the checksums that cover it are computed.
func TestScrubFindsEveryChangedBitOfAnIndex(t *testing.T) {
	fs := disktest.NewFS()
	f := newFixture(t, newOptions(fs), 24)
	for range 10 {
		f.commitRandomBatch()
		require.NoError(t, f.Flush())
	}
	for _, p := range f.current.Load().partitions {
		path := f.getFilePath(p.FileNumber)
		intact := disktest.ReadFile(t, fs, path)
		verifyContent := func(content []byte) error {
			disktest.WriteFile(t, fs, path, slices.Clone(content))
			p.Checksum = crc32.Checksum(content, disk.CastagnoliTable)
			return f.VerifyFiles(t.Context(), new(atomic.Int64))
		}
		for _, table := range p.tables {
			for bit := 8 * table.BlockIndexOffset; bit < 8*table.getEnd(); bit++ {
				content := slices.Clone(intact)
				content[bit/8] ^= 1 << (bit % 8)
				require.ErrorIs(t, verifyContent(content), kv.ErrCorrupt, "bit %d after the checksum of the index", bit)
				if updateIndexChecksums(content, table.tableLayout); !slices.Equal(content, intact) {
					require.ErrorIs(t, verifyContent(content), kv.ErrCorrupt, "bit %d before the checksum of the index", bit)
				}
			}
		}
		require.NoError(t, verifyContent(intact), "a failed scrub does not stop the store")
	}
}

func updateIndexChecksums(content []byte, layout tableLayout) {
	blocks := content[layout.BlockIndexOffset:layout.BucketsOffset]
	binary.LittleEndian.PutUint32(blocks, crc32.Checksum(blocks[checksumBytes:], disk.CastagnoliTable))
	for offset := layout.BucketsOffset; offset < layout.getEnd(); offset += bucketBytes {
		binary.LittleEndian.PutUint32(content[offset+bucketChecksumOffset:], computeBucketChecksum(content[offset:], offset))
	}
}

// A scan from the first key depends on none of these fields, so only lookups would show the change.
func TestScrubFindsManifestFieldsThatHideKeys(t *testing.T) {
	for name, change := range map[string]func(*Store, *partition){
		"hash seed":    func(s *Store, _ *partition) { s.hashSeed ^= 1 },
		"lower":        func(_ *Store, p *partition) { p.lower = formatKey(3) },
		"largest":      func(_ *Store, p *partition) { p.largest = formatKey(3) },
		"bucket count": func(_ *Store, p *partition) { p.tables[0].BucketCount-- },
	} {
		f := newOverwrittenFixture(t, disktest.NewFS())
		change(f.Store, f.current.Load().partitions[0])
		require.ErrorIs(t, f.VerifyFiles(t.Context(), new(atomic.Int64)), kv.ErrCorrupt, name)
	}
}

// newOverwrittenFixture has two tables in each partition, with the same keys and records of equal length.
func newOverwrittenFixture(t *testing.T, fs *disktest.FS) *fixture {
	t.Helper()
	f := newFixture(t, newOptions(fs), 24)
	for _, value := range []string{"old", "new"} {
		for _, batch := range []kv.Batch{f.Buffered().NewBatch(), f.model.NewBatch()} {
			for number := range f.keyCount {
				batch.Set(formatKey(number), []byte(value))
			}
			require.NoError(t, batch.Commit(1))
		}
		require.NoError(t, f.Flush())
	}
	return f
}

func TestMisdirectedWriteGivesNoReplacedValue(t *testing.T) {
	fs := disktest.NewFS()
	f := newOverwrittenFixture(t, fs)
	p := f.current.Load().partitions[0]
	path, newest := f.getFilePath(p.FileNumber), p.tables[1]
	intact, recordBytes := disktest.ReadFile(t, fs, path), uint32(len(appendRecord(nil, kindValue, formatKey(0), []byte("new"))))
	for source := newest.RecordsOffset; source < newest.BlockIndexOffset; source += recordBytes {
		for target := newest.RecordsOffset; target < newest.BlockIndexOffset; target += recordBytes {
			if source == target {
				continue
			}
			content := slices.Clone(intact)
			copy(content[target:target+recordBytes], intact[source:])
			disktest.WriteFile(t, fs, path, content)
			f.requireCorrectOrFailedLookups(fs)

			store, err := Open(testPath, newOptions(fs))
			require.NoError(t, err)
			_, err = listRecords(store, nil, nil)
			store.Close()
			require.ErrorIs(t, err, kv.ErrCorrupt, "scan with offset %d copied to %d", source, target)
		}
	}
}
