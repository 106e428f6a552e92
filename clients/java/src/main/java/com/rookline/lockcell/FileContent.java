package com.rookline.lockcell;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The content of a file. The array must not be modified.
 *
 * @param revision the revision of the file's last change
 */
public record FileContent(byte[] bytes, long revision) {
  /** Decodes the content as UTF-8. */
  public String asText() {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FileContent file && revision == file.revision && Arrays.equals(bytes, file.bytes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(revision);
  }

  @Override
  public String toString() {
    return "FileContent[" + bytes.length + " bytes, revision=" + revision + "]";
  }
}
