package com.rookline.lockcell;

/**
 * The worker that owns a shard.
 *
 * @param value what the worker has published, such as its address
 */
public record ShardOwner(int index, String workerName, String value, long sessionId, long sequencer) {}
