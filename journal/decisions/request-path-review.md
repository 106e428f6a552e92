# Review of the rewritten request path

A model that wrote none of the code read `core/gateway`, `server/frontend`, `network/poller`, `network/transport`, `clientcore` and
the client's driver, and compared connection handling, batches, pacing and backups with 6bbbd85. Each test below failed before its fix.

| Fault | Cause | Test |
|---|---|---|
| A replica panicked if a certificate lost its trust between the TLS handshake and the `ClientHello` | `evict` took `hello == nil` to mean that the loop owns the connection, which also holds before the hello. It now asks the loop's table | `TestRemovingAnAuthorityClosesItsConnections` |
| Every backup ended after 60 s. The code of 6bbbd85 has the same rule | Its client sends nothing, and only a received frame reset the idle timer. A `Ping` in the client would not have helped other programs | `TestBackupOutlastsTheIdleTimeout` |
| With a send interval of 1.6 s, one silent gateway put leases of 1, 3 and 6 s in jeopardy | The hedge delay and the probe grew with the interval, so each renewal was superseded before its hedge. The earlier pacer scaled with the shortest lease; now only this delay does | `TestShortLeaseSurvivesASilentGatewayOnAFullLink` |
| A mirror got no batch while every update was too large | A new event suppressed the notification that replaces the update | `TestMirrorIsNotifiedWhileEveryUpdateIsTooLarge` |
| `BatchBoundary` had no effect | Replies were held only under the gateway's own interval, which is 0 while self-paced clients keep the link below its limit | `TestBatchBoundaryHoldsRepliesWithoutASendInterval` |

The last fix is tested on `ReplyBatch` alone. Workers of 6bbbd85 were not run on a full link. Unlike that release, the gateway
holds no reply to a renewal or a `Ping`.

## Suspicions that reading refuted

- An open read releases its budget twice, or never: `isDue` and `isBusy` each delay the one release, and an ended call is never queued.
- A blocked stream or large read is never resumed: it blocks only while its own account holds bytes, whose release resumes it.
- A reused descriptor gets the events of a closed socket: events become sockets before any handler runs, and `close` deregisters first.
- A TLS record stays inside `crypto/tls`: a new socket is returned as ready, and each read continues until the timeout error.
- A replaced goroutine of a socket loop reads a closed store: such a read returns an error.
- A resumed watch repeats part of a split revision: the state bounds a revision below one frame.

## Left as it is

- Under a send interval, the gateway holds watch events and grants for clients of 6bbbd85 too, although they ignore the credit.
- A watch batch is authorized by the newest rules, which a second replica may not have confirmed yet. Its events are confirmed.
- `CreateSession` can wait for a send interval, so a session with a shorter lease starts in jeopardy until its first renewal.
