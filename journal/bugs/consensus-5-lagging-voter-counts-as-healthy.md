# consensus-5: `check-stop` and `member remove` counted a voter that was far behind

**Found by** the tester `consensus`.

**Symptom.** Both commands succeeded while a voter was catching up after a partition. Every write then failed for 40 s.

**Cause.** A voter was healthy once it had caught up after its start, whatever it had missed since. `member replace` and
`transfer-primary` used the same test.

**Fix.** The primary records, for each follower, the latest time whose committed entries it has stored. A command waits until that time follows
its own arrival, and after 2 s no longer counts the voter. `member list` and `status` then show it as catching up.
The follower's own `lagging` flag was rejected: it is set on every backup under
overload, and stays set on a slow disk, so it would block rolling restarts.

**Cost.** These commands take 2 s while a voter has a backlog.

**Test.** `TestVoterWithABacklogIsNoPartOfTheRemainingMajority` in `internal/testing/sim`.
