# guards-3: one client took the whole budget of request bodies

**Who found it.** `guards`.

**How it showed.** 48 slow uploads of one principal made every other upload over 16 KiB fail, with no condition.

**Cause.** The budget was one counter, and its refusals bypassed the conditions.

**Fix.** A client gets an eighth of what the others leave, and a refusal raises `overloaded`. One client can now have 16 MiB of large
bodies in progress instead of 64.

**Test.** `TestLargeBodiesAreShedAtTheMemoryLimit` in `internal/server/httpapi`.
