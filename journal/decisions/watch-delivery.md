# Watches and lock waits without a goroutine each

## Problem

When a replica fails, its 1,200 watches and 4,000 lock waits move to other gateways at the moment when those have a backlog
to drain. A watch on a quiet file resumes from a cursor that is one progress interval old.

## Options for the resume

These were estimates; only the last was built.

- A ring of event pointers and progress every second: 6,000 more messages a second, 30% of the reference load, and a ring
  that the garbage collector scans.
- The same ring and progress every 5 s: each resume scans about 35,000 events, 42 million for one failover.
- Encoded segments of 256 events, each with a Bloom filter of the paths and their ancestors. A resume skips the segments
  that cannot match. Segments read from the store are cached, because a replica that restarted seconds ago has no older
  history in memory and every watch would read the same range.

`go test ./internal/core/watch -run '^$' -bench .`, one run on a shared machine: resuming across 50,000 unrelated events takes
71 us. Dispatching an event takes 0.56 us with 10 unrelated watches and 0.79 us with 100,000.

## Slow readers

One transient goroutine serves all watches of a connection. With a goroutine per watch, 500 stalled watches would each hold
a batch and then overflow the send queue together. A connection queues 4,096 events; past that a watch keeps only its
cursor and continues from the history.

## Lock waits

A wait registers for its (lock, session) events and then reads the claim, so the grant is in the read or in a later event.
It answers from the grant event, which saves a read-index round trip per handover, and reads again after any other event
or a snapshot.
