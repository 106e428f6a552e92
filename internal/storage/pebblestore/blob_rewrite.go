package pebblestore

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// verifyBlobsBeforeRewrites keeps Pebble v2.1 from a panic on its own goroutine, which follows if the rewrite
// of a blob file meets a damaged block, or if any of its reads but the first fails. A restart would pick the
// same file again.
//
// Pebble runs one rewrite at a time. It reports the input while it holds its mutex, and creates the output
// without the mutex, before the first read.
func (d *Database) verifyBlobsBeforeRewrites(listener *pebble.EventListener) {
	var latest atomic.Pointer[pebble.BlobFileRewriteInfo]
	listener.BlobFileRewriteBegin = func(rewrite pebble.BlobFileRewriteInfo) { latest.Store(&rewrite) }
	listener.BlobFileCreated = func(output pebble.BlobFileCreateInfo) {
		rewrite := latest.Load()
		if rewrite == nil || rewrite.JobID != output.JobID {
			return
		}
		if err := d.VerifyFile(context.Background(), d.fs.PathJoin(d.path, rewrite.Input.DiskFileNum.String()+blobSuffix)); err != nil {
			d.fs.failsBlobReads.Store(true)
			_ = d.fs.stop(err)
		}
	}
}
