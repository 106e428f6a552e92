package com.rookline.lockcell;

/**
 * The work that needs a lock. It runs on a thread of its own.
 *
 * @param <T> {@link Shard} for a worker, and {@link Ownership} for an election
 */
@FunctionalInterface
public interface Handler<T extends Ownership> {
  /** Works until {@link Ownership#isActive} is false or the thread is interrupted. The lock moves only afterwards. */
  void run(T ownership) throws Exception;
}
