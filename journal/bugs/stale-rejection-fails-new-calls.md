# stale-rejection: calls failed with `ErrUnauthenticated` after the credentials had become valid

**Who found it.** A review of the [dial budget](majority-loss-dial-rate.md).

**How it showed.** In the model of the Go client, the cell refused a client's certificate for a minute, and then accepted it. New calls
still failed at once, with an error that is not retryable.

**Cause.** A new call was failed by the results of earlier dials, and so was a waiting one when any dial failed, such as that of a stopped
replica. Since refused dials are budgeted, those results stay for a quarter of the lease, against under 1 s in `3a6293b`.

**Fix.** Only a dial that ends with a refusal fails calls. The dial rate is unchanged.

**Cost.** With invalid credentials, a call of a running client waits for up to a quarter of the lease for its error. The tester `handlers` measured
2.8 s, and 6 to over 10 s beside a paused replica, whose dials use the same budget (handlers-5). If the call's context ends
first, it gets `ErrNotExecuted`, whose message names the refusals.

**handlers-5 is open.** Two changes were considered, and neither was built. A dial without a refusal could use no interval, but a slow gateway looks
like a paused one, so refused clients would add handshakes exactly when the gateways are overloaded. The client could prefer the endpoints that have
refused it, but would then never reach one that accepts it. The delay gives no wrong answer.

**Test.** `TestRejectionsFromBeforeACallDoNotFailIt` in `internal/clientcore`. `TestPausedReplicaDelaysNoRejection` is the expected failure, and
bounds the delay beside one paused replica at half of the lease.
