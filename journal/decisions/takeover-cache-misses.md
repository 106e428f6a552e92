# The last small gains of a mass takeover

**Problem.** After [mass-takeover](mass-takeover.md), the bystanders of `shard-recovery` had a p99 of 55 and 78 ms against 50, and `zone-loss` had 802 against 250.
A router needed up to a minute for the table of a million shards.

**Method.** The replay of that entry has 1,000,000 shards on 50,000 workers, of which a third crash. Every version ended with the same state checksum. The times are CPU time, on a machine
whose other cores were busy. **Neither drill was repeated on separate machines for this entry.**

## Changes

| Change | Before | After |
|---|---|---|
| **No load for a nil check.** Go checks a pointer to an array by loading its first byte. For three arrays of each block, no prefetch had covered that cache line. The applier's µs for each moved shard, in four concurrent pairs | 9.9, 10.1, 11.2, 12.2 | 8.8, 9.1, 9.2, 11.0 |
| **The planner looks up the workers of a prepared shard once in each round,** and prefetches them. Its seconds for the crash, with a round at least every 50 ms of the lease clock, in three alternating runs | 21.0, 16.0, 18.6 | 12.8, 11.1, 9.8 |
| **An idle planner waits for the next entry.** It woke itself and the primary's loop 50 times a second. The primary's cores with an idle million shards on 60,000 workers, in three periods of one run. The sessions alone take 0.05 | 0.102, 0.124, 0.131 | 0.067, 0.072, 0.068 |
| **A Go router reads eight pages at once,** unless most shards have no owner. Its round trips for a million shards, by count | 1,000 | 126 |

With reads of 45 ms, those round trips take about 6 s. On an idle local cell the table loads in 1.3 to 2.3 s. The Python and Java clients still read one page at a time.

The nil checks showed only in a profile by instruction, as time after `TESTB AL, 0(DI)`. I first blamed the copies of a struct, and changing its fields in place gained nothing.

## Not kept

- **Reused messages for the assignments and reports of an entry** saved about a tenth of the allocated bytes, and no measurable time in three pairs of runs.
- **Profile-guided optimization** with the replay's own profile saved 14% and 8% of the process's time in two pairs. That profile flatters it, and it recompiles every package for the binary.
- **Smaller commands for preparations.** In `shard-recovery` the slow requests are spread over the preparations and the expiry alike. The preparations already take 5.5 of the 6 s before the first
  expiry, so smaller commands would delay the takeover, which has 0.4 s to spare in `zone-loss`.

## What stands in the way

No function now has a tenth of the applier's time. In `zone-loss` the appliers fell about a second behind within 6 s on their gateways, and the slowest gateways further, beside 40,000 packets a second.
A gain of 12% shortens that lag, but I do not expect it to reach 250 ms. That needs fewer records and events for each shard, which changes the state format.

## Checks on one machine

| Check | Result |
|---|---|
| 250,000 watches on 1,000 clients and five voters, on 12 cores | They opened in 1.3 and 1.2 s |
| `shards`, on two shared cores | Passed |
| `shard-fleet`, 1,500 workers, on 12 cores | Failed on the shared disk, with 103 ms for a planned move at p99 against 100. The slowest 1% of the writes spent 41 ms in syncs. With the data in memory it passed, with 8 ms |
| Its scenario `misbehavior`, 300 workers | Failed on two shared cores, with a p99 of 115 ms and a generator lag of 31. Passed on 12 cores, with 5.8 ms |
| Its scenario `placement`, 1,500 workers | Passed, with 17.5 ms for a planned move at p99 |
| `shard-recovery` in small: 300,000 shards, 18,000 workers, two gateways and three routers on 12 cores | The bystanders' p99 was 69 and 78 ms in the two phases before, and 94 and 67 after. These single runs show no gain |
