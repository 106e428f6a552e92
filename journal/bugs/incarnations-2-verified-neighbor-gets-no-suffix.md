# incarnations-2: the holder of the longest log sent no suffix to a verified neighbor

**Who found it.** The tester `incarnations`.

**How it showed.** Three of five machines rebooted, and the voter with the longest log reached only the one other that had not. The four connected
voters had no primary until the fifth was stopped.

**Cause.** The neighbor did not campaign, because it heard a more current log, and the others did not, because they heard the neighbor's. The holder
sends copies only to unverified voters, and no vote request caused a relay.

**Fix.** A verified voter that hears a trusted quorum, but no verified majority, requests the suffix for itself once a second. The rules for storing
a copy, and for votes and quorums, are unchanged: verified voters have stored relayed copies since ballots-3, and
[that is safe](incarnations-1-relayed-membership-changes.md). Sending to every verified voter would be shorter, but would also copy entries in
every minority partition and at the start of ordinary failovers.

**Test.** `TestPartlyConnectedVoterBlocksNoVerifiedNeighbor` in `internal/testing/sim`.
