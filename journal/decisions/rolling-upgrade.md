# A rolling upgrade to state format 4

## Problem

The upgrade to format 3 stopped the whole cell, and left the data directory's version unchanged. The state showed its new format only
after a flush, so a replica that was killed before that opened under the earlier release, which misread the log and lost acknowledged writes.

## Decisions

- The directory's version *is* the newest state format. It is stored before the log is written, so no later format can repeat the
  fault. Raising it only before the first new entry would have allowed a downgrade until then, but the file store converts the directory at the start anyway.
- Members report their newest format in heartbeat replies, and the primary proposes the lowest. Reports are not replicated: a new primary has them
  after one heartbeat. A member that is down delays the upgrade until it returns or is removed.
- A gateway refuses a new command with `UNAVAILABLE` until then. The state machine cannot do that: `1753e31` would store another result for
  the same entry, and the checksums would differ.

`TestRollingUpgradeFailsNoOperation` runs both releases in one cell under load, with a snapshot in each direction.
