# placement-5: `--insecure` did not reach the commands inside `lock`

**Who found it.** The model that worked on `placement`, from a hint.

**How it showed.** On another user's cell, `lock --insecure` got its lock, and a `put` inside it exited with code 8.

**Cause.** `lock` and `shards run` passed on only the endpoints and the TLS flags.

**Fix.** They also set `LOCKCELL_INSECURE_CLIENT`, which only client commands read. `LOCKCELL_INSECURE` would have opened a `serve` or `dev`
inside COMMAND to all users.

**Test.** `TestLockPassesInsecureToClientsButNotToReplicas`.
