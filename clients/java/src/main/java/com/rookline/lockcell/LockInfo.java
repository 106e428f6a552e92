package com.rookline.lockcell;

import java.util.List;

/**
 * The holders and the waiters of a lock, from {@link Client#getLock}.
 *
 * @param waiters the first 1,000, in the order of the queue
 */
public record LockInfo(String path, List<Holder> holders, List<Holder> waiters, int waiterCount) {
  /**
   * A session that holds or awaits a lock.
   *
   * @param sequencer 0 for a waiter
   * @param mode {@code exclusive} or {@code shared}
   */
  public record Holder(long sessionId, String sessionName, long sequencer, String mode, String value) {}
}
