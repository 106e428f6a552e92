# python-9: a keyed repeat reported no effect for a write that took effect

**Found by** the tester `python`.

**Symptom.** A `put` with a key had an unknown outcome. Its repeat reached no replica and raised `UnavailableError`, although the
file was written. The Go client and the CLI did the same.

**Cause.** Each call judged only its own copies, but a key that the caller supplies can have copies from earlier calls and
processes.

**Fix.** Such a call has an unknown outcome if it ends as unavailable, overloaded or unauthenticated. Denials by an access rule or
a quota stay rejections, because the cell looks up the stored result first. The cost is that the first call with a key also
reports an unknown outcome in an outage: no client can tell it from a repeat after a restart.

**Test.** `test_keyed_repeat_that_reaches_no_stored_result_has_an_unknown_outcome` in `clients/python/tests/test_request_ids.py`,
`TestKeyedRepeatThatIsNotSentHasAnUnknownOutcome` in `client`, and `TestKeyedRepeatThatReachesNoCellHasAnUnknownOutcome` in
`internal/cli`.
