# cli-2: a request ID could not be repeated under `lock`

**Found by:** the tester `cli`.

**Symptom:** After an unknown outcome of `lockcell lock L -- lockcell put ...`, the repeat with the printed ID failed with
`request_id_reused`, and the advised new ID executed the write twice. Go, Python and HTTP callers that restart met the same error.

**Cause:** The sequencer was part of the request's fingerprint, and each `lock` has a new one.

**Fix:** From state format 5, the fingerprint of a keyed transaction with operations has the paths of its locks, but not their
sequencers. A repeat returns the first result or, if there is none, is executed under its own sequencer. Results from before the
upgrade still match an identical request. The hint no longer advises a blind repeat.

Printing the old sequencer in the hint was rejected: that repeat could never execute the write, and does not help a script that
chooses its ID in advance.

**Test:** `TestKeyedWriteIsRepeatedUnderALaterGrant` and `TestResultOfFormat4KeepsItsSequencer`.
