# `backup extract` refused the only copy of lost writes

**Found by** a failure of `TestConfirmedOldDiskReissuesNoSequencerAndTheLostDataIsKept` before a release.

**Cause.** A voter that returned with a lost history compared checksums before it detected the conflict, and stored a dispute.
`backup extract` had just begun to refuse a disputed state.

**Fix.** Before the data goes to `conflict-NAME`, the replica restores the identity that it loaded at its start. An earlier dispute remains.

**Test.** That test, in `test/failure/recovery`.
