package com.rookline.lockcell;

import java.util.List;

/**
 * The entries of a directory, from {@link Client#list}.
 *
 * @param revision that of the first page of 1,000 entries. A watch after it misses no change
 */
public record Listing(List<Entry> entries, long revision) {
  /** A file or a directory. {@code size} and {@code modifyRevision} are 0 for a directory. */
  public record Entry(String name, boolean isDirectory, long size, long modifyRevision) {}
}
