package com.rookline.lockcell;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One call of a worker's preparer. */
final class Preparation {
  final int index;
  /** That of the event shard_prepare, or 0 without one. */
  final long revision;
  final long startedAt = Clock.now();
  final CompletableFuture<Object> result = new CompletableFuture<>();

  private Thread thread;
  private boolean isCancelled;

  /** {@code preparer} may be null. */
  Preparation(int index, long revision, Worker.Preparer preparer, Executor executor) {
    this.index = index;
    this.revision = revision;
    if (preparer == null) {
      result.complete(null);
      return;
    }
    try {
      executor.execute(() -> run(preparer));
    } catch (OutOfMemoryError threadLimit) {
      result.completeExceptionally(threadLimit);
    }
  }

  synchronized void cancel() {
    isCancelled = true;
    if (thread != null) {
      thread.interrupt();
    }
  }

  /** Returns null unless the preparer has failed. */
  Throwable getFailure() {
    return result.handle((value, error) -> error).getNow(null);
  }

  private void run(Worker.Preparer preparer) {
    try {
      synchronized (this) {
        if (isCancelled) {
          throw new InterruptedException("the preparation was cancelled");
        }
        thread = Thread.currentThread();
      }
      result.complete(preparer.prepare(index));
    } catch (Exception | Error error) {
      Loop.LOGGER.log(error instanceof InterruptedException ? System.Logger.Level.DEBUG : System.Logger.Level.ERROR,
          "the preparation of shard " + index + " failed", error);
      result.completeExceptionally(error);
    } finally {
      synchronized (this) {
        thread = null;
      }
    }
  }
}
