# damage-2 and damage-3: a sole voter served despite known damage

**Who found it.** `damage`.

**How it showed.** After a plain restart, a sole voter that had found a lost metadata record acknowledged a create of that file
(damage-2). One that had loaded a damaged lock answered listings once a gateway-only member restarted; no answer was wrong (damage-3).

**Cause.** The finding was only in memory, so any replica served from a state that it had found damaged, until the first scrub of its next
start. Only the sole voter's own confirmation had the check for loaded damage, and the checksum of any peer confirms a state too.

**Fix.** Every replica stores the class of its damage in `metadata`, within 0.5 s and at a stop. The next start begins as damaged and scrubs
at once. A scrub that passes, or a snapshot, removes the mark. The check for loaded damage is in `confirmState`, which every confirmation passes.

| Other option | Why not |
|---|---|
| A sole voter scrubs before it serves, at every start | An ordinary restart with a large state would outlast the sessions' grace period |
| A mark without the class | Damaged content would block the overwrite that repairs it, as in [damage-1](damage-1-listing-stops-sole-voter.md) |

A crash within those 0.5 s leaves the replica with [damage that it has not found](known-15-reads-of-unverified-records.md).

**Test.** In `internal/server`: `TestSoleVoterRemembersDamageAcrossARestart`, `TestSoleVoterRemembersDamageAcrossAPowerLoss`,
`TestStoredDamageEndsWithTheScrubAtAStart` and `TestGatewayOnlyMemberDoesNotConfirmADamagedSoleVoter`.
