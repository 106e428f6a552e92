# waits-1: cancellations without an effect stopped a full cell

**Who found it.** `waits`, in the fix of disks-4.

**How it showed.** About 20,000 requests of `DELETE /v1/lock-queue` for a lock without a claim made every replica fail with ENOSPC.

**Cause.** The results of all cancellations were exempt from the limit.

**Fix.** Only the withdrawal of a lock wait is exempt, since the admitted acquires bound those.

These limits now apply only on [exhausted disks](storage-5-refused-writes-fill-the-disks.md), where the withdrawals have one too.

**Test.** `TestRefusalsOnFullDisksBlockNoWithdrawalOrDelete` in `internal/core/state`.
