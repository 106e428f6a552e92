# storage-5: the results of refused writes stopped a full cell for good

**Found by** the tester `storage`.

**Symptom.** After 69,000 refused writes with new keys, a majority failed with ENOSPC and could not start again.

**Cause.** Every refusal was stored, without a bound.

**Fix.** Bounded space cannot remember an unbounded number of keys, and a rejection that is forgotten is
[not final](consensus-9-keyed-rejection-executes-later.md). From state format 5 on, an *account* therefore counts each user's
results outside the storage quota. Beyond its limit, the request gets `overloaded`, which names the cause, stores nothing and is not final.
While acquires are refused, the limit also covers gateway-assigned IDs and the joins and reports of shard workers.

At first it covered new sessions, closes and cancellations too. That bounded all results, but broke the promise that a full cell never
refuses those. They are exempt now, so a flood of them could still use up the reserve; see below.

The first version limited the length of the whole queue of gateway results. That queue is long whenever the cell is busy, so the first
refused acquire already got `overloaded`. Only results that are stored under pressure count now.

**Cost.** After about 1,400 keyed refusals, a user of a full cell gets `overloaded` in place of `quota_exceeded`, and clients retry
that until their deadline. Each keyed request updates one more record.

**Tests.** `TestResultsAreBoundedOnFullDisks` and `TestDenialsOfOnePrincipalAreBoundedAndDisplaceNoOther`.

## The requests that a full cell never refuses

**How it showed.** Three replicas on 128 MiB ext4 volumes were filled with files, and then got keyed deletes of absent files, new
sessions, early cancellations and unacknowledged numbered requests. After about 18,000 accepted requests all three failed with ENOSPC, and
`rm -r` failed too. Before that, deletes that found nothing got `overloaded` with most of the reserve free.

**What no finite disk allows.** A delete of an absent file has a result that must be remembered: if it is forgotten, a late copy
deletes a file that was created since. With *n* possible keys, the cell must tell apart the 2^*n* sets of keys that it has answered,
which needs *n* bits. So it either refuses some request, or forgets one, or stops. The same holds for sessions and early
cancellations. Only the refusal gives no wrong answer.

**Fix.** Those requests have no limit, and count toward none, until a third pressure, `REFUSE_GROWTH`, says that only the space for deletions and
an eighth of the reserve are left. Each consumer then has a bound that does not depend on the number of users or requests:

| Consumer | Bound |
|---|---|
| Files, claims, groups, cordons, pins, costs | Refused at a lower pressure |
| Sessions | 256 more than before, so that a fleet can restart. A client that gets none deletes with a key |
| Results of numbered requests | Each replaces an acknowledged one, and has at most 128 bytes of error text |
| Results of keyed and gateway-assigned IDs, early cancellations | One account for all users. Refusals get a quarter of it, so they block no release |
| Results, events and tombstones of removals | The number of files, claims and sessions. They use the space for deletions. A key must be paid for by what it frees, or by the account |
| Workers, their reports, changes of groups, and the watch events of these | Refused |
| Access rules, quotas | No new one |
| Renewal records | One for each session, and none outlives a lease |
| Log | Truncated, and slowed while a flush is behind |

The same flood now leaves over 4 MiB free, and `rm -r` ends the refusals.

**Options that failed.** Limits for each user bound nothing, because the users are not bounded, and they refuse while space is left. The first
threshold was the space for deletions alone. With 17 MB/s of refused writes beside the flood, the log and a compaction then took the last
free bytes, and one replica restarted. The threshold now includes the margin that a compaction leaves to the log.

**Cost.** On exhausted disks, ST10 and DM17 hold only within [the allowances](../../docs/operations/disk-space.md#exhausted-disks). Until then, one user's deletes of
absent files can take the disks there, and so stop the acquires of all. The header of state format 5 has one more field.

Later, [administration](auditor-8-full-disks-refuse-administration.md) got an allowance, and [`rm` learned to omit its key](auditor-1-rm-refused-on-exhausted-disks.md).
`TestExhaustedDisksRefuseNoKeyedDelete` and `TestExhaustedDisksRefuseNoSession` are the expected failures for what remains.

**The replica that was not ready.** Refused writes pass through the log with their content, and a full replica keeps little log. A backup that falls behind
then needs a snapshot, for which it has no room beside its old state. It returned by itself after `rm -r` in every run. It cannot
delete its old state first, for the reason in [known-20](known-20-full-replica-does-not-relay.md).

**Tests.** `TestNoRequestGrowsTheStateWithoutBoundOnExhaustedDisks`, `TestRemovalsThatFreeSpaceNeedNoAllowance`,
`TestRemovalsWithoutAnEffectHaveNoLimitAndUseNoneOfTheRefusals` and `TestGrowthIsRefusedOnlyWhileDeletionsLackTheirSpace`.
