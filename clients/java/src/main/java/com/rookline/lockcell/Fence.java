package com.rookline.lockcell;

import java.util.Objects;

/**
 * A grant of a lock, which a mutation can require to be current. Pass {@link #sequencer} to any other resource, which
 * rejects a sequencer below the highest that it has seen.
 */
public interface Fence {
  /** Returns the path of the lock. */
  String path();

  /** Returns the number of the grant, which exceeds that of every earlier grant. */
  long sequencer();

  /** Returns the fence of a grant that another process holds. */
  static Fence of(String path, long sequencer) {
    /** The plain value of a fence. */
    record Grant(String path, long sequencer) implements Fence {}

    return new Grant(Objects.requireNonNull(path, "path"), sequencer);
  }
}
