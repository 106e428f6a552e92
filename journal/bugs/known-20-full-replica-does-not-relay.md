# known-20: a replica whose disk is full stayed down and did not relay

**Found by** the list of known bugs. This entry covers the disk, not the wait for an operator.

**Symptom.** Clients that could reach only that replica got `unavailable`, although the cell served.

**Cause.** Only consensus told the router of the primary, and consensus does not run without a data directory.

**Fix.** A node without a replica takes the primary from the heartbeats that it still receives, and relays. It answers none, so it counts
toward no majority. A process that *starts* on such a disk reads its cell and its peers from the data directory, which needs no space.

**Not fixed.** A replica whose state does not fit its disk stays out of the cell until it gets space or an empty directory. Deletes reach it only behind the
entries that it cannot store. Deleting its data automatically would be safe only with the primary's permission, which needs consensus, and so a writable disk.

**Test.** `TestReplicaWithAFullDiskRelaysRequests`.
