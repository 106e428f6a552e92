# extensions-3: an extension that never committed hid an outage

**Who found it.** A lead of the tester `extensions`, which the simulation reproduced.

**How it showed.** The primary was paused, and its successor failed before its first commit. After 8 s the former primary resumed and proposed an extension
in its old term, which the successor's entry replaced. No lease was extended if that replica won the next election, or a restarted voter that relied on its report.

**Cause.** The proposal of an extension counted as service, so that no outage would be compensated twice.

**Fix.** The replica keeps that time with the entry's term and index. It applies after an election only if the log still holds the entry, and is not reported to peers.
Counting only the commit was rejected: a primary that wins again with the entry in its log would extend twice.

**Cost.** A restarted winner that holds the uncommitted entry extends again, as any other backup already did. The total is at most one lease.

**Test.** `TestReplacedExtensionHidesNoOutage` in the simulation. `TestExtensionThatSurvivesAnElectionIsNotRepeated` checks the upper bound.
