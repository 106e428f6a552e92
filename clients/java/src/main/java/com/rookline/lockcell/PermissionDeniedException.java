package com.rookline.lockcell;

/** No access rule permits the request. */
public final class PermissionDeniedException extends RejectedException {
  private static final long serialVersionUID = 1;

  PermissionDeniedException(String message) {
    super("permission_denied", message);
  }
}
