package com.rookline.lockcell;

import java.time.Instant;
import java.util.Map;

/**
 * Files as the cell had them at one revision.
 *
 * @param files an unmodifiable map from paths to contents, without the absent files
 * @param confirmedAt the snapshot reflects every write that was acknowledged before this time
 */
public record Snapshot(Map<String, FileContent> files, long revision, Instant confirmedAt) {}
