package com.rookline.lockcell;

/**
 * An error of a call. Each one is exactly one of {@link RejectedException}, {@link UnavailableException} and
 * {@link OutcomeUnknownException}, which says whether the request had an effect.
 */
public abstract class LockcellException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  LockcellException(String code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns the error code of the HTTP API, such as {@code stale_sequencer}. */
  public String getCode() {
    return code;
  }
}
