# balancers-2: a new connection during a certificate renewal ended Python calls

**Who found it.** `balancers`.

**How it showed.** The CA had been replaced, and only one file of the client's next key pair was in place. `watch` raised
`UnauthenticatedError`, and `put` raised `OutcomeUnknownError`.

**Cause.** That of [tenants-4](tenants-4-dial-during-a-certificate-renewal.md), whose fix changed only the Go client.

**Fix.** A refusal by all endpoints is final only if no reload of the TLS files failed during that round of attempts. The state of the files
at the end of the round would not do, because the renewal can complete before the refusal arrives.

**Cost.** If the files stay invalid and the cell refuses the previous ones, calls retry until their timeout. The error names both causes.

**Test.** `test_refusal_is_final_only_for_the_current_files`.
