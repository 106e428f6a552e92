# operator-10: two concurrent membership commands passed the majority check

**Found by** the tester `operator`.

**Symptom.** `member replace` beside a second replacement or a removal left a cell of three without a majority, for good.

**Cause.** The second request waited for the first change, but then used heartbeat replies from before it, which the replaced
member had sent from its previous address. `check-stop` and the promotion of a learner had the same fault.

**Fix.** All of them count only replies to a round that began after the latest change. `check-stop` also waits for a change in progress.

**Cost.** Replacing a running member takes two silence timeouts longer.

**Test.** `TestChangeBesideAReplacementKeepsTheMajority` in `internal/testing/sim`.
