package com.rookline.lockcell;

/** The cell is over a quota. Deletes, releases and renewals still work. */
public final class QuotaExceededException extends RejectedException {
  private static final long serialVersionUID = 1;

  QuotaExceededException(String message) {
    super("quota_exceeded", message);
  }
}
