# An aborted drill reported its shards as never served

**Found by** a review of earlier, unreleased work.

**Symptom.** A run that ended before its `shards` task did counted the shards, but no time in which they were served.

**Cause.** The last record of the shard count ends the measurement, and an aborted task does not write it.

**Fix.** A group with only one such record is not measured.

**Test.** `TestAbortedGroupHasNoMeasuredShards`.
