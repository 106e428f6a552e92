package com.rookline.lockcell;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/**
 * What the conformance suite does not cover, on a real cell. {@code go test ./test/languages} starts that cell and runs
 * these tests.
 */
@Timeout(120)
@EnabledIfEnvironmentVariable(named = "LOCKCELL_HTTP_ENDPOINTS", matches = ".+")
final class CellTest {
  private static final Duration LEASE = Duration.ofSeconds(60);
  private static final GroupOption[] NO_DELAYS =
      {GroupOption.startDelay(Duration.ZERO), GroupOption.rebalanceDelay(Duration.ZERO)};

  private final Client client = Client.builder().timeout(Waiting.LONG_TIMEOUT).build();
  private final String root = "/" + Encoding.generateToken();

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void cancelledOrInterruptedAcquireLeavesNoClaim() throws Exception {
    Session waiter = client.createSession("waiter", LEASE);
    Lock held = client.createSession("holder", LEASE).acquire(root);
    CompletableFuture<Lock> cancelled = waiter.acquireAsync(root);
    Waiting.waitUntil(() -> client.getLock(root).waiterCount() == 1);
    cancelled.cancel(true);
    Waiting.waitUntil(() -> client.getLock(root).waiterCount() == 0);
    held.close();

    for (int index = 0; index < 50; index++) {
      Thread.currentThread().interrupt();
      try (Lock granted = waiter.acquire(root)) {
        assertTrue(Thread.interrupted() && granted.isValid());
      } catch (InterruptedException interrupted) {
        assertFalse(Thread.interrupted());
      }
    }
    Waiting.waitUntil(() -> client.getLock(root).holders().isEmpty());
    assertTrue(waiter.acquire(root).sequencer() > held.sequencer());
  }

  @Test
  void moreLockWaitsThanStreamsAreGranted() throws Exception {
    Session holder = client.createSession("holder", LEASE);
    Session waiter = client.createSession("waiter", LEASE);
    List<String> paths = IntStream.range(0, 300).mapToObj(index -> root + "/" + index).toList();
    paths.stream().map(path -> holder.acquireAsync(path)).toList().forEach(CompletableFuture::join);
    List<CompletableFuture<Lock>> waits = paths.stream().map(path -> waiter.acquireAsync(path)).toList();
    Waiting.waitUntil(() -> client.getLock(paths.get(paths.size() - 1)).waiterCount() == 1);
    holder.close();
    waits.forEach(wait -> assertTrue(wait.join().isValid()));
  }

  @Test
  void slowReaderOfAWatchMissesNoEvent() throws Exception {
    int fileCount = 12_000;
    try (Watch watch = client.watch(root, WatchOption.recursive())) {
      for (int first = 0; first < fileCount; first += 100) {
        Transaction transaction = new Transaction();
        IntStream.range(first, first + 100).forEach(index -> transaction.put(root + "/" + index, ""));
        client.commit(transaction);
      }
      for (int index = 0; index < fileCount; index++) {
        assertEquals(root + "/" + index, watch.take().path());
      }
    }
    assertEquals(fileCount, client.list(root).entries().size());
    try (Mirror mirror = client.mirror(root)) {
      Snapshot snapshot = mirror.read();
      assertEquals(fileCount, snapshot.files().size());
      assertTrue(mirror.waitForChange(snapshot, Duration.ZERO).isEmpty());
      client.delete(root + "/0");
      assertEquals(fileCount - 1, mirror.waitForChange(snapshot, Waiting.LONG_TIMEOUT).orElseThrow().files().size());
    }
  }

  @Test
  void nextLeaderStartsAfterTheHandlerOfThePreviousHasReturned() throws Exception {
    BlockingQueue<String> log = new LinkedBlockingQueue<>();
    Function<String, Election> join = name -> client.joinElection(root, name, LEASE, leadership -> {
      log.add(name + " starts");
      try {
        Thread.sleep(Long.MAX_VALUE);
      } finally {
        Thread.sleep(100);
        log.add(name + " stops, active: " + leadership.isActive());
      }
    });
    Election first = join.apply("a");
    assertEquals("a starts", log.take());
    join.apply("b");
    Waiting.waitUntil(() -> client.getLock(root).waiterCount() == 1);
    join.apply("c").close();
    first.close();
    assertEquals(List.of("a stops, active: false", "b starts"), List.of(log.take(), log.take()));
    assertEquals("b", client.getLock(root).holders().get(0).value());
    assertThrows(InvalidArgumentException.class,
        () -> Futures.await(client.joinElection("/a//b", "", leadership -> { }).whenTerminated()));
  }

