package com.rookline.lockcell;

/** The session already holds or awaits the lock. Locks are not reentrant. */
public final class AlreadyHeldException extends RejectedException {
  private static final long serialVersionUID = 1;

  AlreadyHeldException(String message) {
    super("already_held", message);
  }
}
