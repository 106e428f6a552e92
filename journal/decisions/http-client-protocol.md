# HTTP as a full client protocol

## Problem

Three faults of the Python client were reproduced, and had one cause: HTTP had only keyed request IDs and one long request for a wait.

- Each mutation stored 112 to 140 bytes for 24 hours. Over the quota, the keyed creation of a session failed too.
- A long request cannot tell a silent replica from a held lock. The client relied on its renewals to notice, but they move to
  another replica whenever an idle connection closes. A retry after the result retention got `already_held` and leaked the lock.
- nginx ends a request after 60 s, counts that against the replica, and closes the connection, which removes the waiter.

## Options for the wait

Only the last was built.

| Option | Why not |
|---|---|
| Heartbeats in the response body | The status line must be sent before the result is known, and a broken connection still removes the waiter |
| Repeat a short acquire that keeps its waiter | Each poll is a log entry, and a late copy after the release acquires the lock again |
| Remove a waiter that has not polled for some time | A new timer. The session already bounds the waiter's life |
| **Join, poll, leave** | These are `Acquire`, `WaitLock` and `CancelAcquire` of the native protocol, so the state machine is unchanged |

A poll that times out returns 204 and no revision. It does not claim that the session is queued, because its read may not have completed.
The one-request wait of [http-lock-wait.md](http-lock-wait.md) stays for scripts.

## Repeating a Python call with an unknown outcome

`OutcomeUnknownError.request_id` is documented, but a numbered result is dropped on acknowledgement.

| Option | Consequence |
|---|---|
| No ID, as in Go | The documented retry would pass `None` and execute the write twice |
| Leave the number outstanding | It retains every later result, until the session gets `overloaded` at 16,384 |
| **Leave it outstanding, and number later writes in a new session** | The old session ends by the idle timeout that every internal session has |

The cost: a client that is cut off for longer than the 60 s lease can no longer learn that result, as it could with a key.

## Renewals and signals

With a 2 s lease and a 2 s attempt timeout, one silent replica ended the session. A timeout scaled to the lease would fail every renewal on a
link slower than that timeout, so renewals are hedged instead.

A signal handler runs on the main thread, which may hold a mutex. Random signals rarely hit that. The test closes the client from a trace
function at each line in turn, and stops the old client at the first line under the connection pool's mutex.

## nginx

- By default it resends `PUT` and `DELETE` after an error. The second replica's `unavailable` then does not prove that nothing happened, but
  Python reported `UnavailableError`. It now treats a refusal that has a `Server` or `Via` header as an unknown outcome.
- Polls protect only the clients that use them: five scripts with a long `wait_ms` could still make a default nginx exclude every replica.
  A replica now ends such a request after 55 s, with the documented `outcome_unknown`, and keeps the waiter. It does so only behind a
  proxy, because a direct script need not expect that answer from a healthy cell.
- The first draft had `least_conn`. A paused replica loses its connections as clients give up, so it would attract every retry. By
  reasoning, not measurement, the configuration uses round robin.

## The reference load

Over HTTP/1.1 it passed with 60 workers, and collapsed with 6,000 within 5 s, before any fault. Its 26,000 waits and watches each held a connection,
and each late reply opened another, so the replicas reached their connection limit in a storm of TLS handshakes. Four changes were made together:

- Replicas serve HTTP/2, and a worker has one connection to a replica. curl offers both versions and would print lowercase header
  names, so replicas prefer HTTP/1.1.
- Pings detect a silent replica, so a poll lasts 20 s instead of 2 s: 1,000 requests a second instead of 10,000.
- `/v1/renewals` renews a worker's sessions together: 1,500 requests a second instead of 10,000.
- A worker has at most 16 calls in flight, and doubles the timeout of each further copy.

With them, one full-size run of `rookline --set protocol=http` on five 4-core replicas passed: no failed operation, and 959 MB stored early and
958 MB late. It cost 7.9 cores with a p99 of 1,304 ms, against 5.2 cores and 31 ms for the native protocol. The gain of each change was not measured.

A second run failed, on other machines and with reads confirmed by a quorum round. The native protocol passed there with a p99 of 65 ms.
After the second kill, the retries left consensus without CPU: no operation completed again, and the checker reported 39,934 violations of P6.
With a retry budget in the driver of one a second for each client, a third run kept a primary. It completed fewer than the 20,000 operations a
second that were due, and violated P5 25 times and P6 18,131 times. The budget was not kept. The reference load over HTTP needs both a cheaper
request path and a replica that protects consensus from its clients. [http-overload.md](http-overload.md) continues from here.

The Python load behind nginx (16 clients, 30 primary kills, 4,962 iterations of five mutations) had 81 stored bytes before and after.

## Mistakes

- The first test of the silent wait passed on the old client: a watch in the same test timed out and interrupted the wait. They are two
  tests now. Python's watches already had a silence timeout; those of the drill's HTTP driver had none.
