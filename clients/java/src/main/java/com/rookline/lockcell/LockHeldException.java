package com.rookline.lockcell;

/** The lock was not granted before the timeout. */
public final class LockHeldException extends RejectedException {
  private static final long serialVersionUID = 1;

  LockHeldException(String message) {
    super("lock_held", message);
  }
}
