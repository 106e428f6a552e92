# `Close` did not wait for the work of an expired session

**Found by** the tester `goclient`.

**Symptom.** `Close` returned at once, and the last write of work under `RunWhileValid` failed with `ErrClosed`.

**Cause.** It waited only for the sessions that it still renewed.

**Fix.** The client also tracks the sessions that have running work.

A release that `Abort` or `Close` interrupted also ended its session as expired instead of closed. It now leaves that to `Abort`.

**Test.** `TestCloseWaitsForTheWorkOfAnExpiredSession` and `TestAbortDuringAReleaseIsNotReportedAsAnExpiry`.
