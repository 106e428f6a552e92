package com.rookline.lockcell;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A client of one cell. An application needs only one.
 *
 * <p>Each call is retried, on any replica, until the client's timeout, and each mutation takes effect at most once. An
 * error is a {@link LockcellException}. An interrupt, or the cancellation of a future, ends only the wait for a
 * mutation, which may still take effect. Futures are completed on a thread pool of the client, so their dependent
 * stages cannot delay a renewal.
 *
 * <pre>{@code
 * try (Client client = Client.builder().build();
 *     Session session = client.createSession("worker-17");
 *     Lock lock = session.acquire("/shards/7")) {
 *   client.put("/state/7", "booked", WriteOption.fence(lock));
 * }
 * }</pre>
 */
public final class Client implements AutoCloseable {
  private static final long SESSION_CLOSE_TIMEOUT = 2 * Clock.SECOND;

  /** The settings of a client. The environment variables {@code LOCKCELL_*} supply the defaults. */
  public static final class Builder {
    private static final String DEFAULT_ENDPOINTS =
        "127.0.0.1:7501,127.0.0.1:7502,127.0.0.1:7503,127.0.0.1:7504,127.0.0.1:7505";

    private final Map<String, String> environment;
    private List<String> endpoints;
    private Credentials credentials;
    private String zone;
    private Duration timeout = Duration.ofSeconds(30);
    private boolean usesDiscovery = true;
    private boolean isInsecure;

    Builder(Map<String, String> environment) {
      this.environment = environment;
      endpoints = List.of(getVariable("HTTP_ENDPOINTS").orElse(DEFAULT_ENDPOINTS).split(","));
      zone = getVariable("ZONE").orElse("");
    }

    /**
     * Sets the {@code --listen-http} addresses of the voters, as HOST:PORT. The default is
     * {@code LOCKCELL_HTTP_ENDPOINTS}, or else the addresses of {@code lockcell dev}.
     */
    public Builder endpoints(List<String> addresses) {
      endpoints = List.copyOf(addresses);
      return this;
    }

    /**
     * Uses TLS. The default is the files in {@code LOCKCELL_TLS_CA}, {@code LOCKCELL_TLS_CERT} and
     * {@code LOCKCELL_TLS_KEY}, if those are set.
     */
    public Builder credentials(Credentials files) {
      credentials = Objects.requireNonNull(files, "files");
      return this;
    }

    /** Prefers the members of the zone {@code name}. The default is {@code LOCKCELL_ZONE}. */
    public Builder zone(String name) {
      zone = Objects.requireNonNull(name, "name");
      return this;
    }

    /** Sets for how long a call is retried. The default is 30 s. */
    public Builder timeout(Duration duration) {
      if (duration.isNegative() || duration.isZero()) {
        throw new IllegalArgumentException("timeout is " + duration + ", expected a positive duration");
      }
      timeout = duration;
      return this;
    }

    /** With false, uses only the configured endpoints. By default the client moves to the cell's gateways. */
    public Builder discovery(boolean isEnabled) {
      usesDiscovery = isEnabled;
      return this;
    }

    /** With true, permits a cell without TLS that another local user runs. */
    public Builder insecure(boolean isPermitted) {
      isInsecure = isPermitted;
      return this;
    }

    /**
     * Creates the client, which starts to connect in the background.
     *
     * @throws UncheckedIOException if a TLS file that the environment names is unreadable or invalid
     */
    public Client build() {
      Credentials files = credentials == null ? loadDefaultCredentials() : credentials;
      Directory directory = new Directory(endpoints, files != null, usesDiscovery, zone);
      return new Client(new Transport(directory, files, isInsecure, Clock.toNanos("timeout", timeout)));
    }

    private Optional<String> getVariable(String suffix) {
      return Optional.ofNullable(environment.get("LOCKCELL_" + suffix)).filter(value -> !value.isEmpty());
    }

