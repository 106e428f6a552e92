# durability-6: `extract` and `restore` decided a dispute by chance

**Found by** the tester `durability`.

**Symptom.** Two survivors disputed their state. Both extractions succeeded, and `restore` called the diverged file the most current.

**Cause.** `extract` ignored the stored disputes, and `restore` broke a tie by the files' SHA-256.

**Fix.** `extract` refuses a disputed state without `--confirm-disputed-state`. `restore` refuses files with different state
checksums at the chosen log position, which also covers a divergence that no replica had noticed yet.

**Tests.** `TestExtractOfADisputedStateNeedsAConfirmation` and `TestDifferentStatesAtOneLogPositionAreNotChosenByChance`.
