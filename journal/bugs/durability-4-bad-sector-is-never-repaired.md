# durability-4: an unreadable sector was never repaired

**Found by** the tester `durability`, after a lead of the tester `storage`.

**Symptom.** Each read of one file restarted the replica's storage. With the sector under `manifest`, `serve` exited.

**Cause.** EIO never counted as corruption, and any error but ENOSPC ended the first start.

**Fix.** EIO alone must not set data aside, because [a failed volume](reports-2-remounted-volume-is-overwritten.md) may still hold all of it.
`ClassifyReadError` takes it for corruption only if, three times a second apart, the file is unreadable while a new file can be synced and read
back from the device. The replica then acts as on a failed checksum, so a scrub's finding is repaired one voter at a time. Any other EIO
is retried, also at the first start.

A related lead was the opposite mistake: a read-only state or log directory did not stop `serve`, and failed every flush. `Open` now creates a file in each.

**Cost.** A restart after a read error takes 1 to 3 s longer.

**Tests.** `TestUnreadableFileIsRepairedAndAnUnreadableVolumeIsKept` and `TestOpenFailsIfASubdirectoryIsReadOnly`.
