# Lock history in hashed buckets

**Problem.** Each grant and release read its lock's head record, appended itself and wrote the record back, with up to seven earlier events. At ten times
the reference rates that was a quarter of a gateway's apply, of which half were lookups that had missed the cache of heads, and two fifths of its flush.
An event has about 70 bytes, and cost about 240 on the disk.

**Constraint.** Each lock keeps its last 128 events, however busy another lock is.

| Option | Verdict |
|---|---|
| One record for each entry, with a pointer to each lock's previous event | A busy lock pushes the events of a quiet one out. It still looks up a head |
| One record for each event, written without a lookup | 40,000 more keys a second to sort and index, and only a lookup could find the 129th event |
| A journal, and pending events for each lock that are folded into its ring | Gains nothing for a lock that is used once, or when there are more locks than pending events. Each event still misses the CPU's cache |
| **A journal, and pending events for each of 1,024 hashed buckets** | Chosen. No work depends on the number of locks |

Only the last was built. `internal/core/state/lockhistory` describes it. Its details:

- **Differences.** A first estimate with whole events gave no gain in the flush, which costs about 5 ns a byte on virtual machines, because compaction copies each event up to four times.
  Stored as its difference from the previous one, an event has 17 bytes, and a few more if the sessions' names differ.
- **A fixed schedule.** Compacting a bucket when it has doubled needs state for each bucket, and makes all of them due at once. The schedule needs one counter.
- **Empty blocks are written too.** The keys of a bucket are then consecutive, so a read needs no iterator and notices a lost block.
- **Damage stops no entry.** A compaction reads blocks of locks that nobody uses any more, so a sole voter would otherwise stop at any damaged block. The new block gets a wrong
  checksum instead, and reads of that bucket fail until its generation is dropped.

**The price.** A read decodes its whole bucket in both generations, up to 64 records and 256 KiB each, instead of up to 17 small records. Entries before the upgrade
to format 6 lose the cache of heads, which had gained 4% of apply.

## Measurements

`go test ./internal/core/state -run '^$' -bench LockHistory -benchtime 100000x` applies 10 million events, 100 in each entry. These are single runs on a busy AMD EPYC VM, before and after.
The time of a command is CPU time of the applier, and includes the other gains of [the cost of the log](log-cost.md).

| Locks | µs for a command | Longest entry, ms | Stored MB | µs for a read |
|---|---|---|---|---|
| 1 | 2.1 to 1.3 | 7 to 17 | 0.4 to 1.2 | 43 to 6,400 |
| 10,000 | 2.8 to 1.8 | 10 to 8 | 104 to 55 | 125 to 540 |
| Nearly one for each grant | 3.4 to 2.0 | 7 to 12 | 848 to 171, with dropped generations | 11 to 1,100 |

The first row is the worst case, in which one tail gets a whole round of 110,000 events. A lock that changes once in each entry reaches 13,000.
