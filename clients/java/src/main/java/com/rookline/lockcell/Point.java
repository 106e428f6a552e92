package com.rookline.lockcell;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/** A position in the {@link History} of files. The cell resolves times and ages with its own clock. */
public final class Point {
  private final String text;

  private Point(String text) {
    this.text = text;
  }

  /** Returns the point directly after the change with {@code revision}. */
  public static Point ofRevision(long revision) {
    return new Point(Long.toString(revision));
  }

  /** Returns the point after the last change up to {@code time}. */
  public static Point ofTime(Instant time) {
    return new Point(time.toString());
  }

  /** Returns the point that is {@code age} before the call that uses it. */
  public static Point ofAge(Duration age) {
    BigDecimal seconds = BigDecimal.valueOf(age.getSeconds()).add(BigDecimal.valueOf(age.getNano(), 9));
    return new Point(seconds.toPlainString() + "s");
  }

  /** Returns a point in the syntax of the command line, such as {@code 10m}. The cell validates {@code text}. */
  public static Point ofText(String text) {
    return new Point(Objects.requireNonNull(text, "text"));
  }

  @Override
  public String toString() {
    return text;
  }
}
