package com.rookline.lockcell;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeoutException;

/**
 * The owner of each shard of a group, from {@link Client#openShardTable}. A move costs it no read.
 *
 * <p>An entry can be out of date. Send its sequencer with each request, so that the worker can refuse a request for
 * another ownership.
 */
public final class ShardTable implements AutoCloseable {
  private static final long MAX_ROUTE_RETRY_INTERVAL = 250 * Clock.MILLISECOND;

  /**
   * Sends a request to the owner of a shard.
   *
   * @param <T> the result of the request
   * @param <E> any other exception of the request
   */
  @FunctionalInterface
  public interface Sender<T, E extends Exception> {
    /** Throws {@link ShardNotServedException} if the worker has refused the request, or could not be dialed. */
    T send(ShardOwner owner) throws ShardNotServedException, E;
  }

  private record Page(long revision, int shardCount, List<ShardOwner> owners, String nextPageToken) {}

  private final Transport transport;
  private final String path;
  private final Follower follower;
  private Map<Integer, ShardOwner> owners = new HashMap<>();
  private int shardCount;
  private long revision;
  private LockcellException error;
  private boolean needsRead;

  private ShardTable(Transport transport, String path) {
    this.transport = transport;
    this.path = path;
    follower = new Follower(transport, "lockcell shard table", this::followEvents, this::recordError);
  }

  static ShardTable open(Transport transport, String path) throws InterruptedException {
    ShardTable table = new ShardTable(transport, path);
    table.readOwners();
    table.follower.start();
    return table;
  }

  /** Returns the group's number of shards, or 0 while the group is deleted. */
  public synchronized int getShardCount() {
    return shardCount;
  }

  /** Returns the revision up to which the table reflects every change. */
  public synchronized long getRevision() {
    return revision;
  }

  /** Returns why the table is not following the cell. It keeps trying. */
  public synchronized Optional<LockcellException> getError() {
    return Optional.ofNullable(error);
  }

  /** Returns the owner of shard {@code index} without a request. */
  public synchronized Optional<ShardOwner> getOwner(int index) {
    return Optional.ofNullable(index < shardCount ? owners.get(index) : null);
  }

  /** Returns whether the table's revision came to differ from {@code knownRevision} within {@code timeout}. */
  public synchronized boolean waitForChange(long knownRevision, Duration timeout) throws InterruptedException {
    Clock.waitUntil(this, () -> revision != knownRevision || follower.isClosed(), Clock.toNanos("timeout", timeout));
    follower.requireOpen();
    return revision != knownRevision;
  }

  /**
   * Calls {@code sender} with the owner of shard {@code index}, and returns its result. After a refusal it is called
   * again: at once when the owner changes, and otherwise after a short delay, because a new owner may be starting.
   *
   * @throws TimeoutException if no owner has served the request within {@code timeout}
   */
  public <T, E extends Exception> T route(int index, Duration timeout, Sender<T, E> sender)
      throws E, InterruptedException, TimeoutException {
    long deadline = Clock.now() + Clock.toNanos("timeout", timeout);
    Backoff backoff = new Backoff(MAX_ROUTE_RETRY_INTERVAL);
    ShardNotServedException refusal = null;
    do {
      follower.requireOpen();
      int count = getShardCount();
      Objects.checkIndex(index, count == 0 ? Integer.MAX_VALUE : count);
      Optional<ShardOwner> owner = getOwner(index);
      try {
        if (owner.isPresent()) {
          return sender.send(owner.get());
        }
      } catch (ShardNotServedException notServed) {
        refusal = notServed;
      }
      synchronized (this) {
        long delay = Math.min(backoff.drawDelay(), deadline - Clock.now());
        Clock.waitUntil(this, () -> !getOwner(index).equals(owner), delay);
      }
    } while (Clock.now() < deadline);
    TimeoutException timedOut =
        new TimeoutException("shard " + index + " of " + path + " was not served in " + timeout);
    timedOut.initCause(refusal);
    throw timedOut;
  }

  /** Stops following the cell. */
  @Override
  public void close() {
    follower.close();
  }

  private synchronized void recordError(LockcellException cause) {
    error = cause;
    if (cause instanceof NotFoundException) {
      shardCount = 0;
    }
    notifyAll();
  }

  private void readOwners() throws InterruptedException {
    List<Page> pages = new ArrayList<>();
    Futures.await(transport.readPages(() -> new Request("GET", "shards", path), response -> {
      Page page = response.parseJson(Page.class);
      pages.add(page);
      return page.nextPageToken();
    }));
    Map<Integer, ShardOwner> read = new HashMap<>();
    pages.forEach(page -> page.owners().forEach(owner -> read.put(owner.index(), owner)));
    synchronized (this) {
      owners = read;
      shardCount = pages.get(0).shardCount();
      revision = pages.get(0).revision();
      error = null;
      notifyAll();
    }
  }

  /** Returns when the shard count changes, which can turn locks that are held already into shards. */
  private void followEvents() throws InterruptedException {
    if (needsRead) {
      readOwners();
    }
    needsRead = true;
    int initialCount = getShardCount();
    try (Watch watch = Watch.open(transport, path + "/shards",
        WatchOption.recursive(), WatchOption.locks(), WatchOption.afterRevision(getRevision()))) {
      while (getShardCount() == initialCount) {
        applyEvents(watch.takeAll(Clock.FOREVER));
      }
    }
  }

  /** A move releases and grants a shard at one revision, so readers never see the shard without an owner. */
  private synchronized void applyEvents(List<Event> events) {
    for (Event event : events) {
      // Other locks and groups can lie below a shard.
      if (event.type().equals("group_changed") && event.path().equals(path + "/shards")) {
        shardCount = event.shardCount();
        revision = event.revision();
      } else if (event.shardIndex() != null && event.path().equals(path + "/shards/" + event.shardIndex())) {
        applyShardEvent(event, event.shardIndex());
      }
    }
    notifyAll();
  }

  private void applyShardEvent(Event event, int index) {
    boolean isGrant = event.type().equals("lock_acquired");
    if (!isGrant && !event.type().equals("lock_released")) {
      return;
    }
    revision = event.revision();
    ShardOwner known = owners.get(index);
    if (known != null && known.sequencer() > event.sequencer()) {
      return; // A later page of the read had a newer owner.
    }
    if (isGrant) {
      owners.put(index, new ShardOwner(index, event.workerName(), Objects.requireNonNullElse(event.value(), ""),
          event.sessionId(), event.sequencer()));
    } else {
      owners.remove(index);
    }
  }
}
