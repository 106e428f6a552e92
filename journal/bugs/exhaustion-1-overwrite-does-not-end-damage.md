# exhaustion-1: an overwrite did not end damage on the disk

**Who found it.** The tester `exhaustion`, with real processes.

**How it showed.** A sole voter, or each of three, had one flipped bit in a file's content. After the advised overwrite, `no_intact_state` stayed
and `backup save` failed. `status` said to overwrite "the file that the log names", and the log named only a `.records` file.

**Cause.** The scrub verifies whole data files, including superseded records, and only the amount of garbage caused a rewrite.

**Fix.** If a data file fails the scrub and no other voter is intact, the scrub goes on to the records, and its error names the cell's file.
If all live records are intact, it flushes (unless the state is unconfirmed), rewrites the damaged data files, and verifies files and
records again. A replica with an intact peer still rejoins, and an index that contradicts its records is not repaired this way, since it may
have changed results. The advice names the commands.

**Cost.** Such a scrub reads the data files three times and the records twice. An overwrite still cannot repair a damaged table, which
holds the keys and the values of up to 96 bytes: its keys are unknown, and the log names no file.

**Test.** `TestOverwriteEndsDiskDamageOfEveryVoter` in `internal/server`.
