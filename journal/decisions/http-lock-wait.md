# A waiting acquire over HTTP

## Problem

`POST /v1/locks/PATH` with `wait_ms` is one request to its caller, but three operations in the cell: `Acquire` (whose stored
result is only "queued"), the read `WaitLock`, and `CancelAcquire` after a timeout or a disconnect. Under one
`Idempotency-Key`, a retry runs on replica B while replica A is still cleaning up after the first copy, or is paused and
cleans up much later. Every copy must return the same result, and no waiter may remain that nobody waits for.

## Options

The first four were rejected by writing down a schedule that breaks them. They were not built.

| Option | Schedule that breaks it |
|---|---|
| On a disconnect, cancel the acquire, grant included | B returns the grant, then A's late cancellation releases it. The client believes in a lock that is free |
| Keep the grant; a retry that finds no waiter returns `lock_held` | Every retry after a broken connection fails at once, even if the lock is free by then |
| A retry that finds no waiter queues again | The request is granted and released. A late copy finds no waiter and acquires the lock a second time |
| Leave the waiter if the request has a key | A client that never retries gets a lock that its renewals keep forever |
| **Attempts with derived IDs** | None found |

## Choice

The request is a series of attempts. Each has an acquire and a withdrawal (`CancelAcquire` with `keep_grant`), under IDs
derived from the key and the attempt number. The stored result of the withdrawal is the outcome of the attempt, so all
copies replay the same history. A disconnect withdraws only, and a retry continues with the next attempt. A timeout also
cancels the next attempt before it starts, which ends the series for every copy. The state machine needed no change.

Cost in mutations with a key: 1 for a free lock, 2 for a grant after waiting, 4 for a timeout. Without a key: 1, 1 and 2.
A retry after a disconnect loses its position in the queue.

## Mistakes

- After an acquire with an unknown outcome, the first draft withdrew it by its ID. If the acquire had not been applied, that
  recorded it as cancelled, which a retry read as a timeout on a free lock. That withdrawal now names no acquire.
- A replayed `POST /v1/sessions` would have returned the full `valid_for_ms`, which the client counts from its *last* send. The
  handler now renews the session before it answers a replay.
