package com.rookline.lockcell;

import java.util.Map;
import java.util.Objects;

/** The thread that serves one grant of a shard. */
final class ShardTask {
  /** A worker that is still failing must repeat its report within a minute. */
  private static final long REPORT_INTERVAL = 30 * Clock.SECOND;
  private static final int EARLY_RETURNS_PER_REPORT = 3;

  final int index;
  final long sequencer;
  final GrantRunner runner;

  private final Membership membership;
  private Preparation preparation;
  private volatile long nextReportAt;

  /** {@code preparation} is the one that has preceded the grant, or null. */
  ShardTask(Membership membership, int index, long sequencer, Preparation preparation) {
    this.membership = membership;
    this.index = index;
    this.sequencer = sequencer;
    this.preparation = preparation;
    runner = new GrantRunner(membership.lease);
  }

  /** Returns when the grant has ended and the handler has returned. */
  void run() {
    Fence grant = Fence.of(membership.config.path() + "/shards/" + index, sequencer);
    int earlyReturnCount = 0;
    while (runner.waitUntilValid() && waitForPreparation()) {
      Throwable failure = preparation.getFailure();
      if (failure != null) {
        preparation = null;
      } else {
        Shard shard = new Shard(index, grant, membership.lease, preparation.result.join());
        GrantRunner.Result result = runner.callHandler(membership.config.handler(), shard);
        if (!result.hasReturnedEarly()) {
          earlyReturnCount = 0;
          continue;
        }
        earlyReturnCount++;
        failure = result.error();
      }
      if (failure != null || earlyReturnCount >= EARLY_RETURNS_PER_REPORT) {
        reportFailure(Objects.toString(failure, "the handler returned early " + earlyReturnCount + " times"));
      }
      runner.waitBeforeRetry();
    }
    cancelPreparation();
  }

  void cancelPreparation() {
    if (preparation != null) {
      preparation.cancel();
    }
  }

  /** Returns false if the grant has ended. The cell considers the shard served, so the worker reports a timeout. */
  private boolean waitForPreparation() {
    if (preparation == null) {
      preparation = membership.startPreparation(index, 0);
    }
    preparation.result.whenComplete((value, error) -> runner.update());
    long timeout = preparation.startedAt + membership.getPrepareTimeout() - Clock.now();
    while (!runner.waitUntil(preparation.result::isDone, timeout) && !runner.hasEnded()) {
      reportFailure("not prepared within the prepare timeout of the group");
      timeout = Clock.SECOND;
    }
    return !runner.hasEnded();
  }

  /** Sends at most one report in each interval, unless the cell has not answered it. */
  void reportFailure(String message) {
    if (Clock.now() >= nextReportAt) {
      nextReportAt = Clock.now() + REPORT_INTERVAL;
      membership.reportFailure(this, message).whenComplete((response, error) -> {
        if (Lease.isTransient(Futures.unwrap(error))) {
          nextReportAt = 0;
        }
      });
    }
  }

  Map<String, Object> encodeGrant() {
    return Map.of("index", index, "sequencer", Long.toString(sequencer));
  }
}
