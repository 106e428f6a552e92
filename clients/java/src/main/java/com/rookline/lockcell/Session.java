package com.rookline.lockcell;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** The owner of locks and ephemeral files, from {@link Client#createSession}. It is renewed in the background. */
public final class Session implements AutoCloseable {
  final Lease lease;

  private final Transport transport;
  private final Map<String, Claim> claimsByPath = new ConcurrentHashMap<>();

  Session(Transport transport, Lease lease) {
    this.transport = transport;
    this.lease = lease;
  }

  /** Returns the ID under which the cell lists the session. */
  public long getId() {
    return lease.sessionId;
  }

  /** Returns the current state. It is correct right after a pause of the process. */
  public SessionState getState() {
    return lease.getState();
  }

  /** Calls {@code listener} after each change of the state, in order. A slow listener delays no renewal. */
  public void addStateListener(Consumer<SessionState> listener) {
    AtomicReference<CompletableFuture<Void>> lastCall = new AtomicReference<>(CompletableFuture.completedFuture(null));
    AtomicReference<SessionState> lastState = new AtomicReference<>(SessionState.SAFE);
    lease.addListener(state -> {
      if (lastState.getAndSet(state) != state) {
        lastCall.set(lastCall.get().thenRunAsync(() -> listener.accept(state), transport.loop.blockingTasks)
            .exceptionally(error -> {
              Loop.LOGGER.log(System.Logger.Level.ERROR, "a listener of session " + getId() + " failed", error);
              return null;
            }));
      }
    });
  }

  /**
   * Waits in the first-in, first-out queue of the lock at {@code path}, and returns a valid grant. The position in the
   * queue survives failovers and outages. After any exception, the session ends up neither holder nor waiter.
   *
   * @throws AlreadyHeldException if the session already holds or awaits the lock
   * @throws SessionExpiredException if the session ends first
   */
  public Lock acquire(String path, LockOption... options) throws InterruptedException {
    return Futures.await(startAcquire(path, Clock.FOREVER, options));
  }

  /** Is like {@link #acquire}, but returns nothing if the lock is not granted within {@code timeout}. */
  public Optional<Lock> tryAcquire(String path, Duration timeout, LockOption... options) throws InterruptedException {
    try {
      return Optional.of(Futures.await(startAcquire(path, Clock.toNanos("timeout", timeout), options)));
    } catch (LockHeldException notGranted) {
      return Optional.empty();
    }
  }

  /** Is like {@link #acquire}. Cancel the future, or give it a timeout, to leave the queue. */
  public CompletableFuture<Lock> acquireAsync(String path, LockOption... options) {
    return Futures.forward(startAcquire(path, Clock.FOREVER, options), transport.loop.callbacks, Lock::releaseAsync);
  }

  /**
   * Releases the locks and deletes the ephemeral files at once. If the cell is unavailable, it returns after the
   * client's timeout, and the lease expires instead.
   */
  @Override
  public void close() {
    lease.close(transport.timeout).join();
  }

  private CompletableFuture<Lock> startAcquire(String path, long timeout, LockOption... options) {
    Claim claim = new Claim(transport, lease, path, timeout, options);
    reservePath(claim);
    // The reply may have been delayed past the lease, and the caller is about to use the lock.
    CompletableFuture<Lock> valid = claim.granted.thenCompose(sequencer -> lease.whenSafe())
        .thenApply(ignored -> new Lock(transport, lease, claim));
    valid.exceptionally(error -> {
      if (!claim.granted.cancel(false) && !claim.granted.isCompletedExceptionally()) {
        claim.release();
      }
      return null;
    });
    return valid;
  }

  /** Starts {@code claim} once it is the only one for its path. Two would share one grant. */
  private void reservePath(Claim claim) {
    Claim earlier = claimsByPath.putIfAbsent(claim.path, claim);
    if (earlier == null) {
      claim.removed.whenComplete((ignored, error) -> claimsByPath.remove(claim.path, claim));
      claim.start();
    } else if (lease.hasEnded()) {
      claim.granted.completeExceptionally(lease.createEndException());
    } else if (!earlier.isAbandoned()) {
      claim.granted.completeExceptionally(
          new AlreadyHeldException("session " + getId() + " already holds or awaits lock \"" + claim.path + "\""));
    } else {
      earlier.removed.copy().orTimeout(transport.timeout, TimeUnit.NANOSECONDS).whenComplete((ignored, error) -> {
        if (error instanceof TimeoutException) {
          claim.granted.completeExceptionally(
              new UnavailableException("an earlier request for lock \"" + claim.path + "\" is still being undone"));
        } else if (!claim.granted.isDone()) {
          claimsByPath.remove(claim.path, earlier);
          reservePath(claim);
        }
      });
    }
  }
}
