package com.rookline.lockcell;

/** Tells {@link ShardTable#route} that a worker has not executed a request, so that it can be sent again. */
public final class ShardNotServedException extends Exception {
  private static final long serialVersionUID = 1;

  /** Creates the exception, for a worker that has refused the request or could not be dialed. */
  public ShardNotServedException(String message) {
    super(message);
  }
}
