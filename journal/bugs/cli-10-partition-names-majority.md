# A partition that named the majority excused P6 violations

**Found by** the tester `cli`.

**Symptom.** With three replicas and `partition r1,r2`, a stall of 14 s put four healthy sessions in jeopardy, and the drill passed.

**Cause.** The checker counted every replica that a partition named as down. It also counted removed members in the size of the cell, and
the report attributed an election only to a partition that named the primary.

**Fix.** The checker divides the running members into the components that the partitions leave, and asks whether one has a majority of the
current voters. The report uses the size of the side that the primary is on.

**Test.** `TestMajorityDependsOnTheRunningVotersOfEachSide`, `TestElectionCauseAndOutage`.
