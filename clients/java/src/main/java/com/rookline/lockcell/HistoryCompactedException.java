package com.rookline.lockcell;

import java.util.OptionalLong;

/** The events after the revision of a watch are no longer retained. Read the state again, and watch from there. */
public final class HistoryCompactedException extends RejectedException {
  private static final long serialVersionUID = 1;

  private final long oldestRevision;

  HistoryCompactedException(String message, long oldestRevision) {
    super("history_compacted", message);
    this.oldestRevision = oldestRevision;
  }

  /** Returns the lowest revision after which a watch can start, if the revision of this watch was too old. */
  public OptionalLong getOldestRevision() {
    return oldestRevision == 0 ? OptionalLong.empty() : OptionalLong.of(oldestRevision);
  }
}
