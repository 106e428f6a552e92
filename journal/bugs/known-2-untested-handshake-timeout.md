# The handshake timeout had no test

**Found by** the list of known bugs.

**Symptom.** `f080a60` raised the timeout of a handshake to 57 s, so that a dial kept its position in a listener's queue. In seed 9110709, a client
whose replicas lost power during its handshakes then did not dial again in time. `622ebc1` returned to 15 s. Neither side had a test of its own.

**Cause.** A handshake that waits in a queue looks like one whose machine has failed. [Keepalives](history-4-dormant-connection.md) now tell them apart once the machine has restarted.

**Fix.** The product is unchanged, because 15 s satisfies both sides.

| Test | Fails with a timeout of |
|---|---|
| `TestSessionSurvivesAPowerLossDuringItsHandshakes` | 57 s |
| `TestHandshakeWaitsInAQueueForALease` | 5 s |

CI also runs eight seeds of the restart with little CPU and TLS. The full-size drills `reconnect-storm` and `majority-loss` were not repeated.
