package com.rookline.lockcell;

/** A delay with jitter that doubles from 20 ms to a maximum. */
final class Backoff {
  private static final long MIN_INTERVAL = 20 * Clock.MILLISECOND;

  private final long maxInterval;
  private long interval;

  Backoff(long maxInterval) {
    this.maxInterval = maxInterval;
  }

  long drawDelay() {
    interval = Math.min(Math.max(2 * interval, MIN_INTERVAL), maxInterval);
    return Clock.addJitter(interval);
  }

  void reset() {
    interval = 0;
  }
}
