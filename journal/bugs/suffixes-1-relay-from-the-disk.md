# suffixes-1: a relayed log suffix that had to be read from the disk was never sent

**Who found it.** An earlier lead, reproduced in the simulator.

**How it showed.** The four connected voters of [consensus-4](consensus-4-partly-connected-voter-blocks-cold-start.md) had no primary for the
30 s of the test, after the holder of the longest log had restarted.

**Cause.** A request only started the read, and the next request had to find its result within 1 s. Requests follow campaigns, which are at least 1.28 s
apart from the fifth on, and a holder answers none in the first 2 s of its start. A first test passed, because a campaign causes two requests, and the
simulated read ended between them.

**Fix.** The holder keeps the latest request of each peer, and answers it when the read ends, if it may still send a copy.

**Test.** `TestLogSuffixIsRelayedFromTheDisk` in `internal/testing/sim`.
