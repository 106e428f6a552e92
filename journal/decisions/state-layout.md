# Layout of the replicated state

**Problem.** Garbage collection stalls bound the silence timeout: a prototype stalled 150 ms with 100 MB of pointers. A
restart must take under 1 s whatever the file count. All replicas must store identical bytes, however entries are batched.

The alternatives below were rejected by reasoning, not built. Figures are from `BenchmarkOpen`.

- **Slabs and 32-bit references, not pointers.** 46,000 sessions with a claim each take 20 MB, of which the collector scans
  0.05 MB; 400,000 take 171 MB and 0.18 MB. The price is that a reference depends on the process's history, so anything
  that affects results is ordered by a replicated serial.
- **Two keys for a file.** Overwrites, conditions and listings read only the metadata key. The content key repeats the
  metadata, so a read is one lookup and needs no snapshot. With one key, each overwrite would fetch up to 256 KiB from a blob file.
- **A result overwrites the key of an acknowledged one.** A key for each request number would cost a write and a tombstone.
- **A lease extension is one record.** Rewriting 400,000 deadlines would take about a second, just when the cell resumes.
  `Open` derives them from the extension that followed each session's last renewal.
- **A lazy heap of deadlines.** A renewal does not touch it. A list for each lease length is O(1) too, but its order among
  equal deadlines would not survive reopening.
- **A session ends atomically, and has a size limit.** Ending it in parts would make `Close` return while ephemeral files
  were still visible.
- **Lock history is a ring for each lock, in two generations.** In one log, a lock with 1,000 operations a second would
  evict everything else within hours. Rings alone would grow without bound with unique lock names. Dropping a generation is
  one range deletion. An event costs two small writes and a cached lookup.
- **Rejections are stored even over quota**, for 10 minutes. Otherwise a hedged copy of a request that was reported as
  refused could execute once there is room.
- **The checksum omits error texts.** They are part of stored results, and hashing them would make replicas diverge during
  a rolling upgrade that rewords one.
- **Restore adds the floor to a counter that is already above it.** Taking the maximum would reissue the sequencers that a
  cell with a high floor granted after its backup.

**Evidence.** A reference model with maps and linear searches agrees on random logs, and so does the same log in random
batches with reopening. The one disagreement was the model's: it recorded a cancellation for a session that did not exist yet.
