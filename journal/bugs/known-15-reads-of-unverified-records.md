# Reads showed damaged records until the next scrub

**Found by** the list of known bugs. It is fixed in part.

**Symptom.** A replica omitted watch events and sessions, and showed changed locks and lock histories.

**Cause.** These reads trusted every record with a valid checksum of the file store. Only the scrub compared them with the digest.

**Fix.** Each of these reads fails and starts the repair:

| Read | Check | Cost (not measured) |
|---|---|---|
| Resumed watch | Revisions are consecutive. A cold start leaves a gap too, so a new gap is checked against the digest | One pass over the watch history for each gap and start |
| Listing of sessions | Both records of each session exist | A second scan of keys |
| Ephemeral files of a session | Their number, and the owner of each file | A lookup for each path |
| Listing of locks | Each lock equals its copy in memory, unless an entry has changed a lock with the same hash since the view | Apply waits while one page is described, and hashes the path of each lock that it writes |
| Lock history | A checksum in each record that format 5 writes | 6 bytes for each record |

A mutation took a file without its metadata record for absent, so a sole voter acknowledged a second create. It now looks for the content
record too, which costs a probe of a hash index for each absent file. If it finds one, a pass over the metadata records shows by the digest whether
a record or a deletion was lost, and the entry repairs that before it continues.

**What stays open.** A read cannot notice that *every* record of an item is lost or outdated, or has moved to another key: both records of a file,
the only claim of a lock, or the head of a lock's history. The records in its range are then exactly those of a correct state without that change.
The same holds for a sole voter's mutation, which also trusts an outdated metadata record.

| Option | Why not |
|---|---|
| Compare the whole kind with the digest on each read | Each read or page would scan up to 32 GiB of files, 2,000,000 claims or 512 MiB of history |
| Compare the answer with another replica's | The store keeps no earlier revisions, so two replicas under load rarely read the same one |
| Compare both records in every mutation | Each overwrite would read up to 256 KiB of old content from the disk, inside the serial apply. Not measured |
| Search the memory for locks that a page omits | That table has no order, so each page would visit every lock while apply waits |
| A hash tree over the key ranges | Would close it. Not built: it replaces the digest and adds work to every write |

**Tests.** `internal/core/state/damaged_reads_test.go`. `TestReadNoticesTheLossOfEveryRecordOfAnItem` and
`TestSoleVoterDecidesNoMutationFromUndetectedDamage` are expected to fail.
