# incarnations-3: a surviving gateway-only member gave the destroyed cell to an emptied voter

**Who found it.** The tester `incarnations`.

**How it showed.** A gateway-only member ran through a restore. A voter of the restored cell then got an empty disk, joined the destroyed cell,
and never became ready.

**Cause.** An empty replica took the genesis of the first status, even from a member without a primary.

**Fix.** Without a primary, an empty replica joins only through a voter in its `--peers`, which are the replicas that a restore replaces. A primary
reaches every member whatever its `--peers`, and until there is one, an empty replica can neither vote nor catch up.

Joining through any member had also kept `init` from replacing a cell whose volumes are merely missing. A replica that declines a genesis therefore
reports a reserved bootstrap checksum until its next start, so that no replica of any release forms a cell with it, and `status` says why.

Requiring a primary in every case was rejected: a replica that has joined keeps that protection across restarts. Waiting some seconds for the
other peers was too, because the survivor would still win while they are stopped or cut off.

**Cost.** With stale `--peers` and no primary, an empty replica reports no cell until the election.

**Tests.** `TestGatewayOnlyMemberWithoutAPrimaryGivesNoReplicaItsCell`, `TestEmptyReplicaWithStalePeersJoinsOnceTheCellHasAPrimary` and
`TestMemberThatReachesOneEmptyVoterPreventsANewCell` in `internal/testing/sim`.
