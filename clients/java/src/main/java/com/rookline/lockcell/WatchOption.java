package com.rookline.lockcell;

/** An option of {@link Client#watch}. */
public final class WatchOption {
  final String parameter;
  final Object value;

  private WatchOption(String parameter, Object value) {
    this.parameter = parameter;
    this.value = value;
  }

  /** Includes everything below the path. */
  public static WatchOption recursive() {
    return new WatchOption("recursive", true);
  }

  /** Reports the events of locks instead of files. */
  public static WatchOption locks() {
    return new WatchOption("locks", true);
  }

  /** Starts after {@code revision} instead of the current revision. */
  public static WatchOption afterRevision(long revision) {
    return new WatchOption("after_revision", revision);
  }
}
