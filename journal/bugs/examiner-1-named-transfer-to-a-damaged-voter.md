# examiner-1: `member transfer-primary NAME` to a damaged voter caused a storm of elections

**Who found it.** The tester `examiner`.

**How it showed.** Stopped voters kept a damaged one from repairing itself, and the operator named it. 64 elections followed in 5 s, and the command exited 7. No write failed.

**Cause.** The damaged voter transfers the role back, as in [migrations-2](migrations-2-removal-of-the-only-intact-voter.md). That fix covers only a successor that the request does not name.

**Fix.** An intact primary refuses every successor that reports a damaged or disputed state, whether the request names it or not.

**Test.** `TestNamedTransferToADamagedVoterIsRefused` in the simulation.
