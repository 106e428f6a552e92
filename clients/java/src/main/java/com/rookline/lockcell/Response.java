package com.rookline.lockcell;

import com.google.gson.JsonParseException;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * The response to one copy of a request.
 *
 * @param sentAt the time on {@link Clock} before that copy was sent
 * @param sentAtEpochMillis the same time on the wall clock
 * @param cellId the cell to which the copy was addressed, or null
 */
record Response(int status, Http2Headers headers, byte[] body, long sentAt, long sentAtEpochMillis, String cellId) {
  private static final int MAX_QUOTED_BYTES = 200;

  private record RevisionBody(long revision) {}

  <T> T parseJson(Class<T> type) {
    return Encoding.JSON.fromJson(new String(body, StandardCharsets.UTF_8), type);
  }

  long parseRevision() {
    return parseJson(RevisionBody.class).revision();
  }

  /** Returns whether a proxy has answered, which may have sent the copy to another replica first. */
  boolean isProxied() {
    return headers.contains("server") || headers.contains("via");
  }

  /** Returns null for a success. The error page of a proxy does not say whether a replica executed the request. */
  Exception findError() {
    if (status == 200 || status == 204) {
      return null;
    }
    ErrorBody error;
    try {
      error = parseJson(ErrorBody.class);
    } catch (JsonParseException notJson) {
      error = null;
    }
    if (error != null && error.code() != null) {
      return error.toException();
    }
    if (status == 413) {
      return new TooLargeException("a proxy refused the request body with HTTP status 413");
    }
    String text = new String(body, 0, Math.min(body.length, MAX_QUOTED_BYTES), StandardCharsets.UTF_8);
    return new IOException("HTTP status " + status + ": " + text);
  }
}
