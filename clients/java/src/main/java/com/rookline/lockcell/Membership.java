package com.rookline.lockcell;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A worker's participation in its group during one session. */
final class Membership {
  private static final int MAX_BATCH_SIZE = 256;
  private static final int MAX_FAILURE_CHARACTERS = 256;
  /** The cell refuses reports while its disks are exhausted, which must delay no release for long. */
  private static final long REPORT_TIMEOUT = 5 * Clock.SECOND;

  final Lease lease;
  final Worker.Config config;

  private final Transport transport;
  /** By sequencer, each grant from its event until the cell has confirmed its release. */
  private final Map<Long, ShardTask> tasks = new HashMap<>();
  /** The tasks for which no thread could be started. */
  private final Set<ShardTask> unstartedTasks = new HashSet<>();
  /** By index, each preparation from its event until its grant or its cancellation. */
  private final Map<Integer, Preparation> preparations = new HashMap<>();
  private final Deque<ShardTask> unsentReleases = new ArrayDeque<>();
  private final Deque<Preparation> unsentPreparations = new ArrayDeque<>();
  private volatile long prepareTimeout = 30 * Clock.SECOND;
  private Watch watch;
  private int runningCount;
  private boolean isReleasing;
  private boolean isReporting;
  private boolean isLeaving;
  private boolean isStopped;

  private record Assignment(long revision, List<Grant> grants, List<Pending> preparations, long prepareTimeoutMs) {}

  private record Grant(int index, long sequencer, boolean revoked) {}

  private record Pending(int index, long revision) {}

  private Membership(Transport transport, Worker.Config config, Lease lease) {
    this.transport = transport;
    this.config = config;
    this.lease = lease;
  }

  /** Creates a session and joins the group. One call of {@link #serve} must follow. */
  static Membership join(Transport transport, Worker.Config config) throws InterruptedException {
    Lease lease = Futures.await(Lease.create(transport, config.getName(), config.lease()));
    Membership membership = new Membership(transport, config, lease);
    lease.addListener(state -> membership.applyLeaseState());
    try {
      membership.openWatch(); // A shard that the cell granted before the watch is open would be unserved until then.
      Futures.await(lease.mutate(membership.createPost("group-workers", config.joinFields()), transport.timeout));
      return membership;
    } catch (InterruptedException | RuntimeException error) {
      membership.closeWatch();
      membership.closeSession();
      throw error;
    }
  }

  /** Runs handlers until the membership ends. The session is closed after every handler has returned. */
  void serve() throws InterruptedException {
    try {
      while (!hasFinished()) {
        followEvents();
      }
    } catch (NotFoundException | SessionExpiredException noWorker) {
      Loop.LOGGER.log(System.Logger.Level.DEBUG, "the session is no worker any more: {0}", noWorker);
    } catch (PermissionDeniedException denied) {
      // A restored cell, which has ended the session, can lack the worker's access rule for a while.
      if (!lease.hasEnded()) {
        throw denied;
      }
    } finally {
      synchronized (this) {
        stop();
        Clock.waitUntil(this, () -> runningCount == 0, Clock.FOREVER);
      }
      closeSession().join();
    }
  }

  /** May be repeated. The cell keeps a session through an outage, and counts its expiry as a crash. */
  CompletableFuture<Void> closeSession() {
    return lease.close(transport.timeout);
  }

  /** Makes the cell revoke every shard, after it has chosen the next owner. */
  synchronized void leave() {
    sendLeave();
    applyLeaseState();
  }

  long getPrepareTimeout() {
    return prepareTimeout;
  }

  Preparation startPreparation(int index, long revision) {
    return new Preparation(index, revision, config.preparer(), transport.loop.blockingTasks);
  }

  CompletableFuture<Response> reportFailure(ShardTask task, String message) {
    Map<String, Object> fields = new HashMap<>(task.encodeGrant());
    fields.put("message", sanitizeFailure(message));
    return lease.mutate(createPost("shard-failures", fields), REPORT_TIMEOUT);
  }

  /** Returns printable text of at most 256 bytes. */
  static String sanitizeFailure(String message) {
    String text = message.substring(0, Math.min(message.length(), MAX_FAILURE_CHARACTERS));
    text = text.replaceAll("[\\p{C}\\p{Z}]", " ");
    while (Encoding.encodeUtf8(text).length > MAX_FAILURE_CHARACTERS) {
      text = text.substring(0, text.offsetByCodePoints(text.length(), -1));
    }
    return text;
  }

