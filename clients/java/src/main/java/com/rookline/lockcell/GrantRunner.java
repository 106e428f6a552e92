package com.rookline.lockcell;

import java.util.function.BooleanSupplier;

/** Calls a handler, on one thread, in the periods in which one grant is valid. */
final class GrantRunner {
  /** How a call of the handler has ended. {@code error} is null unless it failed while it was active. */
  record Result(boolean hasReturnedEarly, Throwable error) {}

  private final Lease lease;
  private boolean isRevoked;
  /** Both are null unless the handler is running and has not been interrupted. */
  private Ownership running;
  private Thread handlerThread;

  GrantRunner(Lease lease) {
    this.lease = lease;
  }

  /** Stops the handler for good. */
  synchronized void revoke() {
    isRevoked = true;
    update();
  }

  /** Stops the handler if the grant is not valid, and wakes up the waiting methods. */
  synchronized void update() {
    if (running != null && (isRevoked || !running.isActive())) {
      running.stop();
      handlerThread.interrupt();
      running = null;
      handlerThread = null;
    }
    notifyAll();
  }

  synchronized boolean hasEnded() {
    return isRevoked || lease.hasEnded();
  }

  /** Returns whether {@code condition} is true, once it is, the grant has ended, or {@code timeout} has passed. */
  synchronized boolean waitUntil(BooleanSupplier condition, long timeout) {
    try {
      Clock.waitUntil(this, () -> hasEnded() || condition.getAsBoolean(), timeout);
    } catch (InterruptedException stray) {
      Loop.LOGGER.log(System.Logger.Level.DEBUG, "the thread of a handler was interrupted after its return");
    }
    return condition.getAsBoolean();
  }

  /** Waits for the end of jeopardy. Returns false if the grant has ended. */
  boolean waitUntilValid() {
    while (!hasEnded() && !waitUntil(() -> lease.getRemaining() > 0, Clock.SECOND)) {
      Loop.LOGGER.log(System.Logger.Level.DEBUG, "session {0} is in jeopardy", Long.toString(lease.sessionId));
    }
    return !hasEnded();
  }

  void waitBeforeRetry() {
    waitUntil(() -> false, Clock.addJitter(Clock.SECOND));
  }

  <T extends Ownership> Result callHandler(Handler<T> handler, T ownership) {
    synchronized (this) {
      if (isRevoked || !ownership.isActive()) {
        return new Result(false, null);
      }
      running = ownership;
      handlerThread = Thread.currentThread();
    }
    Throwable error = null;
    try {
      handler.run(ownership);
    } catch (Exception | Error thrown) {
      error = thrown;
    }
    boolean isActive;
    synchronized (this) {
      isActive = ownership.isActive();
      ownership.finish();
      running = null;
      handlerThread = null;
      Thread.interrupted();
    }
    if (error != null) {
      Loop.LOGGER.log(isActive ? System.Logger.Level.ERROR : System.Logger.Level.DEBUG,
          "the handler of " + ownership + " failed", error);
    }
    return new Result(isActive, isActive ? error : null);
  }
}
