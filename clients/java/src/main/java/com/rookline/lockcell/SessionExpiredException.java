package com.rookline.lockcell;

/** The session has ended, and its locks are lost. */
public final class SessionExpiredException extends RejectedException {
  private static final long serialVersionUID = 1;

  SessionExpiredException(String message) {
    super("session_expired", message);
  }
}
