package com.rookline.lockcell;

import java.time.Duration;
import java.util.Objects;

/** An option of {@link Session#acquire}. */
public final class LockOption {
  final String field;
  final Object value;

  private LockOption(String field, Object value) {
    this.field = field;
    this.value = Objects.requireNonNull(value, field);
  }

  /** Shares the lock with other sessions that use this option. */
  public static LockOption shared() {
    return new LockOption("mode", "shared");
  }

  /** Shows {@code text}, such as the holder's address, to the readers of the lock. */
  public static LockOption value(String text) {
    return new LockOption("value", text);
  }

  /** Grants the lock to nobody for {@code delay} after the session has expired or was revoked. */
  public static LockOption lockDelay(Duration delay) {
    return new LockOption("lock_delay_ms", Clock.toNanos("delay", delay) / Clock.MILLISECOND);
  }
}
