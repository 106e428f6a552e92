# Workers that a replica fault cut off counted as healthy

**Found by** the tester `cli`.

**Symptom.** A correct cell failed P6 after the script stopped or cut off the replica of a task with `pin=`.

**Cause.** Only worker steps affected the health of a worker. The run recorded neither pins nor `clients=cut`.

**Fix.** `run.json` has both, as optional fields. A worker is cut off while a majority may serve that it cannot reach, which also covers
unpinned workers after `partition r1,r2 clients=cut`. An outage of the whole cell cuts nobody off. The report still counts the operations of
such workers, or else `zombie-primary` would exclude the requests that it exists for.

**Test.** `TestOnlyAWorkerThatCannotReachTheMajorityMayLoseItsSession`, `TestWorkersThatTheScriptCutsOffMayLoseTheirSessions`.
