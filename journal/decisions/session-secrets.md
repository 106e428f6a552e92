# Session secrets

A fleet shares one certificate, and `GET /v1/locks` shows the session ID and the sequencer, which were all that a release
needed. Another process could thus free the lock of a running `lockcell lock` job.

| Question | Options | Choice |
|---|---|---|
| Who chooses it | The cell; the client | The client. A secret from the cell would be in the log and in the stored result of the creation. |
| Where it is hashed | In the state machine; at the gateway | The gateway. The log and the peers never see it, and the hash runs once, outside the apply loop, which compares 16 bytes. |
| How many | One for each session; one for each client | One for each request, and in the Go client one for each `Client`. A renewal of 16,384 sessions would otherwise triple in size and need 16,384 hashes. |
| A wrong secret in a renewal | Fail the request; list the session | List it as denied and as ended, because released clients take every session that is not listed as ended for renewed. |
| `WaitLock` | Require it; do not | Do not. It changes nothing, and shows no more than `GetLock`. |

The secret is part of a keyed request's fingerprint, so its result is not replayed to another client. The Go client
therefore sends none with a plain keyed write, which a restarted process must be able to repeat.

The digest had to fit the first cache line of a session, which is all that a renewal reads. The lease and the file count
became narrower, and the nonce moved to the arena.

`lockcell lock` exports no secret. Nested commands fence their writes with the sequencer, which needs none.
