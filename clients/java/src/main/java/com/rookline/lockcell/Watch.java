package com.rookline.lockcell;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * The changes at a path, from {@link Client#watch}. It reports every event once and in order, and moves to another
 * replica by itself. An outage only delays the events.
 */
public final class Watch implements AutoCloseable {
  /** With this many unread events the stream is closed. It resumes from its cursor when they have been read. */
  private static final int MAX_BUFFERED_EVENT_COUNT = 10_000;

  private final Transport transport;
  private final Request request;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final Deque<Event> events = new ArrayDeque<>();
  /** Null while the stream is closed. */
  private CompletableFuture<Response> stream;
  private LockcellException failure;
  private boolean isClosed;
  private volatile Long cursor;

  private Watch(Transport transport, String path, WatchOption... options) {
    this.transport = transport;
    request = new Request("GET", "watch", path).setLane(Request.Lane.WAIT);
    for (WatchOption option : options) {
      request.addParameter(option.parameter, option.value);
      if (option.parameter.equals("after_revision")) {
        request.cellId = transport.getCellId();
      }
    }
    request.responseDelay = 5 * Clock.SECOND; // A replica writes to an idle stream at this interval.
    request.streamFactory = () -> new EventParser(this::addEvents);
    request.updateHeaders = headers -> {
      if (cursor != null) {
        headers.put("last-event-id", cursor.toString());
      }
    };
  }

  /** Returns a watch that has its first cursor, so that it reports every later change. */
  static Watch open(Transport transport, String path, WatchOption... options) throws InterruptedException {
    Watch watch = new Watch(transport, path, options);
    watch.openStream();
    Future<?> timer = transport.loop.schedule(transport.timeout, () -> watch.opened.completeExceptionally(
        new UnavailableException("no replica opened the watch before the timeout, or "
            + Request.Lane.WAIT.maxStreamCount + " watches and lock waits are open")));
    try {
      Futures.await(watch.opened);
      return watch;
    } catch (InterruptedException | LockcellException error) {
      watch.close();
      throw error;
    } finally {
      timer.cancel(false);
    }
  }

  /**
   * Waits for the next event.
   *
   * @throws HistoryCompactedException if the events are no longer retained, or a restored cell has replaced the cell
   * @throws UnavailableException if the watch or the client is closed
   */
  public Event take() throws InterruptedException {
    return poll(Duration.ofNanos(Clock.FOREVER)).orElseThrow();
  }

  /** Is like {@link #take}, but returns nothing after {@code timeout}. */
  public synchronized Optional<Event> poll(Duration timeout) throws InterruptedException {
    Clock.waitUntil(this, () -> !events.isEmpty() || failure != null, Clock.toNanos("timeout", timeout));
    if (events.isEmpty() && failure != null) {
      throw failure;
    }
    Event event = events.poll();
    if (events.isEmpty()) {
      openStream();
    }
    return Optional.ofNullable(event);
  }

  /** Waits for an event, and returns the unread events of whole revisions. Returns none after {@code timeout}. */
  synchronized List<Event> takeAll(long timeout) throws InterruptedException {
    List<Event> taken = new ArrayList<>();
    poll(Duration.ofNanos(timeout)).ifPresent(taken::add);
    taken.addAll(events);
    events.clear();
    openStream();
    return taken;
  }

  /** Ends the watch, and any call that waits for its events. */
  @Override
  public synchronized void close() {
    isClosed = true;
    events.clear();
    fail(new UnavailableException("the watch is closed"));
    closeStream();
  }

  private synchronized void openStream() {
    if (stream != null || failure != null) {
      return;
    }
    CompletableFuture<Response> call = transport.send(request, Clock.FOREVER);
    stream = call;
    call.whenComplete((response, error) -> finishStream(call, error));
  }

  private void closeStream() {
    CompletableFuture<Response> call = stream;
    stream = null;
    if (call != null) {
      call.cancel(false);
    }
  }

  private synchronized void finishStream(CompletableFuture<Response> call, Throwable error) {
    if (stream != call) {
      return;
    }
    stream = null;
    if (request.cellId != null && !request.cellId.equals(transport.getCellId())) {
      fail(new HistoryCompactedException("a restored cell has replaced cell " + request.cellId, 0));
    } else if (transport.isClosed()) {
      fail(new UnavailableException("the client is closed"));
    } else if (error == null || opened.isDone() && Lease.isTransient(error)) {
      Futures.runAfter(Clock.addJitter(Clock.SECOND), this::openStream);
    } else {
      fail((LockcellException) error);
    }
  }

  private void fail(LockcellException error) {
    failure = error;
    opened.completeExceptionally(error);
    notifyAll();
  }

  private synchronized void addEvents(List<Event> revision, long newCursor) {
    if (isClosed || cursor != null && newCursor <= cursor) {
      return;
    }
    cursor = newCursor;
    request.cellId = transport.getCellId();
    events.addAll(revision);
    if (events.size() >= MAX_BUFFERED_EVENT_COUNT) {
      closeStream();
    }
    opened.complete(null);
    notifyAll();
  }
}
