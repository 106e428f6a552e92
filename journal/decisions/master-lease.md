# Master lease on our own heartbeat

**Problem.** Reads need a read index without a quorum round each. The Raft library's lease-based reads are unsafe
under a pause, and its heartbeat context cannot carry a clock reading.

**Options.**

| Option | Result |
|---|---|
| One `ReadIndex` call per round, as first planned | The library defers it until an entry of the term commits, so the lease would start one round trip after the first commit instead of in parallel with it. Ticks would be needed meanwhile, and each heartbeat response triggers an append. |
| Our own `Heartbeat`, which the backup turns into the library's message | Chosen. The round's name is the primary's clock reading, so the lease is the majority's latest answered round plus the lease time, with no table of rounds. |

The message also had to carry the acknowledged index and term, the lease clock and the verified checksum.

**Correction to the first design.** It required replicas to agree on the lease duration, which nothing enforces during a
rolling change of settings. The heartbeat now states the duration that the backup promises. Only the hold after a start
needs a common bound, and that is a constant (200 ms).

**Votes are held, not requests.** A replica steps a vote request at once, so the fsync of its vote overlaps the rest of
the lease, and releases the response when its promise ends. The candidate's own vote takes the same path, and remote
responses wait for it, which also prevents a win before the term is durable.
