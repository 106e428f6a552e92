# Nothing blocks consensus

## Reads of the log

The Raft library calls `Storage.Entries` synchronously, and entries beyond the 32 MiB cache came from the disk. With five replicas,
a backup 40 MiB behind and one read of 300 ms, the primary was deposed in 3 of 3 runs. After the change: 0 of 3.

The node now holds only `raftlog.MemoryView`, which has no method that does I/O, and requests other entries as an effect.

| Option | Verdict |
|---|---|
| `ErrCompacted` on a miss | The library sends a snapshot instead |
| A larger cache, or prefetching alone | A miss still blocks |
| No entries on a miss, and a retry when the read ends | Chosen. The library sends an empty append, or delivers nothing. `HasReady` stays true, so the drain loop stops at an empty `Ready` |

The scan for configuration changes before a campaign panics on an empty result. The first version declined candidacy while any
unapplied entry was on the disk. `TestAbsenceOfTheSuccessorExtendsNoLease` showed that a lagging backup could then no longer take a transfer. The node has
seen the types of all delivered entries, so it now answers the scan itself, and declines only for undelivered ones.

The simulator caches 32 entries, and none from before a start, so that its scenarios use this path.

## Standard error

Consensus logs its transitions, so a full pipe stopped it, and a closed one would end the process with SIGPIPE. Lines now pass through a
queue that drops the oldest, because the last ones explain an exit. `O_NONBLOCK` was rejected: it changes the descriptor for every
process that shares it, and does nothing for a file on a stalled disk. The Go runtime still writes a panic directly.

## The rest of that goroutine

| Work | Finding |
|---|---|
| Sending, dialing, DNS | Only a queue; other goroutines write and dial, without its mutex |
| The log's mutex | Never held during I/O |
| `statfs`, truncation, file deletion, snapshots | On other goroutines |
| Gateway statistics | Atomic reads |
| `Mesh.SetPeers` | Shared a mutex with the verification of every peer's certificate, which now runs outside it |
