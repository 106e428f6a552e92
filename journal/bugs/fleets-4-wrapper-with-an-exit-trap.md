# fleets-4: a wrapper with an EXIT trap hides the failure of its worker (open)

**Who found it.** The tester `fleets`.

**How it showed.** A bash wrapper had `trap CLEANUP EXIT` and started its worker without `exec`. The worker exited with status 5 at `join`, and the drill passed.

**Cause.** With that trap, bash catches SIGTERM, reaps the worker during the cleanup, and then ends by SIGTERM. The [fix of cli-21](cli-21-wrapper-hides-failure.md)
sees only the statuses of orphans.

**No fix.** Without tracing the wrapper, only the parent that reaps a process gets its status on the supported kernels. The launcher sees the same as after a
worker that succeeded. Signalling the worker only after the wrapper has ended would deadlock with every wrapper that waits for it.

**Test.** `TestWrapperWithAnExitTrapHidesNoFailure` in `internal/drill/command` is the expected failure.
