# Confirming reads in parallel

**Problem.** Since `stopped-clocks.md`, a read waited for the gateway's outstanding request (up to 3 ms), the primary's quorum round
in flight, and its own round: up to four round trips where the floor has one. The p99 under kills doubled.

| Option | Result |
|---|---|
| Pipelined quorum rounds | Still two round trips, and a frame to and from every backup for each round with a read |
| The gateway asks all voters | One round trip and no timer, but a backup exchanges frames with four peers instead of two |
| The gateway asks the primary and a bare majority, and all voters if a reply is late | Chosen |
| The master lease alone | Wrong when a clock stops. It stays as `--master-lease`, and now also turns the confirmations off |

Nothing here was timed. In the simulator a read takes four hops, the client's two included (`TestReadTakesOneRoundTripWithinTheCell`).
The parent of the commit that added this file has the quorum round.

**Membership changes need no second mechanism.** The plan was to fall back to the quorum round. A voter that reports a term no higher
than the primary's would have answered a heartbeat at that moment, so the same quorum intersection applies if the reply carries both
voter sets. `read_confirmation.pml` verifies that, and fails if the gateway uses its own configuration or only the incoming set.

**Admitted is enough.** Requiring a caught-up confirmer would stop reads while a restarted voter that the majority needs replays its
log. `recovery.pml` shows that admitted replicas report no outdated term in a majority, through cold starts too, and that unadmitted
ones do. As a deliberate defect, 3,000 random seeds missed that case: it needs a deposed primary that hears only from a rolled-back
voter. `TestVoterThatForgotItsTermConfirmsNoRead` scripts it instead.

**Pairs.** If each backup asked the next, it would send a request to one peer and a reply to another. Ordering the candidates by the
XOR of their ranks makes the choice mutual. The delay before asking all counts from the primary's reply, so it needs no estimate of
the round trip.

The primary now keeps one request for each gateway instead of a queue, since a reply answers all earlier requests.
