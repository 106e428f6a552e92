package com.rookline.lockcell;

import java.util.OptionalLong;

/**
 * The cell no longer has the versions at a {@link Point}, or the events after the revision of a watch. After a watch
 * has failed, read the state again, and watch from there.
 */
public final class HistoryCompactedException extends RejectedException {
  private static final long serialVersionUID = 1;

  private final long oldestRevision;

  HistoryCompactedException(String message, long oldestRevision) {
    super("history_compacted", message);
    this.oldestRevision = oldestRevision;
  }

  /** Returns the lowest revision that the call accepts, if its revision was too old. */
  public OptionalLong getOldestRevision() {
    return oldestRevision == 0 ? OptionalLong.empty() : OptionalLong.of(oldestRevision);
  }
}
