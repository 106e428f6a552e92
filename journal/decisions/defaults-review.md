# Review of the defaults

Every warning, limit and safety option in the README, the manual, the CLI's help, both clients and `deploy/` was read with
one question: can the default give a wrong answer, lose data or leak it? "Run" means tried with the v0.1.0 binary, on a
loopback cell of one replica. "Read" means concluded from the source or the manual. Each fix has a test, except the last.

## Fixed

| Item | What happened | Fix |
|---|---|---|
| Python: "create a new client after a fork" | Run. Parent and child shared keep-alive sockets: 139 of 600 reads returned the other process's file. A child that left a `with` block closed the parent's session, and a second client got the lock while the parent's `is_valid` was true | A client knows its process ID. In a child, requests raise, locks are not valid, and closing does nothing |
| Python: no `ssl_context` for a cell with TLS | Run. Path and content went out unencrypted, repeatedly, and the call ended as "outcome unknown" | The first plain connection to a replica sends `GET /livez`. A 400 raises `UnauthenticatedError`. The Go client already waits for a hello |
| Set-aside data is "the newest" | Run. A second failure replaced the only copy of the cell with the empty directory that had followed it | It is replaced only after the replica has caught up. Until then later losses share a second directory |
| `backup save` and `extract` replace FILE | Run. An extract from a lagging replica replaced a newer backup, and a mistyped name replaced a key | A backup with a higher revision, and a non-empty file that is not a backup, are kept |
| "An empty variable counts as unset" | Run. `LOCKCELL_IF_REVISION=$unset lockcell put` overwrote unconditionally | An error for that variable and for `LOCKCELL_REQUEST_ID` |
| `drill run --output-dir` replaces earlier results | Read. With a `run.json` present it deleted all of `data/` and `logs/`, and `serve`'s example uses `data/` | It starts only if every entry has a name that a drill generates, and checks before it deletes |
| "Its key is sent to the worker agents" | Read. The key defaults to `LOCKCELL_TLS_KEY`, which the manual sets to the operator's. Only a new CA revokes that | `--inventory` accepts only a client's certificate |
| The manual creates keys and backups "in a checkout" | Read. `git add -A` and the Docker build context included `ca.key` | `.gitignore` and `.dockerignore` |
| `openssl rand > drill.token` | Read. The usual umask makes it readable by all | The documented commands set a umask. Refusing such a file would break existing setups |

Rejected alternatives:

- Reconnecting in a forked child. A mutex that another thread held at the fork stays locked, and sessions cannot be shared.
- Keeping every set-aside directory, which fills the disk, or the first and the newest, which loses the data once the first is old.
- Probing only addresses other than loopback, which would miss a forwarded port. The probe changed the setup of
  `test_errors_say_whether_a_write_may_have_taken_effect`: its new client no longer sent anything to paused replicas, and
  correctly reported "no effect". It now connects before the pause. Its assertions and timeouts are unchanged.

## Kept

| Item | Verdict |
|---|---|
| File modes | Run. Keys, backups and exported files are 0600. Data is below a 0700 directory, even in an existing 0755 `--data-dir` |
| Logs, metrics and status | Run. A marker in a path, a content and a lock value appeared in none of them, at `--log-level debug` |
| HTTP without a certificate | Run. Only `/livez` and `/readyz` answer |
| A principal with a rule elsewhere | Run. Files, locks, histories, watches, members, quotas and backups are denied; session and rule lists are empty. An absent and a forbidden file give the same error |
| `cert` | Run. It overwrites nothing, and a client's certificate cannot name a host or serve TLS |
| No authentication without TLS | Only on loopback unless `--insecure`. Every local user then has full access, which the documented use of curl and reverse proxies needs. A shared machine requires TLS |
| `--listen-debug`, `--confirm-copied-data`, `--grant-delay`, `--floor` | Off or at the safe value by default |
| A wrong wall clock at a restore | Read. A floor below the backup's counters is added to them |
| Replicas with different `--master-lease` | Read. Each heartbeat carries the primary's value |
| Retries | Read. The CLI and both clients give every mutation an ID, or send it once. A raw HTTP retry needs `Idempotency-Key`, since a server cannot tell it from a new request |
| A deduplicated session creation over HTTP | Read. The replica renews it, so the client's deadline from the last copy is safe |
| `put`, `import` and `export` overwrite; `dev` deletes its temporary data | That is each command's stated purpose |
| Lock-delay 0, advisory locks, daemons that outlive `lock` | The sequencer is the protection, and `lock` passes it to nested commands |
| Every pod can read all five replica keys | One replica's key already has every permission. A `subPath` mount would stop the rotation of certificates |
| Unencrypted data and backups, no revocation lists | Absent features that need key management; no default selects them |
| The clock-rate bound, and an undetectable rollback with absent voters | Limits of the fault model |
| A diverged replica answers until the next checksum comparison | **Not fixed.** It takes a memory error or a bug. Closing it needs a majority's checksum before every answer. [Closed later](confirmed-answers.md) |

## A stopped `lockcell lock` that exited

`TestCommandEndsWhileLockcellIsStopped` failed once, with no output from the stopped process. That process was in the test's
process group. When the parent of a group exits, the kernel sends SIGHUP and SIGCONT to the group if it has a stopped
member. `lockcell` then forwards SIGHUP and returns the command's status, as documented.

A parent that exits 6 s into the test reproduced the symptom at the first attempt: end of file, status 129, no message.
Load was irrelevant, which is why 48 repeats passed. Test commands now have their own group, and the same experiment passes.

Reading the supervisor for other causes found two faults:

- A holder that resumed after its supervisor had exited could send SIGKILL to a group ID that had since been reused.
- A signal was dropped if the holder waited over 10 ms for a core between setting its write deadline and writing.
