# tenants-4: a dial during a certificate renewal ended calls for good

**Who found it.** `tenants`. `3a6293b` has it too.

**How it showed.** The CA had been replaced, and a client dialed while only one file of its next key pair was in place. `mirror`, `watch` and
a waiting `lock` exited.

**Cause.** A client reads its files only before a dial, so it fell back to those of the old CA. The cell refused them, which was a final error.

**Fix.** While the files are unreadable or inconsistent, a refusal of the previous ones is an ordinary dial error that names both causes.

**Cost.** If the files stay invalid and the cell refuses the previous ones, calls wait until their contexts end.

**Test.** `TestRefusalIsNotFinalWhileTheTLSFilesAreInconsistent` in `client`.
