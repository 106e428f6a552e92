package com.rookline.lockcell;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * A candidate in the election of one leader, from {@link Client#joinElection}.
 *
 * <p>Its handler runs while it leads, and is stopped before another candidate can be elected. It is called again when
 * leadership returns, after jeopardy or in a new session. A handler that returns or throws by itself resigns, and the
 * candidate joins the end of the queue about a second later.
 */
public final class Election extends Participant {
  private final String path;
  private final String value;
  private final Duration leaseDuration;
  private final Handler<Ownership> handler;
  private volatile Runnable stopAction = () -> { };

  Election(Transport transport, String path, String value, Duration leaseDuration, Handler<Ownership> handler) {
    super(transport);
    this.path = path;
    this.value = value;
    this.leaseDuration = leaseDuration;
    this.handler = handler;
  }

  @Override
  void run() throws InterruptedException {
    do {
      try (Session session = createSession()) {
        lead(session.lease, Futures.await(stopWith(session.acquireAsync(path, LockOption.value(value)))));
      } catch (CancellationException | SessionExpiredException ended) {
        Loop.LOGGER.log(System.Logger.Level.DEBUG, "a session in the election {0} has ended", path);
      } catch (LockcellException error) {
        if (!Lease.isTransient(error)) {
          throw error;
        }
        Loop.LOGGER.log(System.Logger.Level.WARNING, "the election {0} continues after: {1}", path, error);
      }
    } while (waitBeforeNextSession());
  }

  @Override
  void handleStop() {
    stopAction.run();
  }

  private Session createSession() throws InterruptedException {
    return new Session(transport, Futures.await(stopWith(Lease.create(transport, "", leaseDuration))));
  }

  private <T> CompletableFuture<T> stopWith(CompletableFuture<T> call) {
    setStopAction(() -> call.cancel(false));
    return call;
  }

  private void setStopAction(Runnable action) {
    stopAction = action;
    if (isStopping()) {
      action.run();
    }
  }

  private void lead(Lease lease, Lock lock) {
    GrantRunner runner = new GrantRunner(lease);
    lease.addListener(state -> runner.update());
    setStopAction(runner::revoke);
    boolean hasResigned = false;
    while (!hasResigned && runner.waitUntilValid()) {
      hasResigned = runner.callHandler(handler, new Ownership(lock, lease)).hasReturnedEarly();
    }
  }
}
