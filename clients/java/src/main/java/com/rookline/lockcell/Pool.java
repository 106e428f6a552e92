package com.rookline.lockcell;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The current connection, a standby connection and one dial in progress. Only the event loop uses it.
 *
 * <p>A late response causes only a health check. Requests move when their replica has failed that check and another has
 * passed it, so an outage or an overload of the whole cell causes no second copies, and one dial a second at most.
 */
final class Pool {
  private static final int KEPT_CONNECTION_COUNT = 2;
  private static final long MAINTENANCE_INTERVAL = 100 * Clock.MILLISECOND;
  private static final long UNCONNECTED_MAINTENANCE_INTERVAL = 10 * Clock.MILLISECOND;
  private static final long DISCOVERY_INTERVAL = 20 * Clock.SECOND;
  private static final long SERVED_DIAL_INTERVAL = 2 * Clock.SECOND;
  /** No failover lasts this long. After it, the dials also look for a promoted standby member. */
  private static final long PROMOTION_SEARCH_DELAY = 3 * Clock.SECOND;
  /** A standby connection takes over only if it has received data within this interval. */
  private static final long MAX_STANDBY_SILENCE = Connection.LATE_INTERVAL + Connection.SILENCE_TIMEOUT;

  /** Receives the changes of a pool. */
  interface Listener {
    /** Called when the current connection may have changed. */
    void dispatchCalls();

    /** Called after a dial, if no configured endpoint will accept the client. */
    void rejectCalls(RejectedException cause);

    /** Called when the client has moved to a restored cell. */
    void handleCellReplacement();
  }

  private final Loop loop;
  private final Directory directory;
  private final Lineage lineage;
  private final Dialer dialer;
  private final Listener listener;
  private final List<Connection> connections = new ArrayList<>();
  private final Backoff dialBackoff = new Backoff(Clock.SECOND);
  private final long discoveryInterval = Clock.addJitter(DISCOVERY_INTERVAL);
  private Connection current;
  private boolean isDialing;
  private boolean isClosed;
  /** The earliest times of the next dial: without a connection, without a healthy one, and with one. */
  private long unconnectedDialAt;
  private long unservedDialAt;
  private long servedDialAt;
  private long servedAt = Clock.now();
  private String lastDialError = "no dial has ended";

  Pool(Loop loop, Directory directory, Lineage lineage, Dialer dialer, Listener listener) {
    this.loop = loop;
    this.directory = directory;
    this.lineage = lineage;
    this.dialer = dialer;
    this.listener = listener;
  }

  /** Returns the connection for new requests, or null. */
  Connection getCurrent() {
    return current != null && current.isUsable() ? current : null;
  }

  /** Returns another usable connection, or null. */
  Connection getStandby() {
    return connections.stream().filter(other -> other != current && other.isUsable()).findFirst().orElse(null);
  }

  String getLastDialError() {
    return lastDialError;
  }

  /** Maintains the pool now, and periodically until it is closed. */
  void runMaintenance() {
    maintain();
    if (!isClosed) {
      loop.schedule(current == null ? UNCONNECTED_MAINTENANCE_INTERVAL : MAINTENANCE_INTERVAL, this::runMaintenance);
    }
  }

  /** Avoids {@code connection} until its next health check. */
  void reportRefusal(Connection connection) {
    connection.hasRefused = true;
    loop.post(this::maintain);
  }

  void close() {
    isClosed = true;
    List.copyOf(connections).forEach(connection -> connection.close(new IOException("the client is closed")));
  }

  private void maintain() {
    if (isClosed) {
      return;
    }
    long now = Clock.now();
    checkConnections(now);
    selectCurrent(now);
    for (Connection connection : List.copyOf(connections)) {
      connection.expireExchanges(now);
      if (isServed(now) && connection.hasFailed(now)) {
        connection.abortExchanges(exchange -> !exchange.request.usesStandby, "the replica has failed its health check");
      }
    }
    closeSurplusConnection(now);
    maybeDial(now);
    listener.dispatchCalls();
  }

  private boolean isServed(long now) {
    return current != null && current.isHealthy(now);
  }

  private void checkConnections(long now) {
    boolean isCurrentSuspect = current != null && (!current.isHealthy(now) || current.isLate(now));
    for (Connection connection : List.copyOf(connections)) {
      boolean isSuspect = isCurrentSuspect || !connection.isHealthy(now) || connection.isLate(now);
      long interval = isSuspect ? Connection.LATE_INTERVAL : discoveryInterval;
      if (connection.isUsable() && !connection.isChecking() && now - connection.checkSentAt >= interval) {
        connection.checkHealth().whenComplete((identity, error) -> finishCheck(connection, error));
      }
    }
  }

  private void finishCheck(Connection connection, Throwable error) {
    if (error != null) {
      connection.close(error);
    } else if (!lineage.getCellId().equals(connection.identity.cellId())) {
      connection.close(new IOException("the endpoint now leads to another cell"));
    } else {
      lineage.adopt(connection.identity);
      directory.update(connection.endpoint, connection.identity);
      loop.post(this::maintain);
    }
  }

  private void selectCurrent(long now) {
    Comparator<Connection> order = Comparator.<Connection, Boolean>comparing(other -> !other.isHealthy(now))
        .thenComparing(other -> other.isSilent(now)).thenComparing(other -> other.endpoint, directory.getPreference());
    Connection best = connections.stream().filter(Connection::isUsable).min(order).orElse(null);
    if (best == null || getCurrent() == null) {
      current = best;
    } else if (best.isHealthy(now) && (current.isHealthy(now) || now - best.readAt < MAX_STANDBY_SILENCE)) {
      current = best;
    }
  }

