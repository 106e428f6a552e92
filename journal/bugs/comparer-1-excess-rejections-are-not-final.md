# comparer-1: keyed rejections beyond a user's bound are not final (open)

**Who found it.** The reviewer `comparer`, who compared the documents with the promises of `3a6293b`.

**How it showed.** Each copy of a request is promised the first result, a rejection included. Beyond 16 MiB of one user's rejections, a request gets
`overloaded` instead, and a later copy can succeed. It still takes effect at most once, and the answer says that it is not final.

**Cause.** Stored rejections use no quota, and [must last](consensus-9-keyed-rejection-executes-later.md) for the whole retention. The bound keeps them from filling the disks.

**Not fixed.** A final answer for every key needs a record for every key. Without a bound, one denied client could stop the cell.

**Test.** `TestDenialsOfOnePrincipalAreBoundedAndDisplaceNoOther` in `internal/core/state` has the expected failure.
