package com.rookline.lockcell;

/**
 * A change that a {@link Watch} reports. The fields that do not apply to its type are 0 or null.
 *
 * @param type such as {@code file_created}, {@code file_deleted}, {@code lock_acquired} or {@code lock_released}
 * @param cause such as {@code requested} or {@code session_expired}
 */
public record Event(String type, String path, long revision, String cause, long sequencer, long sessionId,
    Integer shardIndex, int shardCount, String workerName, String value) {}