    private Credentials loadDefaultCredentials() {
      List<Path> paths =
          Stream.of("TLS_CA", "TLS_CERT", "TLS_KEY").flatMap(name -> getVariable(name).stream()).map(Path::of).toList();
      if (paths.isEmpty()) {
        return null;
      }
      if (paths.size() < 3) {
        throw new IllegalArgumentException(
            "set all of LOCKCELL_TLS_CA, LOCKCELL_TLS_CERT and LOCKCELL_TLS_KEY, or none");
      }
      try {
        return new Credentials(paths.get(0), paths.get(1), paths.get(2));
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }

  private record DirectoryPage(List<Listing.Entry> entries, long revision, String nextPageToken) {}

  final Transport transport;

  private final Writer writer;
  private final Set<Lease> leases = ConcurrentHashMap.newKeySet();
  private final Set<Participant> participants = ConcurrentHashMap.newKeySet();

  private Client(Transport transport) {
    this.transport = transport;
    writer = new Writer(transport);
  }

  /** Returns the default settings. */
  public static Builder builder() {
    return new Builder(System.getenv());
  }

  /**
   * Reads a file. The read is linearizable.
   *
   * @throws NotFoundException if the file does not exist
   */
  public FileContent get(String path) throws InterruptedException {
    return Futures.await(startGet(path, null));
  }

  /** Is like {@link #get}. */
  public CompletableFuture<FileContent> getAsync(String path) {
    return transport.loop.expose(startGet(path, null));
  }

  /** Reads up to 128 files at one revision. An absent file is no error. */
  public Snapshot getFiles(Collection<String> paths) throws InterruptedException {
    return Futures.await(getFilesAsync(paths));
  }

  /** Is like {@link #getFiles}. */
  public CompletableFuture<Snapshot> getFilesAsync(Collection<String> paths) {
    return startGetFiles(paths, null);
  }

  /** {@code point} may be null, as in {@link #startList} and {@link #startGet}. */
  CompletableFuture<Snapshot> startGetFiles(Collection<String> paths, Point point) {
    Instant startTime = Instant.now();
    Request request =
        new Request("POST", "/v1/reads").addParameter("at", point).setJson(Map.of("paths", List.copyOf(paths)));
    return transport.loop.expose(transport.send(request).thenApplyAsync(response -> {
      FileUpdate update = response.parseJson(FileUpdate.class);
      Map<String, FileContent> files = new LinkedHashMap<>();
      update.applyTo(files);
      return new Snapshot(Collections.unmodifiableMap(files), update.revision(), startTime);
    }, transport.loop.callbacks));
  }

  /** Lists a directory. Each page of 1,000 entries is read at its own revision. */
  public Listing list(String path) throws InterruptedException {
    return Futures.await(listAsync(path));
  }

  /** Is like {@link #list}. */
  public CompletableFuture<Listing> listAsync(String path) {
    return startList(path, null);
  }

  CompletableFuture<Listing> startList(String path, Point point) {
    List<DirectoryPage> pages = new ArrayList<>();
    Supplier<Request> createRequest = () -> new Request("GET", "directories", path)
        .addParameter("at", point == null || pages.isEmpty() ? point : pages.get(0).revision());
    return transport.loop.expose(transport.readPages(createRequest, response -> {
      DirectoryPage page = response.parseJson(DirectoryPage.class);
      pages.add(page);
      return page.nextPageToken();
    }).thenApply(ignored ->
        new Listing(pages.stream().flatMap(page -> page.entries().stream()).toList(), pages.get(0).revision())));
  }

  /** Creates or replaces a file of up to 256 KiB, and returns the revision of the change. */
  public long put(String path, byte[] content, WriteOption... options) throws InterruptedException {
    return Futures.await(startChange("PUT", path, content.clone(), options));
  }

  /** Writes {@code text} as UTF-8. */
  public long put(String path, String text, WriteOption... options) throws InterruptedException {
    return Futures.await(startChange("PUT", path, Encoding.encodeUtf8(text), options));
  }

  /** Is like {@link #put(String, byte[], WriteOption...)}. Concurrent mutations can take effect in any order. */
  public CompletableFuture<Long> putAsync(String path, byte[] content, WriteOption... options) {
    return transport.loop.expose(startChange("PUT", path, content.clone(), options));
  }

  /**
   * Deletes a file, and returns the revision of the change.
   *
   * @throws NotFoundException if the file does not exist
   */
  public long delete(String path, WriteOption... options) throws InterruptedException {
    return Futures.await(startChange("DELETE", path, new byte[0], options));
  }

  /** Is like {@link #delete}. */
  public CompletableFuture<Long> deleteAsync(String path, WriteOption... options) {
    return transport.loop.expose(startChange("DELETE", path, new byte[0], options));
  }

  /** Applies all changes of {@code transaction} if all its conditions hold, and returns their revision. */
  public long commit(Transaction transaction) throws InterruptedException {
    return Futures.await(commitAsync(transaction));
  }

  /** Is like {@link #commit}. */
  public CompletableFuture<Long> commitAsync(Transaction transaction) {
    return transport.loop.expose(transaction.send(writer).thenApply(Response::parseRevision));
  }

  /** Returns the calls that read and restore earlier versions of files. */
  public History getHistory() {
    return new History(this);
  }

  /** Returns a watch that reports every change at {@code path} after this call. */
  public Watch watch(String path, WatchOption... options) throws InterruptedException {
    return Watch.open(transport, path, options);
  }

  /** Reads the subtree at {@code path}, and returns a copy that follows it. */
  public Mirror mirror(String path) throws InterruptedException {
    return Mirror.open(transport, path);
  }

  /** Creates a session with a lease of 12 s. Operators see its {@code name}. */
  public Session createSession(String name) throws InterruptedException {
    return createSession(name, Lease.DEFAULT_DURATION);
  }

  /** Creates a session that loses its locks if this process is gone for {@code lease}, which is 1 to 60 s. */
  public Session createSession(String name, Duration lease) throws InterruptedException {
    return Futures.await(createSessionAsync(name, lease));
  }

  /** Is like {@link #createSession(String, Duration)}. */
  public CompletableFuture<Session> createSessionAsync(String name, Duration lease) {
    CompletableFuture<Session> created = Lease.create(transport, name, lease).thenApply(started -> {
      leases.add(started);
      started.addListener(state -> {
        if (started.hasEnded()) {
          leases.remove(started);
        }
      });
      return new Session(transport, started);
    });
    return Futures.detach(created, transport.loop.callbacks, session -> session.lease.close(transport.timeout));
  }

  /** Returns the holders and the waiters of a lock. The holder of an election's lock is its leader. */
  public LockInfo getLock(String path) throws InterruptedException {
    return Futures.await(transport.send(new Request("GET", "locks", path))).parseJson(LockInfo.class);
  }

  /** Returns whether {@code fence} is a current grant of its lock. */
  public boolean isCurrent(Fence fence) throws InterruptedException {
    Request request = new Request("GET", "locks", fence.path()).addParameter("sequencer", fence.sequencer());
    try {
      Futures.await(transport.send(request));
      return true;
    } catch (StaleSequencerException stale) {
      return false;
    }
  }

  /** Campaigns on the lock at {@code path} with a lease of 12 s, and publishes {@code value} while it leads. */
  public Election joinElection(String path, String value, Handler<Ownership> handler) {
    return joinElection(path, value, Lease.DEFAULT_DURATION, handler);
  }

  /** Is like {@link #joinElection(String, String, Handler)}. A crashed leader is replaced after {@code lease}. */
  public Election joinElection(String path, String value, Duration lease, Handler<Ownership> handler) {
    return startParticipant(new Election(transport, path, value, lease, handler), "lockcell election " + path);
  }

  /** Creates a group of {@code shardCount} shards. */
  public void createGroup(String path, int shardCount, GroupOption... options) throws InterruptedException {
    changeGroup(new Request("POST", "groups", path).setJson(GroupOption.encodeAll(shardCount, options)));
  }

  /** Sets the number of shards of a group, and the given settings. */
  public void configureGroup(String path, int shardCount, GroupOption... options) throws InterruptedException {
    changeGroup(new Request("PATCH", "groups", path).setJson(GroupOption.encodeAll(shardCount, options)));
  }

  /** Deletes a group that has no worker. */
  public void deleteGroup(String path) throws InterruptedException {
    changeGroup(new Request("DELETE", "groups", path));
  }

  /** Returns the default settings of a worker of the group at {@code path}. */
  public Worker.Builder newWorker(String path) {
    return new Worker.Builder(this, path);
  }

  /** Reads the owners of the shards of the group at {@code path}, and returns a table that follows them. */
  public ShardTable openShardTable(String path) throws InterruptedException {
    return ShardTable.open(transport, path);
  }

  /**
   * Drains the workers and leaves the elections, for at most the client's timeout. It then closes the sessions and the
   * connections, and ends the calls in progress.
   */
  @Override
  public void close() {
    participants.forEach(Participant::requestStop);
    joinAll(participants.stream().map(participant -> participant.termination), transport.timeout);
    joinAll(Stream.concat(leases.stream().map(lease -> lease.close(SESSION_CLOSE_TIMEOUT)), Stream.of(writer.close())),
        transport.timeout);
    transport.close();
  }

  <T extends Participant> T startParticipant(T participant, String threadName) {
    participants.add(participant);
    participant.termination.whenComplete((ignored, error) -> participants.remove(participant));
    participant.start(threadName);
    return participant;
  }

  private static void joinAll(Stream<CompletableFuture<Void>> futures, long timeout) {
    CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .orTimeout(timeout, TimeUnit.NANOSECONDS).exceptionally(error -> null).join();
  }

  CompletableFuture<FileContent> startGet(String path, Point point) {
    return transport.send(new Request("GET", "files", path).addParameter("at", point)).thenApply(response ->
        new FileContent(response.body(), Long.parseLong(response.headers().get("etag").toString().replace("\"", ""))));
  }

  private CompletableFuture<Long> startChange(String method, String path, byte[] content, WriteOption... options) {
    Request request = new Request(method, "files", path);
    request.body = content;
    return writer.send(request, WriteOption.applyAll(request, options)).thenApply(Response::parseRevision);
  }

  private void changeGroup(Request request) throws InterruptedException {
    Futures.await(writer.send(request, null));
  }
}
