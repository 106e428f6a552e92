package com.rookline.lockcell;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One request, and what is known about its copies. After its first send, only the event loop changes it. */
final class Request {
  /** The classes of requests. Their limits together fit the 250 streams of a connection. */
  enum Lane {
    RENEWAL(16), RELEASE(8), ORDINARY(32), WAIT(190);

    final int maxStreamCount;

    Lane(int maxStreamCount) {
      this.maxStreamCount = maxStreamCount;
    }
  }

  static final String NUMBER_HEADER = "lockcell-request-id";
  static final String SECRET_HEADER = "lockcell-session-secret";

  final String method;
  final Map<String, String> headers = new HashMap<>();
  String target;
  byte[] body = new byte[0];
  Lane lane = Lane.ORDINARY;
  /** Adds the headers that differ between copies. */
  Consumer<Map<String, String>> updateHeaders = ignored -> { };
  /** The request has an ID. Reads have none, nor do the idempotent creation, renewal and close of a session. */
  boolean hasId;
  /** A healthy replica may be silent for this interval. */
  long responseDelay;
  /** The only cell that may execute the request. A request with an ID is bound to the cell of its first copy. */
  String cellId;
  boolean usesStandby;
  /** If not null, returns the receiver of the body of each successful response. */
  Supplier<Consumer<byte[]>> streamFactory;
  /** The transport's reaction to the start of such a body. */
  Runnable onStreamStart;

  /** A copy has ended without proof that it had no effect. */
  boolean isInDoubt;
  /** The last response was the stored result of the request. */
  boolean isDeduplicated;

  Request(String method, String target) {
    this.method = method;
    this.target = target;
  }

  /** Creates a request for the file, lock or group at {@code path}. */
  Request(String method, String route, String path) {
    this(method, "/v1/" + route + Encoding.encodeUrlComponent(path).replace("%2F", "/"));
    if (!path.startsWith("/")) {
      throw new InvalidArgumentException("path \"" + path + "\" does not start with a slash");
    }
  }

  /** Adds a query parameter, unless {@code value} is null. */
  Request addParameter(String name, Object value) {
    if (value != null) {
      target += (target.contains("?") ? "&" : "?") + name + "=" + Encoding.encodeUrlComponent(value.toString());
    }
    return this;
  }

  Request setJson(Map<String, ?> fields) {
    body = Encoding.encodeUtf8(Encoding.JSON.toJson(fields));
    return this;
  }

  Request setLane(Lane newLane) {
    lane = newLane;
    return this;
  }

  Request setKey(String key) {
    headers.put("idempotency-key", key);
    headers.keySet().removeAll(List.of(NUMBER_HEADER, SECRET_HEADER));
    updateHeaders = ignored -> { };
    hasId = true;
    return this;
  }
}
