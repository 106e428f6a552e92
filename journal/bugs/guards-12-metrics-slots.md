# guards-12: four unread scrapes blocked all others

**Who found it.** `guards`.

**How it showed.** Four unread `/metrics` responses of any principal made the operator's scrapes fail for 30 s.

**Cause.** The four slots were common to all clients.

**Fix.** Each client has a share of 32 slots, as for [request bodies](guards-3-http-body-budget.md).

**Test.** `TestScrapesOfOneClientRefuseNoOther` in `internal/server/httpapi`.
