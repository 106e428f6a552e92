package com.rookline.lockcell;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends each mutation that belongs to no session under a request ID, from an internal session or from the caller. */
final class Writer {
  /** The internal session holds no lock, so it has the longest lease: its results outlast a partition. */
  private static final Duration LEASE = Duration.ofSeconds(60);
  private static final long CLOSE_TIMEOUT = 2 * Clock.SECOND;

  private final Transport transport;
  private CompletableFuture<Lease> current;

  Writer(Transport transport) {
    this.transport = transport;
  }

  /** {@code key} may be null. */
  CompletableFuture<Response> send(Request request, String key) {
    request.cellId = transport.getCellId();
    if (key == null) {
      return sendNumbered(request, Clock.now() + transport.timeout);
    }
    // An earlier call with the key may have taken effect, and these errors precede the lookup of its result.
    return transport.send(request.setKey(key)).exceptionallyCompose(error -> CompletableFuture.failedFuture(
        error instanceof UnavailableException || error instanceof UnauthenticatedException
            ? new OutcomeUnknownException("a call with this request ID may have taken effect: " + error.getMessage())
            : error));
  }

  synchronized CompletableFuture<Void> close() {
    Lease lease = findLease();
    return lease == null ? CompletableFuture.completedFuture(null) : lease.close(CLOSE_TIMEOUT);
  }

  private Lease findLease() {
    return current == null || current.isCompletedExceptionally() ? null : current.getNow(null);
  }

  /** Returns a safe lease. In jeopardy, the expiry of the session could make an outcome unknown. */
  private synchronized CompletableFuture<Lease> getLease() {
    if (current != null && !current.isDone()) {
      return current;
    }
    Lease lease = findLease();
    if (lease == null || lease.getState() != SessionState.SAFE) {
      if (lease != null) { // The calls in progress may still need its results.
        transport.loop.schedule(transport.timeout, () -> lease.end(SessionState.CLOSED));
      }
      current = Lease.create(transport, "", LEASE);
    }
    return current;
  }

  private CompletableFuture<Response> sendNumbered(Request request, long deadline) {
    return getLease().handle((lease, failure) -> {
      Throwable error = Futures.unwrap(failure);
      if (error instanceof QuotaExceededException || error instanceof PermissionDeniedException) {
        // Deletes must work in a cell that refuses new sessions.
        return transport.send(request.setKey(Encoding.generateToken()), deadline - Clock.now());
      }
      return error == null ? sendInSession(request, lease, deadline) : CompletableFuture.<Response>failedFuture(error);
    }).thenCompose(Function.identity());
  }

  private CompletableFuture<Response> sendInSession(Request request, Lease lease, long deadline) {
    request.cellId = Objects.requireNonNullElse(request.cellId, lease.cellId);
    long number = lease.numbers.assign(request);
    Supplier<CompletableFuture<Response>> send = () -> transport.send(request, deadline - Clock.now());
    // The expiry can also be that of an ephemeral file's owner. It is then stored, so a second send is deduplicated.
    return recoverFromExpiry(recoverFromExpiry(send.get(), request, send)
        .whenComplete((response, error) -> lease.numbers.acknowledge(number)), request, () -> {
          lease.end(SessionState.EXPIRED);
          if (request.isInDoubt) {
            throw new OutcomeUnknownException("the request may have taken effect, and session " + lease.sessionId
                + ", which had its result, has ended; read the files to learn the outcome");
          }
          return sendNumbered(request, deadline);
        });
  }

  private static CompletableFuture<Response> recoverFromExpiry(
      CompletableFuture<Response> call, Request request, Supplier<CompletableFuture<Response>> recovery) {
    return call.exceptionallyCompose(error -> Futures.unwrap(error) instanceof SessionExpiredException
        && !request.isDeduplicated ? recovery.get() : CompletableFuture.failedFuture(error));
  }
}