  private Request createPost(String route, Map<String, ?> fields) {
    Map<String, Object> body = new HashMap<>(fields);
    body.put("session_id", Long.toString(lease.sessionId));
    return new Request("POST", route, config.path()).setJson(body);
  }

  private Request createWorkerRequest(String method) {
    return new Request(method, "group-workers", config.path()).addParameter("session_id", lease.sessionId);
  }

  /** Returns whether the session can be closed, which releases every shard. */
  private synchronized boolean hasFinished() {
    return isStopped && runningCount == 0 || lease.hasEnded();
  }

  private Watch openWatch() throws InterruptedException {
    synchronized (this) {
      if (watch != null) {
        return watch;
      }
    }
    Watch opened = Watch.open(transport, config.path() + "/workers/" + lease.sessionId, WatchOption.locks());
    synchronized (this) {
      watch = opened;
    }
    return opened;
  }

  private synchronized void closeWatch() {
    if (watch != null) {
      watch.close();
      watch = null;
    }
  }

  /** Reads the worker's grants, and then applies the events that follow the read. */
  private void followEvents() throws InterruptedException {
    try {
      Watch events = openWatch();
      Assignment assignment =
          Futures.await(lease.send(createWorkerRequest("GET"), transport.timeout)).parseJson(Assignment.class);
      applyAssignment(assignment);
      while (!hasFinished()) {
        startTasks();
        events.takeAll(Clock.SECOND).stream().filter(event -> event.revision() > assignment.revision())
            .forEach(this::applyEvent);
      }
    } catch (HistoryCompactedException | UnavailableException | UnauthenticatedException interrupted) {
      synchronized (this) {
        Clock.waitUntil(this, this::hasFinished, Clock.addJitter(100 * Clock.MILLISECOND));
      }
    } finally {
      closeWatch();
    }
  }

  private synchronized void applyAssignment(Assignment assignment) {
    if (assignment.prepareTimeoutMs() > 0) {
      prepareTimeout = assignment.prepareTimeoutMs() * Clock.MILLISECOND;
    }
    Set<Long> sequencers = assignment.grants().stream().map(Grant::sequencer).collect(Collectors.toSet());
    tasks.values().stream().filter(task -> !sequencers.contains(task.sequencer)).toList().forEach(this::revoke);
    assignment.grants().forEach(this::applyGrant);
    Set<Integer> indexes = assignment.preparations().stream().map(Pending::index).collect(Collectors.toSet());
    preparations.keySet().stream().filter(index -> !indexes.contains(index)).toList().forEach(this::cancelPreparation);
    assignment.preparations().forEach(this::applyPreparation);
  }

  private synchronized void applyEvent(Event event) {
    switch (event.type()) {
      case "worker_left" -> stop();
      case "shard_prepare" -> applyPreparation(new Pending(event.shardIndex(), event.revision()));
      case "shard_prepare_cancelled" -> cancelPreparation(event.shardIndex());
      case "shard_granted" -> applyGrant(new Grant(event.shardIndex(), event.sequencer(), false));
      case "shard_revoked" -> applyGrant(new Grant(event.shardIndex(), event.sequencer(), true));
      default -> Loop.LOGGER.log(System.Logger.Level.TRACE, "ignored {0}", event);
    }
  }

  private void applyPreparation(Pending pending) {
    Preparation known = preparations.get(pending.index());
    if (isStopped || known != null && known.revision == pending.revision()) {
      return;
    }
    cancelPreparation(pending.index());
    Preparation preparation = startPreparation(pending.index(), pending.revision());
    preparations.put(pending.index(), preparation);
    preparation.result.whenComplete((value, error) -> queuePreparations(List.of(preparation)));
  }

  private void cancelPreparation(int index) {
    Preparation preparation = preparations.remove(index);
    if (preparation != null) {
      preparation.cancel();
    }
  }

  private void applyGrant(Grant grant) {
    ShardTask task = tasks.get(grant.sequencer());
    if (task == null) {
      task = new ShardTask(this, grant.index(), grant.sequencer(), preparations.remove(grant.index()));
      tasks.put(task.sequencer, task);
      unstartedTasks.add(task);
    }
    if (grant.revoked() || isStopped) {
      revoke(task);
    }
  }

