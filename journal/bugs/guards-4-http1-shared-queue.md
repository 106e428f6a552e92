# guards-4: one principal blocked the HTTP/1.1 queue

**Who found it.** `guards`.

**How it showed.** Beside 1,500 waiting reads of one principal, a read of another took 10 s on an idle replica.

**Cause.** Requests that waited for their own share held the slots of a common limit.

**Fix.** The limit applies to each principal, and the total is twice that.

**Test.** `TestHealthChecksReleasesAndOtherPrincipalsBypassTheRequestLimit` in `internal/server/frontend`.
