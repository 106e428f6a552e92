package com.rookline.lockcell;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Executes the commands of test/conformance, which go_adapter_test.go defines there. */
final class ConformanceAdapter {
  private final Map<String, Object> objects = new ConcurrentHashMap<>();
  private final Map<String, Future<Lock>> pendingLocks = new HashMap<>();
  private final SortedMap<Integer, Object> running = Collections.synchronizedSortedMap(new TreeMap<>());
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private Client client;

  public static void main(String[] arguments) throws Exception {
    ConformanceAdapter adapter = new ConformanceAdapter();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String reply;
      try {
        reply = adapter.execute(line.split("\t")).stream().map(value -> "\t" + value).collect(Collectors.joining());
        reply = "ok" + reply;
      } catch (LockcellException error) {
        reply = "error\t" + error.getCode();
      }
      System.out.write((reply + "\n").getBytes(StandardCharsets.UTF_8));
      System.out.flush();
    }
    System.exit(0);
  }

  private List<?> execute(String[] words) throws Exception {
    switch (words[0]) {
      case "connect" -> connect(parseMillis(words[1]));
      case "close_session", "release", "drain" -> get(words[1], AutoCloseable.class).close();
      case "start_acquire" -> pendingLocks.put(words[1], executor.submit(() -> acquire(words)));
      case "watch" -> objects.put(words[1], client.watch(words[2], parseWatchOptions(words)));
      case "mirror" -> objects.put(words[1], client.mirror(words[2]));
      case "create_group" -> client.createGroup(words[1], Integer.parseInt(words[2]),
          GroupOption.startDelay(Duration.ZERO), GroupOption.rebalanceDelay(Duration.ZERO));
      case "resize_group" -> client.configureGroup(words[1], Integer.parseInt(words[2]));
      case "join_group" -> objects.put(words[1],
          client.newWorker(words[2]).name(words[1]).lease(parseMillis(words[3])).join(this::serve));
      case "open_table" -> objects.put(words[1], client.openShardTable(words[2]));
      default -> {
        return executeWithResult(words);
      }
    }
    return List.of();
  }

  private List<?> executeWithResult(String[] words) throws Exception {
    return switch (words[0]) {
      case "put" -> List.of(client.put(words[1], words[2], parseWriteOptions(words, 3)));
      case "get" -> describeFile(client.get(words[1]));
      case "delete" -> List.of(client.delete(words[1], parseWriteOptions(words, 2)));
      case "list" -> describeListing(client.list(words[1]));
      case "get_files" -> describeSnapshot(client.getFiles(List.of(words).subList(1, words.length)));
      case "move" -> List.of(client.commit(
          new Transaction().requireExists(words[1]).requireAbsent(words[2]).delete(words[1]).put(words[2], words[3])));
      case "create_session" -> List.of(store(words[1], client.createSession("", parseMillis(words[2]))).getId());
      case "get_state" -> List.of(get(words[1], Session.class).getState().name().toLowerCase(Locale.ROOT));
      case "acquire" -> List.of(store(words[1], acquire(words)).sequencer());
      case "finish_acquire" -> List.of(store(words[1], pendingLocks.get(words[1]).get()).sequencer());
      case "is_valid" -> List.of(get(words[1], Lock.class).isValid());
      case "check_sequencer" -> List.of(client.isCurrent(Fence.of(words[1], Long.parseLong(words[2]))));
      case "get_lock" -> describeLock(client.getLock(words[1]));
      case "next_event" -> describeEvent(get(words[1], Watch.class).take());
      case "read_mirror" -> describeSnapshot(get(words[1], Mirror.class).read());
      case "read_cached" -> describeSnapshot(get(words[1], Mirror.class).readCached());
      case "list_running" -> List.copyOf(running.values());
      case "get_owner" -> get(words[1], ShardTable.class).getOwner(Integer.parseInt(words[2]))
          .<List<?>>map(owner -> List.of(owner.workerName(), owner.sequencer(), owner.sessionId())).orElse(List.of());
      default -> executeOnHistory(client.getHistory(), words);
    };
  }

  private static List<?> executeOnHistory(History history, String[] words) throws InterruptedException {
    HistoryOption[] options = Stream.of(words).flatMap(word -> Stream.ofNullable(
        Map.of("recursive", HistoryOption.recursive(), "dry_run", HistoryOption.dryRun()).get(word)))
        .toArray(HistoryOption[]::new);
    return switch (words[0]) {
      case "get_at" -> describeFile(history.get(words[1], parsePoint(words[2])));
      case "list_at" -> describeListing(history.list(words[1], parsePoint(words[2])));
      case "get_files_at" ->
          describeSnapshot(history.getFiles(List.of(words).subList(2, words.length), parsePoint(words[1])));
      case "list_versions" -> history.listVersions(words[1], Integer.MAX_VALUE, options).stream()
          .map(version -> version.path() + ":" + (version.isDeleted() ? "deleted" : version.size())).toList();
      case "list_changes" -> describeChanges(history.listChanges(words[1], parsePoint(words[2]), options));
      case "revert" -> describeChanges(history.revert(words[1], parsePoint(words[2]), options).changes());
      default -> throw new IllegalArgumentException("unknown command " + words[0]);
    };
  }

  private static Point parsePoint(String text) {
    if (text.matches("\\d+")) {
      return Point.ofRevision(Long.parseLong(text));
    }
    if (text.endsWith("Z")) {
      return Point.ofTime(Instant.parse(text));
    }
    return text.endsWith("s") ? Point.ofAge(Duration.parse("PT" + text)) : Point.ofText(text);
  }

  private static List<?> describeChanges(List<History.Change> changes) {
    return changes.stream().map(change -> change.action() + ":" + change.path()).toList();
  }

  private static List<?> describeListing(Listing listing) {
    return listing.entries().stream().map(entry -> entry.name() + (entry.isDirectory() ? "/" : "")).toList();
  }

  private void connect(Duration timeout) {
    client = Client.builder().timeout(timeout).build();
  }

  private <T> T get(String name, Class<T> type) {
    return type.cast(objects.get(name));
  }

  private <T> T store(String name, T object) {
    objects.put(name, object);
    return object;
  }

  private static Duration parseMillis(String text) {
    return Duration.ofMillis(Long.parseLong(text));
  }

  private static Map<String, String> parseOptions(String[] words, int start) {
    return Arrays.stream(words, start, words.length).map(word -> word.split("=", 2))
        .collect(Collectors.toMap(parts -> parts[0], parts -> parts[parts.length - 1]));
  }

  private WriteOption[] parseWriteOptions(String[] words, int start) {
    return parseOptions(words, start).entrySet().stream().map(option -> switch (option.getKey()) {
      case "if_absent" -> WriteOption.ifAbsent();
      case "if_revision" -> WriteOption.ifRevision(Long.parseLong(option.getValue()));
      case "fence" -> WriteOption.fence(get(option.getValue(), Lock.class));
      case "ephemeral" -> WriteOption.ephemeral(get(option.getValue(), Session.class));
      default -> WriteOption.requestId(option.getValue());
    }).toArray(WriteOption[]::new);
  }

  private static WatchOption[] parseWatchOptions(String[] words) {
    Stream<WatchOption> options = parseOptions(words, 3).entrySet().stream().map(option ->
        option.getKey().equals("locks") ? WatchOption.locks()
            : WatchOption.afterRevision(Long.parseLong(option.getValue())));
    return Stream.concat(Stream.of(WatchOption.recursive()), options).toArray(WatchOption[]::new);
  }

  private Lock acquire(String[] words) throws InterruptedException {
    Map<String, String> options = parseOptions(words, 4);
    LockOption value = LockOption.value(options.getOrDefault("value", ""));
    LockOption[] lockOptions =
        options.containsKey("shared") ? new LockOption[] {value, LockOption.shared()} : new LockOption[] {value};
    Session session = get(words[2], Session.class);
    if (!options.containsKey("timeout")) {
      return session.acquire(words[3], lockOptions);
    }
    return session.tryAcquire(words[3], parseMillis(options.get("timeout")), lockOptions)
        .orElseThrow(() -> new LockHeldException("the lock was not granted"));
  }

  private void serve(Shard shard) throws InterruptedException {
    if (running.putIfAbsent(shard.index(), shard.sequencer()) != null) {
      running.put(-1, "overlap");
    }
    shard.waitUntilStopped(Duration.ofDays(1));
    running.remove(shard.index());
  }

  private static List<?> describeFile(FileContent file) {
    return List.of(file.asText(), file.revision());
  }

  private static List<?> describeEvent(Event event) {
    return List.of(event.type(), event.path(), event.revision());
  }

  private static List<?> describeLock(LockInfo lock) {
    return Stream.concat(Stream.of(lock.waiterCount()), lock.holders().stream().map(LockInfo.Holder::value)).toList();
  }

  private static List<?> describeSnapshot(Snapshot snapshot) {
    return new TreeMap<>(snapshot.files()).entrySet().stream()
        .map(file -> file.getKey() + "=" + file.getValue().asText()).toList();
  }
}
