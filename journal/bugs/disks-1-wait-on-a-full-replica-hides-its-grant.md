# disks-1: an acquire with `wait_ms` on a replica with a full disk hid its grant

**Found by** the tester `disks`.

**Symptom.** The session became the holder, but the request got no response until `wait_ms` ended.

**Cause.** Since the fix of known-20, such a replica relays reads, but refuses lock waits. The handler repeated a refused wait for as
long as reads succeeded.

**Fix.** After 3 s of that, the request ends with `outcome_unknown`. The waiter stays, so a repeat on another replica has its position.

**Test.** `TestWaitOnAReplicaThatOnlyRelaysEndsAndKeepsItsWaiter` in `internal/server/httpapi`.
