# renewals-1: a cut-off member extended the lease of a crashed client

**How it showed.** An independent test sent a renewal to a member that was cut off, and its client crashed. When the partition ended, the renewal reached the
log, and a session of 12 s ended after 22.7 s. `65b3af6` does the same.

**Cause.** A lease counts from the entry of its renewal, and the renewal could wait in three places.

| It waited | Fix |
|---|---|
| In the router of the client's member, for up to 10 s | The router drops the renewal of a closed connection or an ended HTTP request when a route returns, and before each resend |
| In the router of a parent, to which a lagging child had relayed it | The parent drops it when its route is interrupted. The child resends it if its client still waits |
| In a socket buffer or the outbox, if it left before the member noticed the partition | A peer connection that was silent for 2 s is replaced at its next input, and its delayed messages are dropped |

I first fixed only the routers. A renewal that was sent in the first 180 ms of the partition still ended its session after 21.3 s.

**No healthy session is less safe.** A live client repeats a renewal whose connection it has closed. A renewal that only waits for the window of a working route is never dropped,
and the 2 s count only while nothing at all arrives.

**Rejected.**

- *A deadline on the lease clock in each renewal,* which the primary or the state enforces. A link with a longer queue would then lose every renewal, and all sessions of its gateway.
- *A short timeout for renewals in the router.* In an outage every client would be refused, and would be in its backoff when the cell returns.

**What remains.** No member can tell that a renewal was delayed before the member read it, by the client's network or by its own pause. The old connection of a paused member is usually the one that
carries the renewal, which then is dropped: that happened in three of four runs. A member also cannot tell that a client's machine has failed without closing its connection.

**Tests.** `TestRenewalThatOutlastsAPartitionExtendsOnlyTheSessionOfALiveClient` runs whole members. All four cases fail without the router's fix, and the two
with a socket fail without that of the connection. With real processes, HTTP and a firewall, the sessions end after 12.3 to 12.4 s instead of 21.3, and those of waiting clients are renewed.
