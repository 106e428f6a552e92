package com.rookline.lockcell;

import java.util.concurrent.CompletableFuture;

/** A background activity that uses one session after another: a {@link Worker} or an {@link Election}. */
abstract class Participant implements AutoCloseable {
  /** Completes when the activity has ended. */
  final CompletableFuture<Void> termination = new CompletableFuture<>();
  final Transport transport;

  private boolean isStopping;

  Participant(Transport transport) {
    this.transport = transport;
  }

  /** Runs until the activity has ended. */
  abstract void run() throws InterruptedException;

  /** Follows the request to stop. */
  abstract void handleStop();

  final void start(String threadName) {
    Thread thread = new Thread(() -> {
      try {
        run();
        termination.complete(null);
      } catch (InterruptedException | RuntimeException | Error error) {
        Loop.LOGGER.log(System.Logger.Level.ERROR, threadName + " has stopped", error);
        termination.completeExceptionally(error);
      }
    }, threadName);
    thread.setDaemon(true);
    thread.start();
  }

  final void requestStop() {
    synchronized (this) {
      isStopping = true;
      notifyAll();
    }
    handleStop();
  }

  final synchronized boolean isStopping() {
    return isStopping || transport.isClosed();
  }

  /** Waits for about a second, and returns false if the activity is to stop. */
  final synchronized boolean waitBeforeNextSession() throws InterruptedException {
    return !Clock.waitUntil(this, this::isStopping, Clock.addJitter(Clock.SECOND));
  }

  /**
   * Returns a future that completes when every handler has returned and the session is closed. It fails with the error
   * that has ended the activity by itself, such as a lost permission.
   */
  public CompletableFuture<Void> whenTerminated() {
    return transport.loop.expose(termination.copy());
  }

  /** Starts to leave, and returns {@link #whenTerminated}. A handler may call this method. */
  public CompletableFuture<Void> closeAsync() {
    requestStop();
    return whenTerminated();
  }

  /** Leaves, and waits for {@link #whenTerminated}. Each lock is handed over when its handler has returned. */
  @Override
  public void close() {
    requestStop();
    Futures.awaitUninterruptibly(termination);
  }
}
