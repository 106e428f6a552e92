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
