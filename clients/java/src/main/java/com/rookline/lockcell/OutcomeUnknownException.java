package com.rookline.lockcell;

/** The mutation may have taken effect, or may still. Only a call with a request ID can be repeated safely. */
public final class OutcomeUnknownException extends LockcellException {
  private static final long serialVersionUID = 1;

  OutcomeUnknownException(String message) {
    super("outcome_unknown", message);
  }
}
