# A second join without `Prepare` made the Go client panic

**Found by** the tester `reports`.

**Symptom.** `Follow` dereferenced nil after a session had joined a group with `Prepare` and then without it.

**Cause.** The client assumed that only a join with `Prepare` gets preparations. One can be pending from the earlier join.

**Fix.** A membership without `Prepare` finishes each preparation at once.

**Test.** `TestSecondJoinWithoutPrepareReceivesItsShard`.
