package com.rookline.lockcell;

/** The file or shard group does not exist. */
public final class NotFoundException extends RejectedException {
  private static final long serialVersionUID = 1;

  NotFoundException(String message) {
    super("not_found", message);
  }
}
