# consensus-4: a partly connected voter blocked the cold start of four others

**Found by** the tester `consensus`.

**Symptom.** After a power loss, the voter with the longest log reached only one other. The cell had no primary while that lasted.

**Cause.** The one neighbor refused every shorter log, although the longer one could not win, and three votes are no trusted quorum.

**Fix.** A voter that reaches no trusted quorum copies its additional entries to the unverified voters whose logs are prefixes of its own.
The neighbor then has the most current log, and wins. A timeout on the refusal was rejected: the entry may be the last copy of an
acknowledged write, which must outvote old disks. A neighbor that needs a snapshot cannot store the entries, so a voter that refuses a
candidate also requests them for that candidate, and relays them. A verified candidate ignored them at first, so the wait remained if only
verified voters could win (ballots-3, found by `ballots`). It now stores them, unless one supersedes its own incarnation.

The copy never replaces an entry, because a primary that still runs would take that for a loss of acknowledged data. The wait therefore
remains, until the link is repaired or that voter is stopped, if every candidate among the other four needs a snapshot, or has
an uncommitted entry that the longer log lacks, and so does the neighbor.

**Tests.** `TestPartlyConnected...` in `internal/testing/sim`, of which
`TestPartlyConnectedVoterWithAConflictingLogBlocksNoColdStart` shows the remaining wait.
