package com.rookline.lockcell;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The monotonic clock. Times and intervals are in nanoseconds, and times are never negative. */
final class Clock {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000 * MILLISECOND;
  /** An interval that never ends, and that can still be added to a time. */
  static final long FOREVER = Long.MAX_VALUE / 4;

  private static final long ORIGIN = System.nanoTime();

  private Clock() {}

  static long now() {
    return System.nanoTime() - ORIGIN;
  }

  /** Converts the argument {@code name}, which must not be negative. */
  static long toNanos(String name, Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException(name + " is " + duration + ", expected at least 0");
    }
    return Math.min(TimeUnit.NANOSECONDS.convert(duration), FOREVER);
  }

  /** Returns a random interval between half of {@code mean} and one and a half times {@code mean}. */
  static long addJitter(long mean) {
    return mean / 2 + ThreadLocalRandom.current().nextLong(mean + 1);
  }

  /** Waits on {@code monitor}, which the caller holds, and returns whether {@code condition} became true in time. */
  static boolean waitUntil(Object monitor, BooleanSupplier condition, long timeout) throws InterruptedException {
    long deadline = now() + timeout;
    while (!condition.getAsBoolean()) {
      long remaining = deadline - now();
      if (remaining <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(monitor, remaining);
    }
    return true;
  }
}
