# storage-5: the results of refused writes stopped a full cell for good

**Found by** the tester `storage`.

**Symptom.** After 69,000 refused writes with new keys, a majority failed with ENOSPC and could not start again.

**Cause.** Every refusal was stored, without a bound.

**Fix.** Bounded space cannot remember an unbounded number of keys, and a rejection that is forgotten is
[not final](bug-consensus-9-keyed-rejection-executes-later.md). From state format 5 on, an *account* therefore counts each user's
results outside the storage quota. Beyond its limit, the request gets `overloaded`, which names the cause, stores nothing and is not final.
While acquires are refused, the limit also covers gateway-assigned IDs and the joins and reports of shard workers.

At first it covered new sessions, closes and cancellations too. That bounded all results, but broke the promise that a full cell never
refuses those. They are exempt now, so a flood of them can still use up the reserve, which stays a known issue.

The first version limited the length of the whole queue of gateway results. That queue is long whenever the cell is busy, so the first
refused acquire already got `overloaded`. Only results that are stored under pressure count now.

**Cost.** After about 1,400 keyed refusals, a user of a full cell gets `overloaded` in place of `quota_exceeded`, and clients retry
that until their deadline. Each keyed request updates one more record.

**Tests.** `TestResultsAreBoundedOnFullDisks` and `TestDenialsOfOnePrincipalAreBoundedAndDisplaceNoOther`.
