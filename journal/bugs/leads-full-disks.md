# Leads on full disks

| Lead | Attempt | Outcome |
|---|---|---|
| `maybeRotate` lets the active segment grow to twice the configured size, not the shrunken one, while the next is not ready | 4 GiB ext4 volumes with 8 MiB free, 32 refused writers of 250 KB, and 100 ms more for each `fsync` but none for `fdatasync`, so that only the allocator and the flushes were slow | The largest segment file had 1.9 MiB in place of 128 KiB, but 7 MiB stayed free and nothing failed: the log waits for the flushes, which are as slow as the allocator. Unchanged, because an earlier wait would delay renewals |
| A backup had an unexplained storage failure during `rm -r` | The same load again, with 10 ms syncs and 160 refused writers; and on tmpfs with the logs kept | It repeated as ENOSPC in a data file of the old state, on the only replica whose free space fell to 0. The logs of the other runs show why that happens: it has fallen behind, and each snapshot that does not fit fills its disk before it is deleted. It restarted, as [documented](../../docs/operations/disk-space.md#when-a-disk-fills), and was ready at the end. Unchanged: it was already outside the majority, and a margin would refuse snapshots that fit |
