# cli-8: a COMMAND with thousands of threads outlived its shards

**Found by:** the tester `cli`.

**Symptom:** After SIGKILL or SIGSTOP of `shards run`, a COMMAND with 4,000 threads still served a shard 10 s after its next owner
had started.

**Cause:** The supervisor listed the descendants every 100 ms, at one file for each thread, in the loop that takes one instruction
per iteration. Once a listing took over 100 ms, the instructions accumulated. It enforced ever older deadlines, and the end of
file of a dead holder was behind them.

**Fix:** A separate goroutine lists the descendants and sends the signals that need a listing. The loop only receives deadlines
and reaps. When SIGKILL is due, it first kills COMMAND and the processes of the last listing, and only then lists again. The
holder had the same mistake: its check for a signal to the group listed all of COMMAND, and now skips that subtree.

Draining the socket before each iteration would have ended the backlog, but left SIGKILL up to two listings late.

**Test:** `TestSlowListingDelaysNoDeadline`, in which a listing never ends.
