# Only the previous release runs beside this one

**Problem.** Members of `1753e31` and `3a6293b` could join a cell of the current release. That needed a writer and a reader of Pebble
snapshots, a mode of consensus without incarnations, a gate on relayed reads, and second attempts in the clients and in `import`. The mode
without incarnations could lose writes beside a cloned machine.

**Decision.** Only `65b3af6` may be a peer. Stored data is another matter: the readers of every data directory and backup file stay, and so do
the rules that replay their logs. Every accepted member supports state format 5, so a primary upgrades an earlier state with its first entry,
even if a member is down. No new command then runs under the earlier rules.

**How the earlier releases are refused.** They have the same peer protocol version as `65b3af6`, and either side may dial.

| Option | Result |
|---|---|
| Raise the protocol version | Also refuses `65b3af6`, so the upgrade is not rolling |
| Ignore a peer whose status reports an earlier state format | Its Raft messages, forwarded commands and read-index requests can precede that status, and each needs a check |
| Refuse a `PeerHello` without a process ID | Covers only the connections that the earlier release dials, because an acceptor sends no hello |
| **That, and a field in our hello that they cannot decode** | They read the hello as a `Member`, whose field 3 is a `fixed64`. A Boolean there makes them close the connection, and `65b3af6` skips it. Chosen |

The refusing member logs the remedy, and `status` shows it as `member_outdated`.

**Kept.** `CheckStateFormat` still lists the requests of format 4, and is the place for those of later formats. A primary still waits for
`records_incarnations`, which a member of `65b3af6` with an empty state sends as false.
