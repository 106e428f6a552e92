# Atomic import

An import of 299 files took three revisions and left a removed file behind, so a reader could see a configuration that nobody had published.

## Size

| Option | Decision |
|---|---|
| Raise the limits of a transaction | Rejected: one entry is applied without interruption, and its 128 operations and 1 MiB bound the delay of renewals |
| Stage the files and switch them in one entry | Rejected: the switch still touches every file, or needs a rename in the stored format |
| One ordinary transaction of the changed files, and a refusal above its limits | Chosen. Most releases change few files; a large one uses a versioned directory and a pointer file |

## Unchanged files

Skipping a file with an equal checksum is a read, and makes write skew possible: from `a=1 b=1`, one publisher of `a=2 b=1` and one of
`a=1 b=2` each write one file, and the result is `a=2 b=2`. Writing all files would prevent that, but limits a directory to 128 files and
causes watch events for nothing. The transaction instead has a condition on each changed file, and on unchanged ones up to the limit of 128.

No condition covers further files, or says that a directory has no new file. A second listing reports such a conflict after the commit, and
the manual recommends a lock. A condition on the revision of a subtree would close the gap, but needs a scan in the state machine or a
record for each directory on every write.

The condition on a deletion also keeps `--prune` from deleting a file that became ephemeral after the listing.

## Export from a backup

A backup's checksum is at its end. Writing during the only pass would leave files of a damaged backup, and holding a subtree in memory has
no bound below the storage quota. The export reads the file twice instead, so it does not accept a pipe.