  @Test
  void shardMovesOnlyAfterItsPreparation() throws Exception {
    BlockingQueue<String> log = new LinkedBlockingQueue<>();
    Handler<Shard> handler = shard -> {
      log.add("serve " + shard.getPrepared(String.class));
      shard.waitUntilStopped(Waiting.LONG_TIMEOUT);
      log.add("stop");
    };
    Worker first = client.newWorker(root).name("a").lease(LEASE).createGroup(1, NO_DELAYS).join(handler);
    assertEquals("serve null", log.take());
    client.newWorker(root).name("b").value("b:80").lease(LEASE).prepare(index -> {
      Thread.sleep(100);
      log.add("prepare");
      return "state";
    }).join(handler);
    first.close();
    assertEquals(List.of("prepare", "stop", "serve state"), List.of(log.take(), log.take(), log.take()));

    AtomicInteger sendCount = new AtomicInteger();
    try (ShardTable table = client.openShardTable(root)) {
      assertEquals("b:80", table.route(0, Waiting.LONG_TIMEOUT, owner -> {
        if (sendCount.incrementAndGet() < 3) {
          throw new ShardNotServedException("still starting");
        }
        return owner.value();
      }));
    }
  }

  @Test
  void shardOfAFailingHandlerMoves() throws Exception {
    CountDownLatch failed = new CountDownLatch(1);
    CountDownLatch moved = new CountDownLatch(1);
    client.newWorker(root).name("a").host("a").lease(LEASE).createGroup(1, NO_DELAYS).join(shard -> {
      failed.countDown();
      throw new IOException("an expected failure\nof the test");
    });
    failed.await();
    client.newWorker(root).name("b").host("b").lease(LEASE).join(shard -> {
      moved.countDown();
      shard.waitUntilStopped(Waiting.LONG_TIMEOUT);
    });
    assertTrue(moved.await(Waiting.LONG_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
  }

  @Test
  void listenerSeesTheEndOfItsSession() throws Exception {
    BlockingQueue<SessionState> states = new LinkedBlockingQueue<>();
    Session session = client.createSession("", LEASE);
    session.addStateListener(states::add);
    client.commit(new Transaction().putEphemeral(root, new byte[1], session));
    session.close();
    assertEquals(SessionState.CLOSED, states.take());
    assertThrows(NotFoundException.class, () -> client.get(root));
  }

  @Test
  void clientWithoutCredentialsIsToldTheCause() throws Exception {
    Map<String, String> environment = Map.of("LOCKCELL_HTTP_ENDPOINTS", System.getenv("LOCKCELL_HTTP_ENDPOINTS"));
    try (Client plain = new Client.Builder(environment).timeout(Duration.ofMillis(100)).build()) {
      Waiting.waitUntil(() ->
          assertThrows(UnavailableException.class, () -> plain.get(root)).getMessage().contains("needs credentials"));
    }
  }

  @Test
  void certificateOfAnotherAuthorityIsRefused() throws IOException {
    Function<String, Path> getPath = name -> Path.of(System.getenv(name));
    Path foreignKey = getPath.apply("FOREIGN_TLS_KEY");
    Path ca = getPath.apply("LOCKCELL_TLS_CA");
    Path certificate = getPath.apply("LOCKCELL_TLS_CERT");
    assertThrows(IOException.class, () -> new Credentials(ca, certificate, foreignKey));
    for (Credentials credentials : List.of(new Credentials(ca, getPath.apply("FOREIGN_TLS_CERT"), foreignKey),
        new Credentials(getPath.apply("FOREIGN_TLS_CA"), certificate, getPath.apply("LOCKCELL_TLS_KEY")))) {
      try (Client foreign = Client.builder().credentials(credentials).timeout(Waiting.LONG_TIMEOUT).build()) {
        assertThrows(UnauthenticatedException.class, () -> foreign.get(root));
      }
    }
  }
}
