package com.rookline.lockcell;

import java.util.function.Consumer;

/** An option of the calls of {@link History}. An option that a call does not have is an invalid argument. */
public final class HistoryOption {
  private static final HistoryOption RECURSIVE = new HistoryOption(request -> request.addParameter("recursive", true));

  private final Consumer<Request> change;

  private HistoryOption(Consumer<Request> change) {
    this.change = change;
  }

  /** Includes every file below the path. */
  public static HistoryOption recursive() {
    return RECURSIVE;
  }

  /** Makes a revert report its changes and make none. */
  public static HistoryOption dryRun() {
    return new HistoryOption(request -> request.addParameter("dry_run", true));
  }

  /** Makes a revert fail with {@link TooLargeException} if it needs more than one transaction. */
  public static HistoryOption atomic() {
    return new HistoryOption(request -> request.addParameter("atomic", true));
  }

  /** Makes a revert fail with {@link StaleSequencerException} unless {@code fence} is a current grant. */
  public static HistoryOption fence(Fence fence) {
    return new HistoryOption(request -> WriteOption.applyAll(request, WriteOption.fence(fence)));
  }

  static Request applyAll(Request request, HistoryOption... options) {
    for (HistoryOption option : options) {
      option.change.accept(request);
    }
    return request;
  }
}
