# commands-3: 48 concurrent uploads of one host were refused

**Who found it.** `commands`, in the fix of [guards-3](guards-3-http-body-budget.md).

**How it showed.** 30% of 48 concurrent writes of 256 KiB got 429 on an idle cell.

**Cause.** A client's share of the bodies was 8 MiB, half of its share of the gateway.

**Fix.** The budget is 128 MiB, like the gateway's, so both admit the same requests. That costs up to 64 MiB more.

**Test.** `TestBodyBudgetAdmitsTheGatewaysShareAndBoundsTheTotal` in `internal/server/httpapi`.
