# windows-1: writes that timed out lengthened the primary's queue, and starved the renewals

**Who found it.** A lead of [volumes-1](volumes-1-refused-writes-starve-renewals.md), from reading. It was reproduced in the simulator, not on real processes.

**How it showed.** Syncs took 400 ms on three replicas, and 200 clients offered 5 MB of writes a second, over twice what the cell stored. After 13 s, the
uncommitted entries grew from about 10 to 277. All 201 sessions entered jeopardy, and that of an idle client did not recover.

**Cause.** A gateway's window bounds the writes that it has queued at the primary, behind which renewals wait. A write left the window at its deadline.
In an overload, each write waits for almost all of its 10 s in the gateway, so it left just after it had been sent, and the window bounded nothing.

**Fix.** Such a write keeps its part of the window until its result or a later one arrives, or until the lane resends: for a new primary, a reconnect,
a snapshot or a stall. Its client gets the same answer at the same time. The same run then had at most 18 uncommitted entries, and no jeopardy.

**Cost.** If a full window is lost without any such event, further writes of that size class wait for the stall timeout, 12.5 s after the last result, instead of the
deadline of 10 s.

**What remains.** While such an overload lasts, few writes are answered within their deadline, as before: most end with an unknown outcome and are repeated.

**Test.** `TestWritesThatTimeOutDoNotLengthenThePrimarysQueue` and `TestWindowOfALostWriteIsFreed` in `internal/core/router`.
