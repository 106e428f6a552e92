# timelines-4: one outage was compensated twice

**Who found it.** The tester `timelines`.

**How it showed.** Both backups were paused for 3 s. The first primary afterwards was killed 20 to 100 ms after its election. Sessions gained over 6 s.

**Cause.** A backup counts an applied stamp only as far as a heartbeat has proven that the primary's messages are recent. It applied the extension before that proof,
and did not reconsider it. Its probe could also date from before the pause, so that the first proof was useless. An extension that did not advance the clock did not count at all.

**Fix.** An extension is a stamp. A new term restarts the probe, and the first proof of a term counts a stamp of that term that is already applied.
Later proofs do not, because they can follow another outage.

**Still open.** The primary can crash after the backups have its extension, and before a heartbeat that proves contact. The successor then extends again; the total is at most one lease.
Adding the extension's duration to the time of service needs no proof, but was rejected: an extension for an unknown duration, delayed in a socket, would hide a later outage.

**Test.** `TestAppliedExtensionIsNotRepeated` in the simulation, whose case without a heartbeat is an expected failure. With delays of 20, 50 and 100 ms, the tester's script
showed a repeat in 7 of 9 trials before, in 2 of 9 without the restart of the probe, and in 0 of 15 with it.
