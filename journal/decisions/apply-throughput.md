# Throughput of the serial apply loop

**Problem.** One goroutine applies every mutation, and the aim was 200,000 a second, or 5 µs each. The first version took
18 µs for a Zipf overwrite. In its profile, Pebble lookups were 44% of `Apply` and memtable insertions 25%.

**Method.** `go test ./internal/core/state -run '^$' -bench Requests -benchtime 200000x`: 1,000,000 files of 256 bytes, 46,000
sessions, 200 commands an entry. The table gives the CPU time of the apply thread in µs for one request. Each column is
**one run on an overloaded 8-core machine** (load average 16 for the first, about 95 for the others), so only large
differences mean anything. Wall time in the last two runs was 2 to 5 times the CPU time.

| Request | First version | With prefetch | With prefetch and write-behind |
|---|---|---|---|
| Overwrite, Zipf | 17.7 | 13.2 | 7.0 |
| Overwrite, uniform | 30.0 | 12.9 | 8.4 |
| Create | 16.1 | 12.2 | 6.9 |
| Overwrite with a request key | 32.2 | 15.1 | 8.8 |
| Acquire or release | 19.3 | 13.4 | 6.8 |
| Renewal | 4.4 | 3.7 | 1.2 |

- The first version already merged the writes of one `Apply` call and cached the metadata of hot files in 16 MiB.
- **Prefetch** looks up a batch's uncached keys on up to 8 goroutines before the batch is applied. It moves work off the
  serial path and saves none, so it helps only with idle cores. It starts at 24 keys, so light load does not use it.
- **Write-behind** (`kv.WriteBehindStore`) commits to a hash table, which another goroutine drains into Pebble in key order
  every 100 ms or 2 MiB. The state has no write-ahead log, so this costs no durability. The price is that a listing, a
  replay of watch history, or the end of a session with ephemeral files first waits for a drain. That wait was not measured.
- **Not built:** all file metadata in memory. It would remove the lookups, but memory must not grow with the file count.

**Open.** 5 µs has not been shown. What remains is mostly cache misses: a quarter is the apply thread's share of the
prefetch, and another quarter is the three hash tables that a write passes through. `Open` took 157 ms for 46,000 sessions
and 1.7 s for 400,000; it has since been changed to load leases, results and locks in parallel, which is not measured.

`state-store-speed.md` continues this work and replaces the drain every 100 ms.
