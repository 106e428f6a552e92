package com.rookline.lockcell;

/** The request ID was used for a different request. */
public final class RequestIdReusedException extends RejectedException {
  private static final long serialVersionUID = 1;

  RequestIdReusedException(String message) {
    super("request_id_reused", message);
  }
}
