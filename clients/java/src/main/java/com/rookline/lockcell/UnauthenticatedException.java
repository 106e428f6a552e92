package com.rookline.lockcell;

/** The client or a replica did not accept the other's certificate. */
public final class UnauthenticatedException extends RejectedException {
  private static final long serialVersionUID = 1;

  UnauthenticatedException(String message) {
    super("unauthenticated", message);
  }
}
