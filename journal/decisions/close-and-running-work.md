# Closing a client while work holds its locks

**Problem.** `Client.Close` cancelled the contexts of shard handlers and closed their sessions in the same instant. In a test with
handlers that need time to stop, all five shards had new owners while the old handlers ran. `election.Run` had the same fault.

| Option | Result |
|---|---|
| A hook by which package `shards` delays `Close` | Leaves elections and direct users of `RunWhileValid` wrong |
| Stop renewing at `Close`, and wait for the work until the lease ends | Cannot deadlock, but a handler slower than the lease still loses its shard while it runs |
| `Close` ends the work's context, keeps renewing, and waits for the work or its own context | Chosen. If the context ends first, nothing is sent and the lease decides |

The cost is that work which waits for its own `Close` with an endless context never returns, as with `Worker.Drain`.
`Lock.Release` does not wait, because work commonly releases its own lock.
