package com.rookline.lockcell;

import java.util.NavigableSet;
import java.util.TreeSet;

/** Assigns the request IDs of one session. The cell keeps a result until its number is acknowledged. */
final class RequestNumbers {
  private final long sessionId;
  private final String secret;
  private final NavigableSet<Long> outstanding = new TreeSet<>();
  private long lastNumber;

  RequestNumbers(long sessionId, String secret) {
    this.sessionId = sessionId;
    this.secret = secret;
  }

  /** Gives {@code request} the next number, and returns it. */
  synchronized long assign(Request request) {
    long number = ++lastNumber;
    outstanding.add(number);
    request.hasId = true;
    request.updateHeaders = headers -> {
      headers.put(Request.SECRET_HEADER, secret);
      headers.put(Request.NUMBER_HEADER, sessionId + ":" + number + ":" + getLowestOutstanding(number));
    };
    return number;
  }

  synchronized void acknowledge(long number) {
    outstanding.remove(number);
  }

  private synchronized long getLowestOutstanding(long number) {
    return outstanding.isEmpty() ? number : Math.min(number, outstanding.first());
  }
}
