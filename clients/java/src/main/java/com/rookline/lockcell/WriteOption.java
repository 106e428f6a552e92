package com.rookline.lockcell;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A condition or an option of {@link Client#put} and {@link Client#delete}. */
public final class WriteOption {
  private static final int MAX_REQUEST_ID_BYTES = 256;

  private final String name;
  private final Consumer<Request> change;
  private final String requestId;

  private WriteOption(String name, Consumer<Request> change, String requestId) {
    this.name = name;
    this.change = change;
    this.requestId = requestId;
  }

  /** Fails with {@link RevisionMismatchException} if the file exists. */
  public static WriteOption ifAbsent() {
    return new WriteOption("ifAbsent", request -> request.headers.put("if-none-match", "*"), null);
  }

  /** Fails with {@link RevisionMismatchException} unless the file was last changed at {@code revision}. */
  public static WriteOption ifRevision(long revision) {
    return new WriteOption("ifRevision", request -> request.headers.put("if-match", "\"" + revision + "\""), null);
  }

  /** Fails with {@link StaleSequencerException} unless {@code fence} is a current grant. */
  public static WriteOption fence(Fence fence) {
    return new WriteOption("fence",
        request -> request.addParameter("lock", fence.path()).addParameter("sequencer", fence.sequencer()), null);
  }

  /** Deletes the file when {@code owner} ends. */
  public static WriteOption ephemeral(Session owner) {
    return new WriteOption("ephemeral", request -> request.addParameter("ephemeral_session_id", owner.getId())
        .headers.put("lockcell-ephemeral-session-secret", owner.lease.secret), null);
  }

  /**
   * Makes the call repeatable, also after a restart: a call with the same {@code key} returns the first result. The
   * cell keeps that for 24 hours and counts it against the storage quota, so do not use keys for a steady load.
   */
  public static WriteOption requestId(String key) {
    return new WriteOption("requestId", request -> { }, checkRequestId(key));
  }

  static String checkRequestId(String key) {
    if (key.isEmpty() || Encoding.encodeUtf8(key).length > MAX_REQUEST_ID_BYTES || !key.equals(key.strip())
        || key.chars().anyMatch(Character::isISOControl)) {
      throw new InvalidArgumentException("a request ID needs 1 to " + MAX_REQUEST_ID_BYTES
          + " bytes, without control characters and without white space at its ends");
    }
    return key;
  }

  /** Applies {@code options} to {@code request}, and returns the request ID or null. */
  static String applyAll(Request request, WriteOption... options) {
    Set<String> names = new HashSet<>();
    String key = null;
    for (WriteOption option : options) {
      if (!names.add(option.name)) {
        throw new InvalidArgumentException("option " + option.name + " is repeated; use a transaction");
      }
      option.change.accept(request);
      key = option.requestId == null ? key : option.requestId;
    }
    return key;
  }
}
