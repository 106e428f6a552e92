package com.rookline.lockcell;

/** The state of a session. It follows the local clock, and needs no response from the cell. */
public enum SessionState {
  /** The lease has not ended, and the locks are valid. */
  SAFE,
  /** No renewal was acknowledged in time, so another session may hold the locks. The session can become safe again. */
  JEOPARDY,
  /** The cell has ended the session, or jeopardy has lasted 45 s. The locks are lost. */
  EXPIRED,
  /** The application has closed the session. */
  CLOSED
}
