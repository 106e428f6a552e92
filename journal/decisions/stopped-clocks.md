# Reads when a clock stops

**Problem.** A hypervisor can pause a guest together with `CLOCK_BOOTTIME`. The resumed primary then finds its master lease
intact and answers from a state that its successor has overtaken. The manual listed this as an assumption. The simulator's
script `TestPrimaryThatWasPausedWithItsClockServesNoStaleRead` gave a stale read with three and with five replicas.

| Option | Result |
|---|---|
| Detect the pause from the wall clock, or from the hypervisor's steal time | Rejected without a trial: the guest learns both only some time after it resumes, and a read can come first |
| A shorter lease | No help: the clock does not advance at all |
| A quorum round that begins after the read arrived | Chosen. The code existed as `--master-lease 0`, so the fix is a default |

**A hole in the old `--master-lease 0`,** found by reading. A round is named `max(now, previous + 1)`, so two rounds at one clock
reading give the second a name in the future, and `now < round + 0` held. The lease now also requires a duration above 0.

`stopped-clock` in `model/checks.sh` verifies the rule with a primary whose clock may stop, and has a counterexample when reads may
use the lease. Random seeds inject the pause whenever no replica has a lease.

**What remains.** A client whose clock stops believes in its session lease for too long. No protocol can tell it otherwise before it
sends a message, which is what sequencers are for.

**Cost.** Alternating with `6bbbd85` at the reference load, the median read rose by 4-6 ms without faults and by 8-13 ms under kills, and
the p99 under kills from 43, 60 and 60 ms to 125, 126 and 64 ms. That includes the confirmation of answers by a second replica, which
was not timed by itself. A read waits for the round in flight and then for its own. [Asking backups in parallel](read-confirmation.md) with the
primary has since replaced the round.
