package com.rookline.lockcell;

/** No replica served the request before the timeout. It had no effect. */
public final class UnavailableException extends LockcellException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message) {
    super("unavailable", message);
  }
}
