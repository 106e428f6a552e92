package com.rookline.lockcell;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends copies of each request until one is answered. Any thread may call {@link #send} and {@link #close}. */
final class Transport implements Pool.Listener {
  private static final int MAX_CALL_COUNT = 100_000;

  final Loop loop;
  /** The interval for which a call is retried, unless it has its own. */
  final long timeout;

  private final Lineage lineage = new Lineage();
  private final Pool pool;
  private final Set<Call> calls = new LinkedHashSet<>();
  private final Map<Request.Lane, Deque<Call>> queues = new EnumMap<>(Request.Lane.class);
  /** Calls that a replica has refused. Only one retries in each interval, until any call is answered. */
  private final Deque<Call> refusedCalls = new ArrayDeque<>();
  private final Backoff sharedBackoff = new Backoff(Clock.SECOND);
  private final Set<Runnable> cellListeners = ConcurrentHashMap.newKeySet();
  private boolean isRetryScheduled;
  private boolean isDispatchScheduled;
  private volatile boolean isClosed;

  /** One request, from its send to its result. */
  private static final class Call {
    private final Request request;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Backoff backoff = new Backoff(Clock.SECOND);
    private CompletableFuture<Response> copy;
    private String lastError;

    private Call(Request request) {
      this.request = request;
    }
  }

  Transport(Directory directory, Credentials credentials, boolean isInsecure, long timeout) {
    this.timeout = timeout;
    loop = new Loop();
    pool = new Pool(loop, directory, lineage, new Dialer(loop, directory, lineage, credentials, isInsecure), this);
    for (Request.Lane lane : Request.Lane.values()) {
      queues.put(lane, new ArrayDeque<>());
    }
    loop.post(pool::runMaintenance);
  }

  /** Returns null until a replica has answered. */
  String getCellId() {
    return lineage.getCellId();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns the tasks that the event loop runs after the client has moved to a restored cell, or was closed. */
  Set<Runnable> getCellListeners() {
    return cellListeners;
  }

  CompletableFuture<Response> send(Request request) {
    return send(request, timeout);
  }

  /** The future fails only with a LockcellException. Its cancellation stops the retries. */
  CompletableFuture<Response> send(Request request, long callTimeout) {
    Call call = new Call(request);
    if (!loop.post(() -> start(call, callTimeout))) {
      fail(call, new UnavailableException("the client is closed"));
    }
    return call.result;
  }

  /** Passes each page of a listing to {@code addPage}, which returns the token of the next. */
  CompletableFuture<Void> readPages(Supplier<Request> createRequest, Function<Response, String> addPage) {
    return readPages(createRequest, addPage, null);
  }

  private CompletableFuture<Void> readPages(
      Supplier<Request> createRequest, Function<Response, String> addPage, String pageToken) {
    return send(createRequest.get().addParameter("page_token", pageToken)).thenApplyAsync(addPage, loop.callbacks)
        .thenCompose(nextToken -> nextToken.isEmpty()
            ? CompletableFuture.completedFuture(null) : readPages(createRequest, addPage, nextToken));
  }

  void close() {
    isClosed = true;
    loop.post(() -> {
      List.copyOf(calls).forEach(call -> fail(call, new UnavailableException("the client is closed")));
      cellListeners.forEach(Runnable::run);
      pool.close();
      loop.stop();
    });
  }

  private void start(Call call, long callTimeout) {
    if (isClosed || calls.size() >= MAX_CALL_COUNT && call.request.lane == Request.Lane.ORDINARY) {
      String reason = isClosed ? "the client is closed" : MAX_CALL_COUNT + " calls are in progress";
      fail(call, new UnavailableException(reason));
      return;
    }
    calls.add(call);
    call.request.onStreamStart = () -> {
      call.backoff.reset();
      resumeRefusedCalls();
    };
    Future<?> timer = loop.schedule(callTimeout, () -> fail(call,
        new UnavailableException("no replica served the request before the timeout: " + describeDelay(call))));
    call.result.whenCompleteAsync((response, error) -> {
      timer.cancel(false);
      calls.remove(call);
      if (call.copy != null) {
        call.copy.cancel(false);
      }
    }, loop.eventLoop);
    if (!call.request.usesStandby) {
      queues.get(call.request.lane).add(call);
      dispatchCalls();
      return;
    }
    Connection standby = pool.getStandby();
    if (standby != null && standby.hasCapacity(call.request.lane)) {
      sendCopy(call, standby);
    } else {
      fail(call, new UnavailableException("the client has no standby connection"));
    }
  }

  private String describeDelay(Call call) {
    Request.Lane lane = call.request.lane;
    if (call.copy != null) {
      return "the replica has not answered";
    }
    if (pool.getCurrent() == null) {
      return pool.getLastDialError();
    }
    return Objects.requireNonNullElse(call.lastError, lane.maxStreamCount
        + (lane == Request.Lane.WAIT ? " watches and lock waits are open" : " earlier calls are unanswered"));
  }

  @Override
  public void dispatchCalls() {
    for (Deque<Call> queue : queues.values()) {
      while (!queue.isEmpty()) {
        Call call = queue.peek();
        Connection connection = pool.getCurrent();
        boolean isDone = call.result.isDone();
        if (!isDone && (connection == null || !connection.hasCapacity(call.request.lane))) {
          break;
        }
        queue.remove();
        if (!isDone) {
          sendCopy(call, connection);
        }
      }
    }
  }

  @Override
  public void rejectCalls(RejectedException cause) {
    List.copyOf(calls).forEach(call -> fail(call, new ErrorBody(cause.getCode(), cause.getMessage(), 0).toException()));
  }

  @Override
  public void handleCellReplacement() {
    cellListeners.forEach(Runnable::run);
  }

  private void scheduleDispatch() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = loop.post(() -> {
        isDispatchScheduled = false;
        dispatchCalls();
      });
    }
  }

  private void sendCopy(Call call, Connection connection) {
    Request request = call.request;
    String cellId = lineage.getCellId();
    if (request.cellId != null && !request.cellId.equals(cellId)) {
      fail(call, new UnavailableException("the restored cell " + cellId + " has replaced cell " + request.cellId));
      return;
    }
    if (request.hasId) {
      request.cellId = cellId;
    }
    boolean wasInDoubt = request.isInDoubt;
    request.isInDoubt = true;
    request.isDeduplicated = false;
    call.copy = connection.send(request, cellId);
    call.copy.whenComplete((response, failure) -> {
      call.copy = null;
      scheduleDispatch();
      if (call.result.isDone()) {
        return;
      }
      Throwable error = response == null ? Futures.unwrap(failure) : response.findError();
      if (response != null) {
        request.isDeduplicated = response.headers().contains("lockcell-deduplicated");
        // A proxy may have sent this copy to another replica first.
        boolean isRefusal = error instanceof UnavailableException || error instanceof SessionExpiredException;
        if (isRefusal ? !response.isProxied() : error instanceof RejectedException) {
          request.isInDoubt = wasInDoubt;
        }
      }
      finishCopy(call, connection, response, error);
    });
  }

  private void finishCopy(Call call, Connection connection, Response response, Throwable error) {
    if (error == null || error instanceof RejectedException) {
      resumeRefusedCalls();
      if (error instanceof RejectedException rejection) {
        fail(call, rejection);
        return;
      }
      if (call.request.usesStandby && pool.getCurrent() != null && pool.getCurrent() != connection) {
        pool.reportRefusal(pool.getCurrent());
      }
      call.result.complete(response);
      return;
    }
    call.lastError = connection.endpoint.address + ": " + error.getMessage();
    if (call.request.usesStandby) {
      fail(call, new UnavailableException(call.lastError));
      return;
    }
    if (response == null && (connection != pool.getCurrent() || !connection.isUsable())) {
      queues.get(call.request.lane).addFirst(call); // The copy has ended with its connection.
      return;
    }
    if (response == null || response.status() != 429) { // A client does not leave a replica that is only busy.
      pool.reportRefusal(connection);
    }
    loop.schedule(call.backoff.drawDelay(), () -> retry(call));
  }

  private void retry(Call call) {
    if (call.request.lane == Request.Lane.RENEWAL) {
      resend(call);
      return;
    }
    refusedCalls.add(call);
    if (!isRetryScheduled) {
      resendOneRefusedCall();
    }
  }

  private void resendOneRefusedCall() {
    refusedCalls.removeIf(call -> call.result.isDone());
    isRetryScheduled = !refusedCalls.isEmpty();
    if (isRetryScheduled) {
      resend(refusedCalls.remove());
      loop.schedule(sharedBackoff.drawDelay(), this::resendOneRefusedCall);
    }
  }

  private void resumeRefusedCalls() {
    sharedBackoff.reset();
    while (!refusedCalls.isEmpty()) {
      resend(refusedCalls.removeLast());
    }
  }

  private void resend(Call call) {
    queues.get(call.request.lane).addFirst(call);
    scheduleDispatch();
  }

  /** Some errors precede deduplication, so they speak only for the last copy of a request. */
  private static void fail(Call call, LockcellException error) {
    Request request = call.request;
    boolean isForOneCopy = error instanceof UnavailableException || error instanceof UnauthenticatedException
        || error instanceof PermissionDeniedException || error instanceof QuotaExceededException;
    call.result.completeExceptionally(isForOneCopy && request.hasId && request.isInDoubt && !request.isDeduplicated
        ? new OutcomeUnknownException("the request may have taken effect: " + error.getMessage()) : error);
  }
}