  private void revoke(ShardTask task) {
    task.runner.revoke();
    if (unstartedTasks.remove(task)) {
      task.cancelPreparation();
      unsentReleases.add(task);
      sendReleases();
    }
  }

  /** Holds the monitor for one thread at a time, because the event loop needs it too. */
  private void startTasks() {
    List<ShardTask> candidates;
    synchronized (this) {
      candidates = List.copyOf(unstartedTasks);
    }
    candidates.forEach(this::startTask);
  }

  private synchronized void startTask(ShardTask task) {
    if (!unstartedTasks.contains(task)) {
      return;
    }
    Thread thread = new Thread(() -> runTask(task), "lockcell shard " + task.index);
    thread.setDaemon(true);
    try {
      thread.start();
      unstartedTasks.remove(task);
      runningCount++;
    } catch (OutOfMemoryError threadLimit) {
      task.reportFailure("the handler was not started: " + threadLimit);
    }
  }

  private void runTask(ShardTask task) {
    try {
      task.run();
    } finally {
      synchronized (this) {
        runningCount--;
        unsentReleases.add(task);
        sendReleases();
        notifyIfFinished();
      }
    }
  }

  private synchronized void applyLeaseState() {
    SessionState state = lease.getState();
    if (state != SessionState.SAFE && (state != SessionState.JEOPARDY || isLeaving)) {
      stop();
    }
    tasks.values().forEach(task -> task.runner.update());
  }

  /** Stops every handler now. Each shard is still released when its handler has returned. */
  private synchronized void stop() {
    if (!isStopped) {
      isStopped = true;
      List.copyOf(tasks.values()).forEach(this::revoke);
      List.copyOf(preparations.keySet()).forEach(this::cancelPreparation);
      if (!hasFinished()) {
        sendLeave();
      }
    }
    notifyIfFinished();
  }

  private void notifyIfFinished() {
    if (hasFinished()) {
      closeWatch();
      notifyAll();
    }
  }

  private void sendLeave() {
    if (!isLeaving) {
      isLeaving = true;
      lease.mutate(createWorkerRequest("DELETE"), Clock.FOREVER).whenComplete((response, error) -> stopAfter(error));
    }
  }

  /** If the cell has refused a request, the close of the session releases the shards instead. */
  private synchronized void stopAfter(Throwable error) {
    if (error != null && !hasFinished()) {
      Loop.LOGGER.log(System.Logger.Level.WARNING, "a request in group {0} failed: {1}", config.path(), error);
      stop();
    }
  }

  private void sendReleases() {
    if (isReleasing || unsentReleases.isEmpty() || hasFinished()) {
      return;
    }
    isReleasing = true;
    List<ShardTask> batch = takeBatch(unsentReleases);
    Request request =
        createPost("shard-releases", Map.of("grants", batch.stream().map(ShardTask::encodeGrant).toList()));
    lease.mutate(request.setLane(Request.Lane.RELEASE), Clock.FOREVER).whenCompleteAsync((response, error) -> {
      synchronized (this) {
        isReleasing = false;
        batch.forEach(task -> tasks.remove(task.sequencer));
        stopAfter(error);
        sendReleases();
      }
    }, transport.loop.callbacks);
  }

  /** Reports those of {@code finished} that the cell still awaits. */
  private synchronized void queuePreparations(List<Preparation> finished) {
    finished.stream().filter(item -> preparations.get(item.index) == item).forEach(unsentPreparations::add);
    if (isReporting || unsentPreparations.isEmpty() || hasFinished()) {
      return;
    }
    isReporting = true;
    List<Preparation> batch = takeBatch(unsentPreparations);
    List<Map<String, Object>> reports = batch.stream().map(item -> Map.<String, Object>of("index", item.index,
        "revision", Long.toString(item.revision), "failure", sanitizeFailure(Objects.toString(item.getFailure(), ""))))
        .toList();
    lease.mutate(createPost("shard-preparations", Map.of("preparations", reports)), transport.timeout)
        .whenCompleteAsync((response, error) -> {
          boolean isUnanswered = Lease.isTransient(Futures.unwrap(error));
          synchronized (this) {
            isReporting = false;
            stopAfter(isUnanswered ? null : error);
            queuePreparations(isUnanswered ? batch : List.of());
          }
        }, transport.loop.callbacks);
  }

  private static <T> List<T> takeBatch(Deque<T> items) {
    return Stream.generate(items::remove).limit(Math.min(items.size(), MAX_BATCH_SIZE)).toList();
  }
}