  /** Keeps a standby connection that is healthy, in another zone, and preferred, in that order of importance. */
  private void closeSurplusConnection(long now) {
    if (connections.size() <= KEPT_CONNECTION_COUNT) {
      return;
    }
    Comparator<Connection> order = Comparator.<Connection, Boolean>comparing(other -> !other.isHealthy(now))
        .thenComparing(other -> other.isSilent(now)).thenComparing(other -> other.endpoint, getStandbyOrder());
    Connection worst = connections.stream().filter(other -> other != current).max(order).orElseThrow();
    boolean wasAvoided = worst.endpoint.isPrimary || worst.endpoint.isShedding;
    worst.close(new IOException("the client has moved to another replica"));
    if (wasAvoided) {
      worst.endpoint.retryAt = now + discoveryInterval;
    }
  }

  private Comparator<Endpoint> getStandbyOrder() {
    String zone = current == null ? "" : current.endpoint.zone;
    return Comparator.<Endpoint, Boolean>comparing(endpoint -> !endpoint.isGatewayOnly)
        .thenComparing(endpoint -> endpoint.zone.equals(zone)).thenComparing(directory.getPreference());
  }

  private void maybeDial(long now) {
    boolean isServed = isServed(now);
    servedAt = isServed ? now : servedAt;
    long dialAt = current == null ? unconnectedDialAt : isServed ? servedDialAt : unservedDialAt;
    if (isDialing || now < dialAt || connections.size() > KEPT_CONNECTION_COUNT) {
      return;
    }
    boolean usesStandbyMembers = now - servedAt > PROMOTION_SEARCH_DELAY
        || directory.listAll().stream().allMatch(endpoint -> endpoint.isStandbyMember);
    // A second connection to a silent endpoint can succeed, because a proxy may pass it to another replica.
    List<Endpoint> candidates = directory.listAll().stream()
        .filter(endpoint -> usesStandbyMembers || !endpoint.isStandbyMember)
        .filter(endpoint -> !isServed || endpoint.retryAt <= now)
        .filter(endpoint -> connections.stream()
            .noneMatch(open -> open.endpoint == endpoint && open.isUsable() && (isServed || !open.isSilent(now))))
        .toList();
    if (!isServed) {
      candidates.stream().min(directory.getRecoveryOrder()).ifPresent(this::dial);
      return;
    }
    servedDialAt = now + Clock.addJitter(SERVED_DIAL_INTERVAL);
    Comparator<Endpoint> preference = directory.getPreference();
    boolean needsStandby = connections.stream().noneMatch(other -> other != current && other.isHealthy(now));
    candidates.stream().min(preference).filter(best -> preference.compare(best, current.endpoint) < 0)
        .or(() -> candidates.stream().filter(endpoint -> needsStandby).min(getStandbyOrder()))
        .ifPresent(this::dial);
  }

  private void dial(Endpoint endpoint) {
    isDialing = true;
    String previousCellId = lineage.getCellId();
    dialer.dial(endpoint, isServed(Clock.now())).whenCompleteAsync((connection, error) -> {
      isDialing = false;
      if (error == null) {
        addConnection(connection, previousCellId);
      } else {
        recordDialFailure(endpoint, Futures.unwrap(error));
      }
      delayNextDial();
      maintain();
    }, loop.eventLoop);
  }

  private void delayNextDial() {
    long now = Clock.now();
    unconnectedDialAt = now + dialBackoff.drawDelay();
    unservedDialAt = now + Clock.addJitter(Clock.SECOND);
    servedDialAt = now + Clock.addJitter(SERVED_DIAL_INTERVAL);
  }

  private void addConnection(Connection connection, String previousCellId) {
    Endpoint endpoint = connection.endpoint;
    if (isClosed) {
      connection.close(new IOException("the client is closed"));
      return;
    }
    if (previousCellId != null && !previousCellId.equals(lineage.getCellId())) {
      List.copyOf(connections).forEach(other -> other.close(new IOException("a restored cell has replaced the cell")));
      directory.retainLearned(Set.of());
      directory.listConfigured().forEach(other -> other.isStandbyMember = false);
      listener.handleCellReplacement();
    }
    directory.listAll().forEach(other -> other.rejection = null);
    directory.update(endpoint, connection.identity);
    if (connection.identity.ready()) {
      endpoint.recordSuccess();
      dialBackoff.reset();
    } else {
      endpoint.recordFailure(Clock.now());
    }
    connections.add(connection);
    connection.onClose(() -> {
      connections.remove(connection);
      endpoint.recordFailure(Clock.now());
      // The delay spreads the handshakes of all clients of a replica that has crashed.
      servedDialAt = Clock.now() + Clock.addJitter(SERVED_DIAL_INTERVAL);
      loop.post(this::maintain);
    });
  }

  private void recordDialFailure(Endpoint endpoint, Throwable error) {
    lastDialError = endpoint.address + ": " + error.getMessage();
    endpoint.recordFailure(Clock.now());
    endpoint.rejection = error instanceof RejectedException rejection ? rejection : null;
    boolean isRejected = error instanceof FailedPreconditionException
        || endpoint.rejection != null && directory.listConfigured().stream().allMatch(other -> other.rejection != null);
    if (isRejected && getCurrent() == null) {
      listener.rejectCalls(endpoint.rejection);
    }
  }
}
