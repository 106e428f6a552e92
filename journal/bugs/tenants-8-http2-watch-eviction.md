# tenants-8: a burst of events closed the HTTP/2 connections of watchers that were reading

**Who found it.** `tenants`.

**How it showed.** Three transactions of 100 files ended all 20,000 watches on 100 connections, with `it has held buffers for seconds`.
The client read continuously.

**Cause.** A response counted as stalled from the moment at which its handler got it, so the time that the replica needed to encode 2 million
events counted against the client. Also, since [guards-2](guards-2-http2-stream-memory.md), each blocked writer was charged 8 KiB, which
let a few thousand briefly blocked watches exceed the buffer memory.

**Fix.** An HTTP/2 response is stalled only while its write waits for the client. The writer of an open watch is not charged, because the
gateway limits the number of watches and counts their batches. The same run now ends no watch. A client that leaves a response unread for 3 s
while the memory is exhausted is still closed, and resumes from its last event ID. HTTP/1.1 still counts the time of the encoding.

**Test.** `TestSlowHandlerDoesNotEvictItsHTTP2Client` and `TestSlowReaderOfManyHTTP2WatchesGetsEveryEvent` in `internal/server/frontend`.
