# Gateway-only members

**Problem.** A cell must hold 100,000 connections. Under a limit of 20,000 descriptors five replicas held 95,000, and
hold 90,000 now that the state keeps 1,500 files open.

| Option | Result |
|---|---|
| More voters | Seven hold 126,000, but every commit, lease round and election then waits for four replicas instead of three |
| A stateless proxy | Not built; see below |
| A permanent Raft learner that runs the ordinary `serve` | Chosen |

**Why not a stateless proxy.** A gateway answers reads from its own state, takes mutation results, watch events and lock
grants from its own apply, checks access rules locally and resumes watches from its stored history. A proxy has none of
these. It would send every read to a voter, so it would add descriptors but no read capacity. It would also need a
second implementation of watch fan-out, lock waits and access checks, a protocol that passes on the caller's identity,
and its own rules for *outcome unknown*, none of which the simulation covers. A learner needs one flag in the membership,
because every added or repaired replica already serves as a learner before its promotion.

**Cost.** Each member stores the whole state and receives the whole log and every heartbeat from the primary. Its
addition, repair and removal are configuration changes, during which reads use quorum rounds instead of the master lease.

## What suppressing the promotion did not cover

- Learners were electors, because their promotion may have committed unnoticed. They counted toward no majority, but one
  that disappeared restarted the wait of a cold start.
- The status interval, and with it the election timeout, grew with the number of peers. It now ignores gateway-only
  members, which in turn do not broadcast to each other.
- The silence timeout follows the backup with the smallest heartbeat gap, which must not be a member without a vote.
- `LockcellNoFaultTolerance` counts the series of `lockcell_member_healthy`, so healthy gateway-only members would have
  hidden the loss of voters. They have no such series.

## Checks

Half of the simulation's additions are gateway-only, including those of removed voters. Of seeds 1 to 3,000, 255 had such
a member and 50 repaired one. Two failed, on a [wrong precondition of a check](test-corrections.md). A cell with
100,000 connections on such members was not measured for this entry.
