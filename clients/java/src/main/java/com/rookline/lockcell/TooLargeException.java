package com.rookline.lockcell;

/** A file, value or transaction exceeds its size limit. */
public final class TooLargeException extends RejectedException {
  private static final long serialVersionUID = 1;

  TooLargeException(String message) {
    super("too_large", message);
  }
}
