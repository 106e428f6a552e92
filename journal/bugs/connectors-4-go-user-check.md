# A descriptor shortage skipped the Go client's user check

**Found by** the tester `connectors`.

**Symptom.** A client whose connection had taken its last descriptor wrote a file to another user's cell.

**Cause.** Every error of the lookup was taken for a sandbox that denies it.

**Fix.** A shortage of descriptors or memory fails the dial, which the client repeats.

**Test.** `TestDescriptorShortageFailsTheCheckOfAServer`.
