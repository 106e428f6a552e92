# Races in the tests of the example, the drill and the CLI

## The unfenced example passed its drill

`TestDrillPassesOnlyWithFencing/unfenced` passed a drill that must fail. The first guess was that the planner had given the
paused worker no region. That was wrong: the log lines that suggested it came from another test, and the worker owned two.

- The first pause came between the bookings of its two regions, which are a few milliseconds apart: a start delay and two
  planning times of 1 s put them near the script's 3 s. The second booking was logged only after the pause, so the worker very
  probably held SQLite's lock, and no successor could claim a region.
- The second pause came 2 s after the first ended, when the worker was still joining again and owned nothing.

Longer waits or more pauses would only lower the probability, and a fixed seed does not fix the timing. The test now has its
own script, in which `do command` steps are barriers: the owner is planning before it is paused, and the successor has booked
before the owner resumes. The fenced run must log the rejection, which the old test did not require. The documented script still
runs with fencing, and now waits 4 s before each pause.

## Other tests

Each test was read, and run on an overloaded machine while a script stopped random replicas for 0.2 to 2.5 s.

| Test | Race | Reproduced | Change |
|---|---|---|---|
| `TestPromises` | 20 s of faults left no grant to a waiter | Yes | The load continues until every required type of record exists |
| `TestMemberCommands` | `check-stop` rightly refused while another backup was stalled | Yes | A silence timeout of 5 s |
| `TestStatusNamesTheCause`, `TestUnknownOutcomeNamesTheRequestID`, four Python tests, `lockcell-bench breadth` | An election, or a primary that notices the loss of its majority before the request | No | The same |
| Denied and over-quota mutations of the CLI | A second copy makes the outcome unknown | No | Repeated until it is known |
| `TestCommandEndsWhenItsSessionIsRevoked` | `lockcell lock` checked the grant for 250 ms before SIGTERM, and after a timeout sent only SIGKILL | No | The product sends SIGTERM first |
| The fencing defect's drill | A stall restarts leases of 3 s, which then outlast a pause of 5 s | No | A pause of 10 s |
| `failover.drill` | A pause or partition ended before the election | No | `waitprimary` before the repair |
| Tests of `drill run` | A kill of a process that had ended, a profile of a killed replica, descendants that write during the removal of the directory | No | Ordered |
| `TestOtherLocalUserReachesDataOnlyWithInsecure` | A freed port | No | Reserved |

The longer silence timeout is only for tests of a command's or a client's result. Tests of failover keep the default.
