# examiner-1: `member transfer-primary NAME` to a damaged voter causes a storm of elections (open)

**Who found it.** The tester `examiner`.

**How it showed.** Stopped voters kept a damaged one from repairing itself, and the operator named it. 64 elections followed in 5 s, and the command exited 7. No write failed.

**Cause.** The damaged voter transfers the role back, as in [migrations-2](bug-migrations-2-removal-of-the-only-intact-voter.md). That fix covers only a successor that the request does not name.

**No fix was tried.** `administerMember` could refuse a named voter for which `IsAvoidedSuccessor` holds.

**Test.** `TestNamedTransferToADamagedVoterIsRefused` in the simulation is the expected failure.
