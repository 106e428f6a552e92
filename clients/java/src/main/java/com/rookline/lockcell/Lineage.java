package com.rookline.lockcell;

import java.util.HashSet;
import java.util.Set;

/** A client's cell, and the evidence that another cell was restored from it. Only the event loop changes it. */
final class Lineage {
  private final Set<String> ownIds = new HashSet<>();
  /** The IDs of the cell's ancestors, and of the cells that the client has left. */
  private final Set<String> formerIds = new HashSet<>();
  private volatile String cellId;

  /** Returns null until a replica has answered. */
  String getCellId() {
    return cellId;
  }

  boolean isSucceededBy(Identity identity) {
    boolean isDescendant =
        identity.ancestorIds().stream().anyMatch(id -> ownIds.contains(id) || formerIds.contains(id));
    boolean isKnown = identity.cellId().equals(cellId) || identity.listIds().stream().anyMatch(formerIds::contains);
    return isDescendant && !isKnown;
  }

  /** Makes the cell of {@code identity} that of the client. */
  void adopt(Identity identity) {
    if (!identity.cellId().equals(cellId)) {
      formerIds.addAll(ownIds);
      ownIds.clear();
      cellId = identity.cellId();
    }
    ownIds.addAll(identity.listIds());
    formerIds.addAll(identity.ancestorIds());
  }
}
