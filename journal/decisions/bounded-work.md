# Bounded work in the state machine

## Problem

A session was removed in one entry. With 24 sessions of 32,768 locks and 32,768 ephemeral files each, that stopped the cell
for 13 s; one such session with 1 KiB paths took 7.7 s and 1.5 GB. The budget for expiry was checked only between sessions,
and a close had none.

## What else grows

| Step | Grew with | Now |
|---|---|---|
| Close, expiry | Files, claims and results of the session; closes in one entry | Steps |
| Release, cancellation, end of a lock-delay | Shared or expired waiters, up to 1,000,000 | Steps |
| One batch of the store | Entries of a few bytes that each hold a slice, after a restart | Ends after four slices. Beyond 64 MiB of events in one call, watches continue from the stored history |
| Listing locks | All claims of a lock, although it shows 2,000 | Seeks past them; the count above 1,000 is from memory |
| Setting a rule | A copy of 3,000 rules for each command | One copy for each entry |
| Checking a permission | 512 path components | Stops at the length of the longest rule |
| Watch dispatch | Queued events times matching watches, before lock waits heard of newer events | 256 events at a time, each watch visited once |
| Watches that catch up | One decoding goroutine for each connection | Half of the processors |
| Finding a session's ephemeral files | All such keys in the write-behind buffer | A sorted order, built on demand |

Unchanged, because the limits already bound them: transactions, renewals, pages, and the extension of all leases (one pass
over at most 1,000,000 records in memory). A restore still removes all sessions in one entry: it runs before the cell serves,
and the cell must not show a file of the old one. An entry of 1 MiB of commands is still one step; that is for flow control.

## Decisions

- **One record marks an unfinished removal.** A session that fits a step writes none, so an ordinary close costs what it did,
  stays one revision, and shares its code with format 2, which only sets the step to unlimited.
- **Smallest session first.** First in, first out makes a worker with 1,000 shards wait behind 24 full sessions. Round robin
  frees the locks of all 24 only at the very end, because files go first.
- **An unfinished queue is a lock-delay that is already over.** That reuses the record, the timer and the loader.
- **The primary paces slices.** A slice in every entry is bounded too, but entries commit every 1.5 ms and a slice takes
  longer than that to apply, so the backlog would grow for as long as the removal lasts. One slice for each round trip was
  rejected as well: 40,000 sessions take 194 slices, or 16 s at a round trip of 80 ms. The primary pipelines slices and rests
  2 ms whenever a committed one is unapplied, by itself or by a majority.
  Other entries get due work in proportion to their commands, so an overloaded
  cell, whose apply lag holds back slices, still frees locks.
- **The answer to a close is held in memory on its gateway's replica.** Dropping it and waiting for the resend needs no state,
  but adds up to 2 s. Its revision stays that of the end, so that all copies agree. The drill's checker took that revision
  for the removal too, which is why `removal_deferred` exists.

## Wrong guesses

- The first pacing did nothing under load. An entry without a slice had a small budget, but the last step may exceed the
  budget, so each entry with one command still removed 512 records. No unit test showed it; the first full-size run of
  `test/limits` did, with a steady client that waited 24 s. Such an entry now begins no large step. The pacer also watched
  only the primary, although a slice of 1,500 uncached lookups can take a backup much longer.
- Counting records does not bound time if a record's cost grows. A CPU profile of the expiry of 40,000 sessions with one
  ephemeral file each showed 3.6 s, of which 2.9 s were the store scanning its buffer once for each session. Sorting the
  buffer's keys after 32 scans left 0.8 s. The same profile gave 2.5 ms for a slice of short paths and 1 ms for long ones;
  with 24 full sessions, whose records exceed the caches, it was 9 ms.
  Each is one run on a loaded machine.
- The simulator's first check that a close is answered last failed for a session that had passed its deadline. That close
  ends nothing and is rejected, so the check now covers only sessions that a close has ended.

## Stalls on a quiet machine

With 8 cores for a cell, the worst call beside the close of 24 full sessions still took 419, 279 and 440 ms, and beside
their expiry 177, 544 and 268 ms. A temporary build logged every phase above 12 ms (log write, entry, commit, flush, wait for
a drain, scheduler delay) and each collection in all processes, and we listed what overlapped the worst calls.

We suspected flushes, the collector and the disk. A flush takes up to 380 ms, but no commit waited for one; no log write
exceeded 19 ms; and on tmpfs the stall was the same (565, 484 and 563 ms against 619, 542 and 585 ms). The causes were these:

| Evidence | Cause | Change |
|---|---|---|
| The worst call of a close began in the first 40 ms, and overlapped about 23 slow entries on every replica | Each close had its own entry, and a full step in it. The primary paces only slices | In an entry without a slice, a close removes only a session of at most 16 files and claims |
| During the expiry, 2,600-3,300 applications of an entry took more than 12 ms | A step made 512 or 1,024 uncached lookups in sequence | The prefetcher loads file metadata and history heads in parallel. The hash of a lock-delay comes from memory, and that of an ephemeral key from the scan. About 140 remain |
| One replica's call took 132-238 ms, while calls on the others took at most 48 ms | We infer a backlog outside the fastest majority, which the pacer disregarded | A slice waits up to 10 ms for the slowest backup whose log is current |

Together they gave 56, 60 and 46 ms for the close, and 58, 57 and 46 ms for the expiry, in that build. The close took 28-30 s
instead of 39-41 s. We did not time each change by itself. We rejected an unbounded wait for the slowest backup, because one
slow disk would then delay every takeover. We did not try smaller steps, which would need more slices for a mass expiry.

Two stalls were the benchmarks' own. With 1,000 watches the worst call took 757, 586 and 2,391 ms, while the replicas had no
slow phase and the benchmark's process delayed a sleeping goroutine by up to 1.1 s. The steady clients now have their own
processes, which gave 54, 71 and 72 ms. `test/overload` had the same flaw. In alternating runs its worst write took 444, 295
and 215 ms over HTTP and 3,613, 1,189 and 237 ms over frames at `f1142ec`, and 25, 31 and 28 ms and 20, 21 and 36 ms at
`16cf7a5`, which has that process. In the same runs the removal of 40,000 sessions took 2,168, 2,065 and 1,919 ms before
and 2,304, 2,122 and 1,884 ms after, so the wait for the slowest backup has no visible cost while all are healthy.

The two series in `docs/performance.md` are worse than the figures above: 55-95 ms for the close, which took 35-39 s. Their
hosts were contended and their steady clients were separate processes; we have not separated the two effects.

Open: with 1 KiB paths, a commit to the write-behind buffer took 45-65 ms in two of six runs. The doubling of its key
buffer is a guess that we have not tested.

## A free lock that was reported as held

Seed 93301429, one of 60,000, got `lock_held` for a lock without claims. A release had left the rest of its queue to a later step,
which is stored as a lock-delay that is already over, and the waiter then cancelled. An acquire now ends such a delay first if nobody
waits. That also covers a real lock-delay between its end and its turn in the due work.

That special case was later removed. A lock-delay now blocks grants only until its time, and its record is just the timer that advances the queue.

## After the rewrite of the request path and the write buffer

Closing a session with 1 KiB paths became slower: 12.3-13.0 s at `32a39c9` against 6.8-7.4 s at `b0cbaf6`, in three alternating runs. The longest
unrelated call took 67, 69 and 66 ms against 80, 23 and 21. Beside the largest transactions it took 54-60 ms against 46-50. Only the
newer commit shared the machine with a third cell, on other cores. The cause was not investigated.
