package com.rookline.lockcell;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A background thread that keeps a copy of a part of the cell current. It starts again after each error. */
final class Follower {
  /** Follows the cell until it fails, or until it must read the state again. */
  interface Step {
    void run() throws InterruptedException;
  }

  private final Transport transport;
  private final Thread thread;
  private volatile boolean isClosed;

  /** {@code onError} gets each failure of {@code step}, and a last one when the thread ends. */
  Follower(Transport transport, String threadName, Step step, Consumer<LockcellException> onError) {
    this.transport = transport;
    thread = new Thread(() -> run(step, onError), threadName);
    thread.setDaemon(true);
  }

  void start() {
    thread.start();
  }

  boolean isClosed() {
    return isClosed || transport.isClosed();
  }

  /** Throws if the copy no longer follows the cell. */
  void requireOpen() {
    if (isClosed()) {
      throw createClosedException();
    }
  }

  void close() {
    isClosed = true;
    thread.interrupt();
  }

  private UnavailableException createClosedException() {
    return new UnavailableException("the " + thread.getName() + " or its client is closed");
  }

  private void run(Step step, Consumer<LockcellException> onError) {
    try {
      while (!isClosed()) {
        try {
          step.run();
        } catch (HistoryCompactedException compacted) {
          TimeUnit.NANOSECONDS.sleep(Clock.addJitter(100 * Clock.MILLISECOND));
        } catch (LockcellException error) {
          onError.accept(error);
          TimeUnit.NANOSECONDS.sleep(Clock.addJitter(Clock.SECOND));
        }
      }
    } catch (InterruptedException closed) {
      isClosed = true;
    } finally {
      onError.accept(createClosedException());
    }
  }
}
