# A repeated Raft probe has no entries

**Problem.** While the primary does not know where a backup's log ends, the library sends one append, the *probe*, and pauses. In
`raft.go` of 3.7.0, each heartbeat response ends that pause and sends the same entries again: 256 KiB, or one larger entry. We pass on one
response in 100 ms, so on a link that needs longer for the probe, copies queued behind it. In the simulator, a probe that took a second was sent ten times.

| Option | Result |
|---|---|
| Repeat less often, or with a backoff | Not tried. A lost probe would delay a commit for longer, and some link is always slower than the timer |
| Make every probe empty | Not tried. The first commit after an election would need another round trip |
| Build the empty append ourselves | It needs the term of an entry that only the library may have, and the library must decide on a snapshot |
| **Remove the entries from the library's repetition** | The entries are sent once. After a real loss they take one more round trip |

Removing them is safe only while the library is still probing when the message leaves, because it then counts no entry as sent. An
answer can arrive between the retry and `TakeReady`, so the adapter checks the state there.

**Result.** A restarted backup caught up on 4 MiB behind a limit of 8.8 Mbit/s, which needs 4.0 s with the packet headers. Three alternating runs took
5.7, 8.0 and 4.4 s before, and 4.1, 4.2 and 4.2 s now.

**Tests.** `TestProbeOnASlowLinkSendsItsEntriesOnce`, `TestRepeatedProbeHasNoEntries`.
