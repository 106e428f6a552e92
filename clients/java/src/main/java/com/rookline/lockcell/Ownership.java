package com.rookline.lockcell;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * One period in which a handler may act on a lock: the leadership of an {@link Election}, or a {@link Shard}. When the
 * period ends, the handler's thread is interrupted, and the handler must return.
 */
public class Ownership implements Fence {
  private final Fence grant;
  private final Lease lease;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile boolean hasHandlerReturned;

  Ownership(Fence grant, Lease lease) {
    this.grant = grant;
    this.lease = lease;
  }

  @Override
  public final String path() {
    return grant.path();
  }

  @Override
  public final long sequencer() {
    return grant.sequencer();
  }

  /** Returns false once the handler must return, or has returned. It is correct right after a pause of the process. */
  public final boolean isActive() {
    if (getRemainingValidity().isZero()) {
      stopped.countDown();
    }
    return stopped.getCount() > 0;
  }

  /** Returns for how long a running handler keeps the lock, even if all renewals fail. */
  public final Duration getRemainingValidity() {
    return Duration.ofNanos(hasHandlerReturned ? 0 : lease.getRemaining());
  }

  /** Waits until the handler must return or {@code timeout} has passed, and returns whether it must return. */
  public final boolean waitUntilStopped(Duration timeout) throws InterruptedException {
    try {
      return stopped.await(Clock.toNanos("timeout", timeout), TimeUnit.NANOSECONDS) || !isActive();
    } catch (InterruptedException interrupt) {
      if (isActive()) {
        throw interrupt;
      }
      return true;
    }
  }

  final void stop() {
    stopped.countDown();
  }

  /** A thread that the handler has started can still have this object, and no release waits for it. */
  final void finish() {
    hasHandlerReturned = true;
    stop();
  }

  @Override
  public final String toString() {
    return getClass().getSimpleName() + "[path=" + path() + ", sequencer=" + sequencer() + "]";
  }
}
