package com.rookline.lockcell;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A session in the cell, and its renewal on the event loop. Its state is correct right after a pause. */
final class Lease {
  static final Duration DEFAULT_DURATION = Duration.ofSeconds(12);

  private static final long GRACE_PERIOD = 45 * Clock.SECOND;
  private static final int RENEWALS_PER_LEASE = 3;
  /** A renewal that is unanswered for this part of the lease is also sent on the standby connection. */
  private static final int HEDGES_PER_LEASE = 12;

  final long sessionId;
  final String secret;
  final String cellId;
  final RequestNumbers numbers;

  private final Transport transport;
  private final Runnable stateUpdate = this::updateState;
  private final List<Consumer<SessionState>> listeners = new CopyOnWriteArrayList<>();
  private final Set<CompletableFuture<Response>> calls = ConcurrentHashMap.newKeySet();
  private final AtomicReference<SessionState> finalState = new AtomicReference<>();
  private volatile Deadline deadline;

  // Only the event loop uses the remaining fields.
  private final Backoff backoff = new Backoff(Clock.SECOND);
  private SessionState reportedState = SessionState.SAFE;
  private Future<?> stateTimer = CompletableFuture.completedFuture(null);
  private long validity;

  private record Body(long sessionId, long validForMs) {}

  /**
   * The end of the lease on two clocks, because the monotonic one stops while the machine is suspended. A step of the
   * wall clock can thus cause jeopardy until the next renewal, but no expiry.
   */
  private record Deadline(long time, long epochMillis) {
    long getRemaining() {
      return Math.min(time - Clock.now(), (epochMillis - System.currentTimeMillis()) * Clock.MILLISECOND);
    }
  }

  private Lease(Transport transport, String secret, Response creation) {
    this.transport = transport;
    this.secret = secret;
    sessionId = creation.parseJson(Body.class).sessionId();
    cellId = creation.cellId();
    numbers = new RequestNumbers(sessionId, secret);
    recordDeadline(creation);
  }

  /** Creates a session. If the future is cancelled, the session is closed or expires. */
  static CompletableFuture<Lease> create(Transport transport, String name, Duration duration) {
    long leaseMs = Clock.toNanos("lease", duration) / Clock.MILLISECOND;
    if (leaseMs == 0) {
      throw new IllegalArgumentException("lease is " + duration + ", expected at least 1 s");
    }
    String secret = Encoding.generateToken();
    Request request = new Request("POST", "/v1/sessions")
        .setJson(Map.of("name", name, "lease_ms", leaseMs, "nonce", Encoding.generateToken()));
    request.headers.put(Request.SECRET_HEADER, secret);
    CompletableFuture<Lease> created = transport.send(request).thenApply(response -> {
      Lease lease = new Lease(transport, secret, response);
      transport.getCellListeners().add(lease.stateUpdate);
      transport.loop.post(lease::scheduleRenewal);
      return lease;
    });
    return Futures.detach(created, Runnable::run, lease -> lease.close(transport.timeout));
  }

  SessionState getState() {
    long remaining = deadline.getRemaining();
    if (transport.isClosed()) {
      end(SessionState.CLOSED);
    } else if (Clock.now() >= deadline.time() + GRACE_PERIOD || !cellId.equals(transport.getCellId())) {
      end(SessionState.EXPIRED);
    }
    return Objects.requireNonNullElse(finalState.get(), remaining > 0 ? SessionState.SAFE : SessionState.JEOPARDY);
  }

  /** Returns for how long the session's locks stay valid without a renewal, or 0. */
  long getRemaining() {
    return hasEnded() ? 0 : Math.max(deadline.getRemaining(), 0);
  }

  boolean hasEnded() {
    SessionState state = getState();
    return state == SessionState.EXPIRED || state == SessionState.CLOSED;
  }

  SessionExpiredException createEndException() {
    return new SessionExpiredException("session " + sessionId + " is " + getState().name().toLowerCase(Locale.ROOT));
  }

  /**
   * The event loop calls {@code listener}, which must not block, after each change of the state. It also does after
   * each renewal, because another thread may have seen a jeopardy that was too short for the event loop.
   */
  void addListener(Consumer<SessionState> listener) {
    listeners.add(listener);
  }

