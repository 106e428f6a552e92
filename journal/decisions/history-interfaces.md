# The interfaces of file history

**Problem.** A revert takes several requests: list the changes, read the old contents, commit, and check for concurrent changes.
It has to work in the command line, in HTTP and in three libraries, and each repeats a request after a failover.

## Where a revert runs

| Option | Result |
|---|---|
| In each library | Four copies of the conflict check, and no revert for curl |
| One command of the state machine | Atomic at any size, but 100,000 files would stop the log for every client |
| One package on plain requests, which the Go client, the command line and the HTTP handler call | Chosen: `internal/protocol/historyclient`. Python and Java call the HTTP route. The same package parses points, so no library does |

It uses the limits, the conditions and the `FileGuard` of `import --atomic`, but not its plan. An import lists the whole tree, and a revert only the changes.

## Repeating a revert

The first idea was an `Idempotency-Key`, with one derived key for each transaction. It fails, because a repeat plans from a different state and
so sends other transactions under the same keys. An age such as `10m` also moves between two copies.

A revert instead fixes two revisions: the old one, and the one whose files it replaces (`if_unchanged_after`). A version after the second is a conflict, unless the plan contains it.
A repeat thus finishes the first copy's work, two copies can run at once, and the cell stores no result. The libraries get both revisions from one earlier read.
The check lists versions and not changes. A file that the first copy restored and a user deleted again shows no change, and a late copy would restore it a second time.

Once one of several transactions has committed, every failure is `outcome_unknown`, because all other codes promise that nothing has changed.

## Concurrent deletions

The guard of an import finds a deletion of an unchanged file by listing the hashes of all such files, which a revert does not know. A guard on all paths
would never pass beside workers that register ephemeral files. The guard therefore has `covers_deletions`, which counts requested deletions but not those at the end of a session.
If the guard fails and the history shows no new version, the revert commits again, up to 50 times.

## The diff

The table gives the removed lines in the diff of a file with 4,096 lines after 200 random replacements, and the time for two unrelated files of 256 KiB.

| Library | Each line unique | 20 distinct lines | Unrelated files |
|---|---|---|---|
| `go-udiff`, which the drill's report uses | 2,915 | 2,957 | 147 ms |
| `go-internal/diff`, the anchored diff of the Go tools | 186 | 4,035 | 77 ms |

`go-udiff` stops searching after 100 edits, so it hides a large change of a shard map. The anchored diff was chosen. Its output is correct but long for a file without unique lines.
The replica computes the diff of the status page, so the page needs no library.

## Measurements

Three replicas and the client shared two cores. Current and past reads alternated, and the table has the range of the medians of three runs,
each before and after 500,000 versions of other paths. Java had five runs without those.

| Operation | Go | HTTP | Command line | Java |
|---|---|---|---|---|
| Past read of 100 bytes, relative to a current one | 1.2-1.5 | 1.2-1.3 | 1.1-1.2 | 1.2-1.3 |
| The same with 256 KiB | 1.1-1.2 | 1.1-1.2 | 0.9-1.1 | 1.1-1.2 |
| Past listing of a tree of 100,000 files, or of its top level in HTTP | 1.0-1.1 | 1.2-1.3 | 1.1-1.2 | |
| Revert of 10 among 100,000 files | 6-11 ms | 7-13 ms | 23-49 ms | 79-140 ms, in a first call |

Those reverts delayed another client's request by at most 7 ms. Reverting the deletion of all 100,000 files took 11 to 13 s, with delays up to 44 ms.
A later revert to the same point takes about 4 s, because all those files then have other versions with the same content.
One case missed the factor of two: a past listing of `/` took 19 to 20 times as long (about 25 ms) after a directory with 100,000 files was created later.

**Failure.** The first HTTP revert of 20,000 files stalled: each copy committed one transaction and was then refused as overloaded. The first guess was that the Java client
left a replica that seemed silent, but a test of that passed without a fix. The cause was that a large response keeps its share of the gateway's memory until the handler returns,
so the revert waited for its own earlier responses. Each step now has its own context, which `TestLargeRevertDoesNotExhaustItsOwnCredit` checks.
