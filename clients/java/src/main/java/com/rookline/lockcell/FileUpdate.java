package com.rookline.lockcell;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The body of /v1/trees and, without the last three fields, of /v1/reads. */
record FileUpdate(long revision, List<Entry> files, boolean clearsCopy, boolean isComplete, String cursor) {
  /** {@code modifyRevision} is 0 for an absent file. */
  record Entry(String path, long modifyRevision, String contentBase64) {}

  /** Stores and deletes the entries in order. Returns whether that has changed {@code contents}. */
  boolean applyTo(Map<String, FileContent> contents) {
    boolean isChanged = clearsCopy;
    if (clearsCopy) {
      contents.clear();
    }
    for (Entry entry : files) {
      if (entry.modifyRevision() == 0) {
        isChanged |= contents.remove(entry.path()) != null;
      } else {
        byte[] bytes = Base64.getDecoder().decode(Objects.requireNonNullElse(entry.contentBase64(), ""));
        FileContent content = new FileContent(bytes, entry.modifyRevision());
        isChanged |= !content.equals(contents.put(entry.path(), content));
      }
    }
    return isChanged;
  }
}
