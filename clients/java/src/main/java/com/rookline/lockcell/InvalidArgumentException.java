package com.rookline.lockcell;

/** A path or another argument is invalid. */
public final class InvalidArgumentException extends RejectedException {
  private static final long serialVersionUID = 1;

  InvalidArgumentException(String message) {
    super("invalid_argument", message);
  }
}
