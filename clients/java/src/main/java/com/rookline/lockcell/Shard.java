package com.rookline.lockcell;

/** One period of the ownership of a shard. Its {@link #path} is that of the shard's lock. */
public final class Shard extends Ownership {
  private final int index;
  private final Object prepared;

  Shard(int index, Fence grant, Lease lease, Object prepared) {
    super(grant, lease);
    this.index = index;
    this.prepared = prepared;
  }

  /** Returns the number of the shard, from 0. */
  public int index() {
    return index;
  }

  /** Returns the result of the worker's {@link Worker.Preparer}, or null without one. */
  public <T> T getPrepared(Class<T> type) {
    return type.cast(prepared);
  }
}
