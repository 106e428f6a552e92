# migrations-1: one failed read during a range deletion set intact data aside

**Who found it.** The tester `migrations`. It was a regression of the change for [reviewer-1](reviewer-1-deletions-fill-the-disks.md), and is in no release.

**How it showed.** On a low disk, one `EIO` during a trim of the watch history was reported as `key out of order in the block`. A sole voter then belonged to no cell.

**Cause.** After the failed read, the cursor still counted its block as loaded. The rewrite that followed decoded the buffer's earlier content. A failed merge left the same state.

**Fix.** A failed read invalidates the cursor's block.

**Test.** `TestOneFailedReadOfARangeDeletionIsNoDamage` in `internal/storage/filestore`.
