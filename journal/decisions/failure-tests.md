# Failure tests on real cells

## Problem

The simulator drives the cores, but not the goroutines, sockets and files around them, nor the commands that an operator
types. Disk faults needed a way in that adds no switch to the product.

## Options

| Option | Result |
|---|---|
| Real processes (`celltest`) | Used for SIGKILL, SIGSTOP, damaged files and the CLI. They cannot block an fsync or return ENOSPC without root |
| Replicas in the test process (`servertest`), on a hooked in-memory file system and behind the drill's proxy | Used for disk and link faults. The race detector and goleak see the whole server. They cannot be killed |
| tmpfs and network namespaces | Need root, so they were run once by hand; see below |

One small load runs under most tests. Each write is conditional on the revision of the previous one and on a sequencer, and
is read back, so a lost write, a repeated one, a stale read and a lost session each fail at once, without a history.

Comparing replicas at one index first looked simple: stop them and hash. But the lease clock appends an entry every 100 ms
while a session exists, so they never stop at the same index, and closing the sessions would remove the records of
interest. The test replays the newest replica's log onto the others offline. The same replay became `backup extract`.

## Bugs found

| Method | Bug | Fix |
|---|---|---|
| `member check-stop` right after a kill | A dead voter counted as healthy for two silence timeouts (0.3 to 2 s), so `check-stop` approved the loss of the majority. `remove` and `replace` used the same test | Decide after a quorum round that began after the request |
| Diverged replica | After a restart it returned the wrong content between catching up and the next heartbeat | Also compare checksums after each apply |
| `member add` with the new replica among the endpoints | The request went to the first connection, although that replica had no primary, and failed after 10 s | Wait for a serving gateway |
| `member remove` through the removed replica | The primary dropped the peer before it replied: "outcome unknown" after 10 s | Non-members stay reachable until silent for 10 s |
| Reading that code | A removed and stopped replica was dialed until the next membership change | The same |
| `--peers` table | Ports 0 and 65536 were accepted and stored | Validation |
| Review of `server` | Repeated data loss had no backoff, and the status kept the text of an old storage failure | Both fixed; no test |
| Writing the manual | After the loss of a majority, the survivors' data was unusable: only a saved backup could be restored | `backup extract` |
| Following the manual | One block stopped, restored and started a machine. Run machine by machine, the first restored replicas joined the old cell and dropped the backup | Stopping is a separate step |

A divergence is still detected after the fact: one that arises in a running replica is served until the next comparison,
about 200 ms.

One run of the majority-loss test passed in 74 s instead of 7 s, on a heavily overloaded machine. It did not recur, and the
cause is unknown; the harness now logs the duration of each command.

## Testing the tests

Five deliberate bugs each failed the test meant for them: a vote from an empty disk, leases restarted at each election, an
acknowledgement before fsync, a snapshot that pins no log, and reads without a lease (3 runs of 5, because the resumed
primary can learn of its successor first). A first attempt with `GOFLAGS=-tags=defects` caught none of those that need real
processes, apparently because `go tool`, which builds their binary, ignores the tag. The runs used a copy without it.

## Full-size runs

`go test ./test/failure/PACKAGE -full-size`, once each, with a silence timeout of 150 ms, on two cores of a machine with a
load average of about 70. All passed.

| Test | Size | Observation |
|---|---|---|
| Blocked fsync on the primary | 100 sessions, 30 s | No session lost |
| Primary killed every 4 s | 45 kills | The crashed holder's lock moved after 12.28 s |
| Random kills | 200 for each log format | Equal digests on five replicas |
| One-way and lossy links | 60 s on a backup, 60 s on the primary | No election but the one that replaced the primary |
| Snapshot over 4 MiB/s under writes | 120 MiB, 256 KiB of log retention | One transfer. The size of the primary's log is not asserted |
| Rolling restart of the primary | 50 restarts | No failed request |

By hand, with TLS in five network namespaces: every systemd procedure of `docs/operations.md`; a machine that vanished
without resets and returned at a new address under its old host name (healthy 2 s later); and a 300 MiB tmpfs filled on one,
then on three replicas. They recovered without losing data once space was freed. On a 64 MiB tmpfs, 14 MiB of files were
enough to fill the disk (the Pebble log took 42 MiB), and two replicas could not reopen it: a disk that lockcell itself has
filled must be enlarged, because the log is not truncated under disk pressure.
