# Some errors matched no class

**Found by** the tester `goclient`.

**Symptom.** The timeouts of `Route` and `Drain`, and the error of `Join` for an invalid `Config`, matched none of the three classes.

**Cause.** They were not built as a `client.Error`.

**Fix.** They are `ErrNotExecuted`, `ErrOutcomeUnknown` (the handover continues) and `ErrRejected`.

**Test.** `TestErrorsOfJoinRouteAndDrainHaveAClass`.
