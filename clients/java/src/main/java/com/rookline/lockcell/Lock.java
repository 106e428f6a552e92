package com.rookline.lockcell;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * One grant of a lock, from {@link Session#acquire}.
 *
 * <p>A process can be paused right after it has checked {@link #isValid}. Pass the lock as a {@link Fence} to
 * mutations, and its sequencer to other services.
 */
public final class Lock implements Fence, AutoCloseable {
  private final Transport transport;
  private final Lease lease;
  private final Claim claim;

  Lock(Transport transport, Lease lease, Claim claim) {
    this.transport = transport;
    this.lease = lease;
    this.claim = claim;
  }

  @Override
  public String path() {
    return claim.path;
  }

  @Override
  public long sequencer() {
    return claim.granted.join();
  }

  /** Returns for how long no other session can be granted the lock, even if all renewals fail. */
  public Duration getRemainingValidity() {
    return Duration.ofNanos(claim.isAbandoned() ? 0 : lease.getRemaining());
  }

  /** Returns false after a release, and unless the session is safe. It needs no response from the cell. */
  public boolean isValid() {
    return !getRemainingValidity().isZero();
  }

  /**
   * Waits for the end of jeopardy, after which the lock has the same sequencer, and returns {@link #isValid}.
   *
   * @throws SessionExpiredException if the session has ended instead
   */
  public boolean waitUntilValid(Duration timeout) throws InterruptedException {
    Futures.await(lease.whenSafe().completeOnTimeout(null, Clock.toNanos("timeout", timeout), TimeUnit.NANOSECONDS));
    return isValid();
  }

  /** Releases the lock as {@link #close} does, without blocking. */
  public CompletableFuture<Void> releaseAsync() {
    return transport.loop.expose(release());
  }

  /**
   * Releases the lock. A second call does nothing.
   *
   * @throws SessionExpiredException if the lock had been lost
   * @throws OutcomeUnknownException after the client's timeout; the release then continues in the background
   */
  @Override
  public void close() {
    Futures.awaitUninterruptibly(release());
  }

  private CompletableFuture<Void> release() {
    if (claim.isAbandoned()) {
      return CompletableFuture.completedFuture(null);
    }
    return claim.release().copy().orTimeout(transport.timeout, TimeUnit.NANOSECONDS).exceptionallyCompose(error ->
        CompletableFuture.failedFuture(error instanceof TimeoutException
            ? new OutcomeUnknownException("the release of lock \"" + path() + "\" continues in the background")
            : error));
  }

  @Override
  public String toString() {
    return "Lock[path=" + path() + ", sequencer=" + sequencer() + "]";
  }
}
