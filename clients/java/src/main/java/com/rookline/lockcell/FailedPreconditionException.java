package com.rookline.lockcell;

/** The state of the cell does not permit the request, such as the deletion of a group with workers. */
public final class FailedPreconditionException extends RejectedException {
  private static final long serialVersionUID = 1;

  FailedPreconditionException(String message) {
    super("failed_precondition", message);
  }
}
