# operator-6: a replaced machine that booted again kept its replacement from joining

**Found by** the tester `operator`.

**Symptom.** The empty replacement waited for over 10 s, and `status` advised moving the member back to the old address.

**Cause.** Statuses were kept by name. Each one from the old machine counted as a new start, and voided the replacement's proof that it runs.

**Fix.** A process that reports another address no longer replaces the status of one that has the member's address, until it shows that it
receives the member's messages. The primary reports it as the condition `duplicate_process` while the member answers, and otherwise as a move.

**Test.** `TestReplacedMachineDoesNotDisplaceItsReplacement` in `internal/testing/sim`.
