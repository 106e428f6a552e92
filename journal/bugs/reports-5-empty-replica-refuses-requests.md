# reports-5: an empty replica refused requests of format 4

**Who found it.** `reports`.

**How it showed.** While it received a snapshot, a replica relayed writes but refused quota changes.

**Cause.** Its gateway knew only the format of its own, empty state.

**Fix.** Heartbeats carry the format of the primary's state.

**Test.** `TestEmptyReplicaRelaysRequestsOfTheCellsFormat` in `internal/testing/sim`.
