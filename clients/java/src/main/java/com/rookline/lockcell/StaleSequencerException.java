package com.rookline.lockcell;

/** The sequencer is not a current grant of its lock. */
public final class StaleSequencerException extends RejectedException {
  private static final long serialVersionUID = 1;

  StaleSequencerException(String message) {
    super("stale_sequencer", message);
  }
}
