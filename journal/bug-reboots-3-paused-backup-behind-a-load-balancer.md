# reboots-3, -4 and -5: a paused backup behind a load balancer expires sessions (open)

**Who found it.** `reboots`. `3a6293b` has all three.

**How it showed.** 150 Go clients reached five voters through a TCP load balancer, and one backup was paused for 15 s. 11-16 sessions
expired if the cell had had a 10 s outage before (reboots-3), 4-9 with two balancer addresses (reboots-4), and 30-34 with a lease of 3
s (reboots-5).

**Cause.** In `clientcore/silence.go`, the silence timeout follows an endpoint's old delay and ignores the lease. With several
endpoints, two connections to one replica both stay dormant.

**Fix.** None was tried yet. Bounding the timeout by the lease must be tested with the scenarios that have little CPU.

**Test.** None yet.
