package com.rookline.lockcell;

import java.time.Duration;
import java.util.concurrent.Callable;

/** Waits of tests. The timeout of each test ends them. */
final class Waiting {
  static final Duration LONG_TIMEOUT = Duration.ofSeconds(100);

  private Waiting() {}

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }
}
