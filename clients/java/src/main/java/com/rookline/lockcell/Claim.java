package com.rookline.lockcell;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** One call of an acquire, from its request until the cell has neither its waiter nor its grant. */
final class Claim {
  /** A wait is a series of polls of this length, so that no proxy times out. */
  private static final long POLL_INTERVAL = 5 * Clock.SECOND;

  /** The sequencer. If the future fails or is cancelled, the claim removes itself from the cell. */
  final CompletableFuture<Long> granted = new CompletableFuture<>();
  /** Completes when the session is neither holder nor waiter. It fails if the grant had been lost before. */
  final CompletableFuture<Void> removed = new CompletableFuture<>();
  final String path;

  private final Transport transport;
  private final Lease lease;
  private final Request acquire;
  private final long deadline;
  private final AtomicBoolean isAbandoned = new AtomicBoolean();
  private long acquireNumber;

  private record Grant(long sequencer) {}

  Claim(Transport transport, Lease lease, String path, long timeout, LockOption... options) {
    this.transport = transport;
    this.lease = lease;
    this.path = path;
    deadline = Clock.now() + timeout;
    Map<String, Object> fields = new HashMap<>(Map.of("session_id", Long.toString(lease.sessionId)));
    for (LockOption option : options) {
      fields.put(option.field, option.value);
    }
    acquire = new Request("POST", timeout == 0 ? "locks" : "lock-queue", path).setJson(fields);
  }

  /** Returns whether no caller uses the claim any more. */
  boolean isAbandoned() {
    return isAbandoned.get() || granted.isCompletedExceptionally();
  }

  void start() {
    acquireNumber = lease.numbers.assign(acquire);
    CompletableFuture<Response> call = lease.sendUntil(acquire, Math.max(deadline, Clock.now() + transport.timeout));
    granted.whenComplete((sequencer, error) -> call.cancel(false));
    call.whenComplete((response, error) -> {
      lease.numbers.acknowledge(acquireNumber);
      if (error instanceof RejectedException || error instanceof UnavailableException) {
        removed.complete(null);
      }
      continueWith(response, error, this::poll);
      granted.exceptionally(failure -> {
        remove(createDeparture().addParameter("release", true));
        return null;
      });
    });
  }

  /** Releases the grant. The retries continue for as long as the session lives. */
  CompletableFuture<Void> release() {
    remove(new Request("DELETE", "locks", path).addParameter("session_id", lease.sessionId)
        .addParameter("sequencer", granted.join()));
    return removed;
  }

  private void remove(Request request) {
    if (isAbandoned.getAndSet(true) || removed.isDone()) {
      return;
    }
    lease.mutate(request.setLane(Request.Lane.RELEASE), Clock.FOREVER).whenComplete((response, error) -> {
      if (error == null || lease.getState() == SessionState.CLOSED) {
        removed.complete(null);
      } else {
        removed.completeExceptionally(Futures.unwrap(error));
      }
    });
  }

  private Request createDeparture() {
    return new Request("DELETE", "lock-queue", path).addParameter("session_id", lease.sessionId)
        .addParameter("acquire_number", acquireNumber).setLane(Request.Lane.RELEASE);
  }

  /** Completes the claim with the grant or the error of a call, or else runs {@code next}. */
  private void continueWith(Response response, Throwable error, Runnable next) {
    if (error != null) {
      granted.completeExceptionally(Futures.unwrap(error));
    } else if (response != null && response.body().length > 0) {
      granted.complete(response.parseJson(Grant.class).sequencer());
    } else if (!granted.isDone()) {
      next.run();
    }
  }

  /** The session keeps its position during an outage, for as long as it lives. */
  private void poll() {
    long remaining = deadline - Clock.now();
    if (remaining <= 0) {
      leaveQueue();
      return;
    }
    long wait = Math.min(remaining, POLL_INTERVAL);
    Request request = new Request("GET", "lock-queue", path).addParameter("session_id", lease.sessionId)
        .addParameter("wait_ms", wait / Clock.MILLISECOND + 1).setLane(Request.Lane.WAIT);
    request.responseDelay = wait;
    CompletableFuture<Response> call = lease.sendUntil(request, deadline);
    // Unlike a dependent of granted itself, this one is dropped when the poll ends.
    CompletableFuture.anyOf(granted, call).whenComplete((result, error) -> call.cancel(false));
    call.whenComplete((response, error) -> {
      if (Lease.isTransient(error)) {
        long delay = lease.hasEnded() ? 0 : deadline - Clock.now();
        Futures.runAfter(delay, () -> continueWith(null, null, this::leaveQueue));
      } else {
        continueWith(response, error, this::poll);
      }
    });
  }

  private void leaveQueue() {
    lease.mutate(createDeparture(), transport.timeout).whenComplete((response, error) ->
        continueWith(response, error, () -> {
          removed.complete(null);
          granted.completeExceptionally(new LockHeldException("lock \"" + path + "\" was not granted in time"));
        }));
  }
}
