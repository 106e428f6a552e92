package com.rookline.lockcell;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A copy of the file at a path and of all files below it, from {@link Client#mirror}.
 *
 * <p>It exposes only states that the cell had at one revision, and may skip some. It stays current across failovers,
 * compacted history and a restore, and stays usable after an error.
 */
public final class Mirror implements AutoCloseable {
  /** An idle mirror refreshes at this interval, which keeps its cursor within the retained history. */
  private static final long REFRESH_INTERVAL = 5 * Clock.SECOND;

  private final Transport transport;
  private final String path;
  private final Follower follower;
  private Snapshot snapshot;
  /** The last refresh that has started or is queued, and the queued one or null. */
  private CompletableFuture<Snapshot> lastRefresh = CompletableFuture.completedFuture(null);
  private CompletableFuture<Snapshot> queuedRefresh;
  private LockcellException lastError;

  // Only one refresh at a time uses the working copy. It is a state of the cell only while it is complete.
  private final Map<String, FileContent> files = new HashMap<>();
  private String cursor;
  private boolean isComplete = true;
  private boolean hasUnpublishedChange = true;

  private Mirror(Transport transport, String path) {
    this.transport = transport;
    this.path = path;
    follower = new Follower(transport, "lockcell mirror", this::followEvents, this::recordError);
  }

  static Mirror open(Transport transport, String path) throws InterruptedException {
    Mirror mirror = new Mirror(transport, path);
    mirror.read();
    mirror.follower.start();
    return mirror;
  }

  /**
   * Returns a snapshot that reflects every write that was acknowledged before the call. If nothing has changed, that
   * takes one small round trip, which concurrent calls share.
   */
  public Snapshot read() throws InterruptedException {
    follower.requireOpen();
    return Futures.await(requestRefresh().copy());
  }

  /** Returns the newest snapshot without a request. It is consistent, but stale during an outage. */
  public synchronized Snapshot readCached() {
    return snapshot;
  }

  /** Returns the newest snapshot once a file has changed since {@code previous}, or nothing after {@code timeout}. */
  public synchronized Optional<Snapshot> waitForChange(Snapshot previous, Duration timeout)
      throws InterruptedException {
    follower.requireOpen();
    LockcellException earlierError = lastError;
    BooleanSupplier isChanged = () -> snapshot.files() != previous.files();
    Clock.waitUntil(this, () -> isChanged.getAsBoolean() || lastError != earlierError,
        Clock.toNanos("timeout", timeout));
    if (isChanged.getAsBoolean()) {
      return Optional.of(snapshot);
    }
    if (lastError != earlierError) {
      throw lastError;
    }
    return Optional.empty();
  }

  /** Stops the mirror. Its snapshots stay valid. */
  @Override
  public void close() {
    follower.close();
  }

  private synchronized void recordError(LockcellException error) {
    lastError = error;
    notifyAll();
  }

  /** The events only trigger refreshes, so a lost one does no harm. */
  private void followEvents() throws InterruptedException {
    try (Watch watch = Watch.open(transport, path, WatchOption.recursive())) {
      while (!follower.isClosed()) {
        read();
        watch.takeAll(REFRESH_INTERVAL);
      }
    }
  }

  /** Returns a refresh that has not started yet. */
  private synchronized CompletableFuture<Snapshot> requestRefresh() {
    if (queuedRefresh == null) {
      queuedRefresh = lastRefresh.handle((result, error) -> null)
          .thenComposeAsync(ignored -> refresh(), transport.loop.callbacks);
      lastRefresh = queuedRefresh;
    }
    return queuedRefresh;
  }

  private CompletableFuture<Snapshot> refresh() {
    synchronized (this) {
      queuedRefresh = null;
    }
    Instant startTime = Instant.now();
    // The copy that a failed refresh has left incomplete is completed at a revision from that refresh.
    CompletableFuture<Long> completed = isComplete ? CompletableFuture.completedFuture(0L) : readUpdates();
    return completed.thenCompose(ignored -> readUpdates()).thenApply(revision -> publish(revision, startTime));
  }

  /** Returns the revision at which the working copy is complete. */
  private CompletableFuture<Long> readUpdates() {
    Request request = new Request("GET", "trees", path).addParameter("cursor", cursor);
    return transport.send(request).thenComposeAsync(response -> {
      FileUpdate update = response.parseJson(FileUpdate.class);
      hasUnpublishedChange |= update.applyTo(files);
      cursor = update.cursor();
      isComplete = update.isComplete();
      return isComplete ? CompletableFuture.completedFuture(update.revision()) : readUpdates();
    }, transport.loop.callbacks);
  }

  private Snapshot publish(long revision, Instant confirmedAt) {
    Map<String, FileContent> published =
        hasUnpublishedChange ? Collections.unmodifiableMap(new HashMap<>(files)) : readCached().files();
    hasUnpublishedChange = false;
    synchronized (this) {
      snapshot = new Snapshot(published, revision, confirmedAt);
      notifyAll();
      return snapshot;
    }
  }
}
