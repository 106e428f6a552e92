// Package checker tests the history of a drill against the promises P1 to P8 and the watch contract.
//
// It takes revisions and sequencers as the order that the cell claims, and verifies that order
// against real time and against reference models that share no code with the server:
//
//  1. The overview reads all records and keeps the facts that span paths: sessions, worker faults,
//     watches, and when each revision was first seen.
//  2. A second pass checks each reply against real time and turns it into entries, which an
//     external sort orders by path and revision.
//  3. The models replay each path's entries as a stream, so a hot path needs no more memory than a
//     cold one.
//
// A model reports a violation only if no operation of unknown outcome and no session expiry can
// explain what a client saw.
//
// # Violations
//
// The checker reports the following.
//
//   - P1: A mutation answered below a revision that was acknowledged before it was sent.
//   - P1: Two mutations with one revision.
//   - P1: A write that succeeded although its condition was false.
//   - P1: A final audit that lacks an acknowledged write or delete.
//   - P1: A write that a read of a later revision lacks, unless a later reply shows it again.
//   - P2: Replies to one request that differ, discarded hedge replies included.
//   - P2: Content that appears at a second revision, or although its put was rejected or reported as not executed.
//   - P2: A write rejected although its condition held.
//   - P2: An acquire that finds its own grant.
//   - P3: A read answered below a revision that any client saw before it was sent.
//   - P3: A read whose content, metadata or absence is not the file's state at the read's revision.
//   - P4: A grant beside a conflicting holder, or ahead of an earlier waiter.
//   - P4: A sequencer that is reused or does not increase, on any lock.
//   - P4: A write, release or check accepted with a stale sequencer.
//   - P4: A free lock that is refused.
//   - P4: A lock that the library reports as valid after another client holds it, or after the cell rejected its
//     sequencer.
//   - P4: A lost counter increment.
//   - P4: Two handlers of one shard that run at once, or a shard that is taken from a live session.
//   - P5: A session or lock that ends less than one lease after the last acknowledged renewal was sent.
//   - P5: A crashed worker that still blocks a lock after the bound that is defined below.
//   - P5: A shard without a running handler for longer than that bound, counted from the last fault of a worker of its
//     group.
//   - P6: A healthy session that loses a lock or its queue position.
//   - P6: A healthy session that expires, unless the script removed the majority for the grace period.
//   - P6: A healthy session in jeopardy, unless the script removed the majority for a third of the preceding lease.
//   - P7: A request sent and answered while the script had removed the majority.
//   - P8: A restarted replica that answers or reports ready below a revision acknowledged before it started.
//   - P8: Replicas whose state checksums differ at the same final index.
//   - watch: An event that is out of order, repeated, of the wrong type, outside the watched path or made by no
//     request.
//   - watch: A change that is missing below a watch's cursor, or that a healthy watcher has not received 15 s later.
//
// P7 exempts the first 50 ms without a majority, and for reads the first second, which bounds any master lease.
//
// A session is healthy unless the script crashed its worker, or paused or cut it off for a third of a lease within the
// last lease or since the session's last renewal. Beside such a fault, time without a majority counts toward that
// third. Closing a worker's connections leaves it healthy. A worker is also cut off while a majority may serve that it
// cannot reach: its pin= replica is down or outside that majority, or clients=cut covers all of it. Its operations
// still count in the figures. partition zone is a fault of the zone's workers, so their operations during it are
// excluded.
//
// A majority consists of running voters that no partition separates, whichever side the step names. P7 and
// majority_loss_ms use the times at which there certainly was none. P5 and P6 also allow for the times at which there
// may have been none: during a one-way partition, until a restarted replica is ready, and until an added member is seen
// to be a voter.
//
// The runner cannot see the faults and elections of an existing cell. There, P6 counts as a loss of the majority the
// longest interval in which a healthy worker waited for a mutation or renewal and the cell answered none.
//
// A crashed worker's lock must be free after one lease plus 4 s, not counting elections and outages, during which the
// lease clock stops. Each of them that lasts 1 s or more may also extend the session by its duration, or by a lease if
// a majority restarted. An extension leaves at most a full lease, and all together add at most one. Use expect
// takeover_ms.max <= 14000 for a tighter bound.
//
// A run with a promote step has two histories, and each is checked. That of the new cell starts with the old one up to
// the revision that the promotion reported, so a missing or a further write breaks P1 or P3. Every sequencer of the new
// cell must exceed all those of the old one (P4), and a planned move may lose no write (P1). The old sessions may end
// when the step starts. Two holders of one lock are accepted only if the old cell served after that.
//
// Each violation names its promise and the operations that prove it. The report keeps the ten earliest of each promise
// and counts the rest. One defect often breaks several promises, so start with the earliest.
//
// # Evidence
//
// A run is inconclusive in each of these cases:
//
//   - The script did not complete, or a history file is missing, truncated or damaged.
//   - The final audit is missing, or the replicas' final states could not be compared.
//   - It has timed operations and none completed, or the cell answered no read, write or lock operation.
//   - An expectation is inconclusive.
//
// A run of your own command needs no recorded operation, but does need a copy that the drill did not kill.
//
// Each promise has its own verdict, which is inconclusive if the run has no observation that could have violated it.
// Few scripts exercise every promise, so the run can still pass, and its last line names those promises. To require
// one, write expect evidence.P7 >= 1. If any violation follows a disk fault, P1 and P8 are at best inconclusive,
// because a lost write that is overwritten unread leaves no record.
//
// The evidence of each promise counts the following:
//
//   - P1: Acknowledged writes and deletes.
//   - P2: Replies to repeated mutations: deduplicated retries and discarded hedge replies.
//   - P3: Answered reads, without the final audit.
//   - P4: Grants, calls of shard handlers, and rejections of stale sequencers.
//   - P5: Takeovers of locks and shards, and replies that report the expiry of a session.
//   - P6: Sessions that were renewed or closed after an election, an outage or a stall.
//   - P7: Requests sent while the script had removed the majority.
//   - P8: Restarts that followed an acknowledged revision and became ready.
//   - watch: Delivered events.
//
// An expectation about one of these figures has the given result:
//
//   - A figure that was not measured: a quantile of no operations, takeover_ms.max without a takeover, growth without
//     samples, elections on an existing cell: Inconclusive.
//   - Any figure of a run whose script or history is incomplete: Inconclusive.
//   - A count over nothing: operations.failed without operations, healthy_sessions_lost without sessions: Inconclusive
//     if 0 meets it, otherwise failed.
//   - operations.failed, or the p50 or max of takeovers or restarts, while some are unfinished: Inconclusive if the
//     unfinished ones could change the result.
//
// # Clocks and the cross-check
//
// Porcupine also searches for a valid order, without using the order of revisions, on files and exclusive locks with at
// most 1,000 calls, of which at most 10 overlap, up to about 260,000 calls per run.
//
// Times are CLOCK_BOOTTIME readings, shifted by each machine's measured offset. A call's interval is widened by the
// machine's clock uncertainty, and a validity interval is narrowed by it. With several machines, leases are shortened
// by the 2% drift margin.
//
// A close with removal_deferred ends its session at its revision, but its files and claims must be gone only for calls
// that are sent after its answer.
//
// # Cost
//
// Beyond 256 MiB the sort uses a temporary file in the output directory, about 130 bytes per record. Memory also grows
// with the number of sessions and watches, and by 24 bytes per commit. journal/measurements/checker-cost.md has
// measurements.
package checker
