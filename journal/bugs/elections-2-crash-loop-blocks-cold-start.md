# elections-2: a crash loop of the voter with the longest log blocks a cold start (open)

**Who found it.** The tester `elections`. `3a6293b` has it too.

**How it showed.** After a power loss, the former primary crashed between its first status and its election, and returned within 2 s each time.
The other four voters served nothing until it was stopped.

**Cause.** Each start reports the longest log again, so the others refuse every shorter one. The holder copies no entries in the first 2 s of a start,
nor while it hears a trusted quorum.

**No fix was tried.** Ignoring that log could lose the last copy of a write. Copying the entries at the first status would be safe by the
[rule for suffixes](incarnations-1-relayed-membership-changes.md), but would run in most cold starts, and needs more testing than this release
could give it. It would not help if the crash comes during the replay of the log.

**Test.** `TestCrashLoopOfTheLongestLogBlocksNoColdStart` in `internal/testing/sim` is the expected failure. The cell serves once the loop ends.
