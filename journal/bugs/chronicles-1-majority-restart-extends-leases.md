# chronicles-1: a short restart of a majority extends every session by a full lease (open)

**Who found it.** The tester `chronicles`. `3a6293b` has it too.

**How it showed.** Three backups of five voters were killed and restarted within 0.4 s. A crashed client's lock moved after 21.5 s instead of 12.4. Nothing expired early.

**Cause.** The restarted voters elect one of themselves, which knows no time of service. It ignores the reports of the survivors, which still follow their primary.

**No fix was tried.** A survivor's log can be more current and hold an extension that the election drops. To believe it could omit an extension, and lose healthy sessions.

**Test.** `TestShortRestartOfAMajorityExtendsNoLease` in the simulation is the expected failure.
