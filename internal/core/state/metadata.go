package state

import "github.com/rookline/lockcell/internal/storage/kv"

// SetMetadata replaces Position.Metadata of a stored state. It follows PrepareRestore and DelayGrants, which clear it.
func SetMetadata(store kv.Store, metadata []byte) error {
	stored, err := readRoot(store)
	if err != nil {
		return err
	}
	batch := store.NewBatch()
	writeRoot(batch, nil, &stored.header, metadata, &stored.digest)
	return batch.Commit(0)
}
