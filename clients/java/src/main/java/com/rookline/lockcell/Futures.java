package com.rookline.lockcell;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Adapters for futures. */
final class Futures {
  private Futures() {}

  static Throwable unwrap(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
  }

  /**
   * Returns the result of {@code future}, or throws its exception. An interrupt cancels the future. If it is too late
   * for that, the result is returned and the thread stays interrupted, so that no lock or session is lost.
   */
  static <T> T await(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (InterruptedException interrupt) {
      if (future.cancel(false)) {
        throw interrupt;
      }
      Thread.currentThread().interrupt();
      return awaitUninterruptibly(future);
    } catch (ExecutionException error) {
      return awaitUninterruptibly(future);
    }
  }

  static <T> T awaitUninterruptibly(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException error) {
      if (error.getCause() instanceof RuntimeException cause) {
        cause.addSuppressed(new Exception("the stack of the caller"));
        throw cause;
      }
      throw error;
    }
  }

  /** Runs a short {@code task} after {@code delay}. Unlike a timer of the event loop, it outlives the client. */
  static void runAfter(long delay, Runnable task) {
    CompletableFuture.delayedExecutor(delay, TimeUnit.NANOSECONDS, Runnable::run).execute(task);
  }

  /**
   * Returns a future that {@code executor} completes like {@code source}. If the caller has cancelled or completed it
   * first, {@code discard} gets the result.
   */
  static <T> CompletableFuture<T> detach(CompletableFuture<T> source, Executor executor, Consumer<T> discard) {
    CompletableFuture<T> target = new CompletableFuture<>();
    source.whenCompleteAsync((result, error) -> {
      if (error != null) {
        target.completeExceptionally(unwrap(error));
      } else if (!target.complete(result)) {
        discard.accept(result);
      }
    }, executor);
    return target;
  }

  /** Is like {@link #detach}, but the end of the returned future also cancels {@code source}. */
  static <T> CompletableFuture<T> forward(CompletableFuture<T> source, Executor executor, Consumer<T> discard) {
    CompletableFuture<T> target = detach(source, executor, discard);
    target.whenComplete((result, error) -> source.cancel(false));
    return target;
  }
}
