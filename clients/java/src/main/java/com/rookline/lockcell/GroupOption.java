package com.rookline.lockcell;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A setting of a shard group. */
public final class GroupOption {
  private final String field;
  private final long value;

  private GroupOption(String field, long value) {
    this.field = field;
    this.value = value;
  }

  private GroupOption(String field, Duration value) {
    this(field, Clock.toNanos(field, value) / Clock.MILLISECOND);
  }

  /** Limits the shards of one worker, each of which occupies a thread. */
  public static GroupOption maxShardsPerWorker(int shardCount) {
    return new GroupOption("max_shards_per_worker", shardCount);
  }

  /** Limits the planned moves that are in progress at once. */
  public static GroupOption maxConcurrentMoves(int moveCount) {
    return new GroupOption("max_concurrent_moves", moveCount);
  }

  /** Delays the first assignment, so that the first worker does not get all shards. */
  public static GroupOption startDelay(Duration delay) {
    return new GroupOption("start_delay_ms", delay);
  }

  /** Delays the moves that follow a change of the workers. */
  public static GroupOption rebalanceDelay(Duration delay) {
    return new GroupOption("rebalance_delay_ms", delay);
  }

  /** Limits the time for which a move waits for the preparation of the next owner. */
  public static GroupOption prepareTimeout(Duration timeout) {
    return new GroupOption("prepare_timeout_ms", timeout);
  }

  /** Sets the time after which a shard whose handler has not returned counts as stuck. */
  public static GroupOption releaseTimeout(Duration timeout) {
    return new GroupOption("release_timeout_ms", timeout);
  }

  static Map<String, Object> encodeAll(int shardCount, GroupOption... options) {
    Map<String, Object> fields = new HashMap<>(Map.of("shard_count", shardCount));
    for (GroupOption option : options) {
      fields.put(option.field, option.value);
    }
    return fields;
  }
}
