package com.rookline.lockcell;

import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The threads of one client. One event loop owns the connections and the timers, and never blocks or runs code of the
 * application, so that nothing delays a renewal.
 */
final class Loop {
  static final System.Logger LOGGER = System.getLogger("com.rookline.lockcell");

  /** Completes the futures that the application gets. Its idle threads end by themselves. */
  final Executor callbacks = new ForkJoinPool(Math.max(2, Runtime.getRuntime().availableProcessors()),
      ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
  /** Runs handlers, the resolver and file reads, each on a thread of its own. */
  final Executor blockingTasks = Executors.newCachedThreadPool(new DefaultThreadFactory("lockcell-task", true));
  final EventLoop eventLoop = new NioEventLoopGroup(1, new DefaultThreadFactory("lockcell-io", true)).next();

  /** Runs {@code task} on the event loop, after the current task. Returns false if the loop has stopped. */
  boolean post(Runnable task) {
    try {
      eventLoop.execute(task);
      return true;
    } catch (RejectedExecutionException stopped) {
      return false;
    }
  }

  /** Runs {@code task} on the event loop after {@code delay}, unless the loop stops first. */
  Future<?> schedule(long delay, Runnable task) {
    try {
      return eventLoop.schedule(task, delay, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException stopped) {
      return CompletableFuture.completedFuture(null);
    }
  }

  /** Returns a future that the event loop completes with the result of a blocking {@code task}. */
  <T> CompletableFuture<T> runBlocking(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, blockingTasks).whenCompleteAsync((result, error) -> { }, eventLoop);
  }

  /** Returns a future for the application, whose dependent stages cannot block the event loop. */
  <T> CompletableFuture<T> expose(CompletableFuture<T> source) {
    return Futures.detach(source, callbacks, result -> { });
  }

  void stop() {
    eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
