# disks-4: on full disks, a granted keyed wait never returned its sequencer

**Found by** the tester `disks`.

**Symptom.** After 1,465 keyed refusals, a granted wait and its repeat got `outcome_unknown`, and the delete of an absent file `overloaded`.

**Cause.** The limit of storage-5 treated every request without an effect as a refusal. That includes the withdrawal that reports a grant.

**Fix.** The cancellation of a live session has no limit. Deletes, releases and closes without an effect have twice the limit of
refusals, which therefore cannot block them. Without a limit, deletes of absent files would fill the reserve as in storage-5.

These limits now apply only on [exhausted disks](storage-5-refused-writes-fill-the-disks.md), where the withdrawals have one too.

**Test.** `TestRefusalsOnFullDisksBlockNoWithdrawalOrDelete` in `internal/core/state`.
