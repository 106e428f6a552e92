# consensus-9: a rejected keyed write executed 10 minutes later

**Found by** the tester `consensus`.

**Symptom.** A keyed PUT got a final `quota_exceeded`. A copy 640 s later wrote the file.

**Cause.** Denials and refusals use no quota, so their results were kept for only 10 minutes to limit their space.

**Fix.** From state format 5 on they are kept for the whole retention. A [limit for each user](storage-5-refused-writes-fill-the-disks.md)
bounds their space instead: 16 MiB, or about 45,000 results, after which the answer is `overloaded`.

**Test.** `TestKeyedRejectionLastsForTheWholeRetention`.
