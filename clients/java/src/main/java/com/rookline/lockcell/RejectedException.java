package com.rookline.lockcell;

/** The cell refused the request, which had no effect. A subclass gives the reason. */
public class RejectedException extends LockcellException {
  private static final long serialVersionUID = 1;

  RejectedException(String code, String message) {
    super(code, message);
  }
}