  /** Completes when the session is safe, and fails when it has ended. */
  CompletableFuture<Void> whenSafe() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Consumer<SessionState> check = ignored -> {
      if (hasEnded()) {
        result.completeExceptionally(createEndException());
      } else if (getState() == SessionState.SAFE) {
        result.complete(null);
      }
    };
    listeners.add(check);
    result.whenComplete((ignored, error) -> listeners.remove(check));
    check.accept(null);
    return result;
  }

  /** Enters a final state and stops the renewals, unless the lease has ended already. */
  void end(SessionState state) {
    if (finalState.compareAndSet(null, state)) {
      transport.loop.post(stateUpdate);
    }
  }

  /** Ends the session in the cell too. The future never fails, because the session otherwise expires. */
  CompletableFuture<Void> close(long timeout) {
    end(SessionState.CLOSED);
    Request request = new Request("DELETE", "/v1/sessions/" + sessionId).setLane(Request.Lane.RELEASE);
    request.headers.put(Request.SECRET_HEADER, secret);
    request.cellId = cellId;
    return transport.send(request, timeout).handle((response, error) -> null);
  }

  /** Sends a request of the session to the session's cell. It fails with SessionExpiredException when that ends. */
  CompletableFuture<Response> send(Request request, long timeout) {
    if (hasEnded()) {
      return CompletableFuture.failedFuture(createEndException());
    }
    request.cellId = cellId;
    CompletableFuture<Response> call = transport.send(request, timeout);
    calls.add(call);
    CompletableFuture<Response> result = call.whenComplete((response, error) -> {
      calls.remove(call);
      if (error instanceof SessionExpiredException) {
        end(SessionState.EXPIRED);
      }
    });
    result.whenComplete((response, error) -> call.cancel(false));
    if (hasEnded()) {
      call.completeExceptionally(createEndException());
    }
    return result;
  }

  /** Numbers a mutation, and retries it for {@code timeout}. */
  CompletableFuture<Response> mutate(Request request, long timeout) {
    long number = numbers.assign(request);
    return sendUntil(request, Clock.now() + timeout).whenComplete((response, error) -> numbers.acknowledge(number));
  }

  /** Unlike {@link #send}, it outlasts the refusal of a certificate, which a rotation can cause for a moment. */
  CompletableFuture<Response> sendUntil(Request request, long retryUntil) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    sendUntil(request, retryUntil, result);
    return result;
  }

  private void sendUntil(Request request, long retryUntil, CompletableFuture<Response> result) {
    if (result.isDone()) {
      return;
    }
    CompletableFuture<Response> call = send(request, Math.max(retryUntil - Clock.now(), 0));
    result.whenComplete((response, error) -> call.cancel(false));
    call.whenComplete((response, failure) -> {
      Throwable error = Futures.unwrap(failure);
      long delay = Clock.addJitter(Clock.SECOND);
      if (error == null) {
        result.complete(response);
      } else if (isTransient(error) && Clock.now() + delay < retryUntil && !transport.isClosed()) {
        Futures.runAfter(delay, () -> sendUntil(request, retryUntil, result));
      } else {
        result.completeExceptionally(error);
      }
    });
  }

  static boolean isTransient(Throwable error) {
    return error instanceof UnavailableException || error instanceof OutcomeUnknownException
        || error instanceof UnauthenticatedException;
  }

  private void recordDeadline(Response response) {
    long validForMs = response.parseJson(Body.class).validForMs();
    validity = validForMs * Clock.MILLISECOND;
    deadline = new Deadline(response.sentAt() + validity, response.sentAtEpochMillis() + validForMs);
  }

  private void scheduleRenewal() {
    updateState();
    transport.loop.schedule(deadline.getRemaining() - validity + validity / RENEWALS_PER_LEASE, this::renew);
  }

  private void renew() {
    if (hasEnded()) {
      return;
    }
    CompletableFuture<Response> renewal = sendRenewal(false);
    scheduleHedge(renewal);
    renewal.whenCompleteAsync((response, error) -> {
      if (error != null) {
        transport.loop.schedule(backoff.drawDelay(), this::renew);
      } else if (!hasEnded()) {
        backoff.reset();
        updateState(); // A jeopardy that has ended within one pause of the process is reported too.
        recordDeadline(response);
        scheduleRenewal();
        listeners.forEach(listener -> listener.accept(reportedState));
      }
    }, transport.loop.eventLoop);
  }

  private CompletableFuture<Response> sendRenewal(boolean usesStandby) {
    Request request = new Request("POST", "/v1/sessions/" + sessionId + "/renew").setLane(Request.Lane.RENEWAL);
    request.headers.put(Request.SECRET_HEADER, secret);
    request.usesStandby = usesStandby;
    return send(request, validity);
  }

  /** At most one second copy is in progress. A shorter timeout instead would fail all renewals on a slow link. */
  private void scheduleHedge(CompletableFuture<Response> renewal) {
    transport.loop.schedule(validity / HEDGES_PER_LEASE, () -> {
      if (renewal.isDone()) {
        return;
      }
      CompletableFuture<Response> hedge = sendRenewal(true);
      renewal.whenComplete((response, error) -> hedge.cancel(false));
      hedge.whenComplete((response, error) -> {
        if (error == null) {
          renewal.complete(response);
        } else {
          scheduleHedge(renewal);
        }
      });
    });
  }

  private void updateState() {
    SessionState state = getState();
    stateTimer.cancel(false);
    if (state == SessionState.SAFE || state == SessionState.JEOPARDY) {
      long untilChange = state == SessionState.SAFE ? deadline.getRemaining() : Clock.SECOND;
      stateTimer = transport.loop.schedule(Math.min(untilChange, Clock.SECOND), stateUpdate);
    } else {
      transport.getCellListeners().remove(stateUpdate);
      calls.forEach(call -> call.completeExceptionally(createEndException()));
    }
    if (state != reportedState) {
      reportedState = state;
      listeners.forEach(listener -> listener.accept(state));
    }
  }
}
