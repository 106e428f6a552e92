package com.rookline.lockcell;

/** A condition on the revision or the existence of a file does not hold. */
public final class RevisionMismatchException extends RejectedException {
  private static final long serialVersionUID = 1;

  RevisionMismatchException(String message) {
    super("revision_mismatch", message);
  }
}
