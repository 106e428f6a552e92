package com.rookline.lockcell;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The rules for overload and failures. Each bound is an upper one, so a slow machine meets it too. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
final class TransportTest {
  private final ScriptedCell cell = new ScriptedCell();

  @AfterEach
  void stopCell() {
    cell.close();
  }

  private ScriptedCell.Member findServingMember(Client client) throws InterruptedException {
    client.get("/probe");
    return cell.requests.get(cell.requests.size() - 1).member();
  }

  @Test
  void lateResponsesCauseNoSecondCopyAndLimitTheCallsInProgress() throws Exception {
    cell.addVoters(1);
    cell.script = request -> null;
    try (Client client = cell.configureClient().build()) {
      IntStream.range(0, 100).forEach(index -> client.getAsync("/" + index));
      Waiting.waitUntil(() -> cell.requests.size() >= Request.Lane.ORDINARY.maxStreamCount);
      Thread.sleep(2000);
      assertEquals(Request.Lane.ORDINARY.maxStreamCount, cell.requests.size());
    }
  }

  @Test
  void rejectedCopyOfARevertAfterAnUnknownOutcomeIsUnknown() throws Exception {
    cell.addVoters(3);
    AtomicInteger copyCount = new AtomicInteger();
    cell.script = request -> {
      if (!request.target().equals("/v1/reverts/a?to=5&if_unchanged_after=9")) {
        return new ScriptedCell.Reply(200, "{\"from_revision\": \"5\", \"to_revision\": \"9\"}");
      }
      return copyCount.incrementAndGet() == 1 ? new ScriptedCell.Reply(503, "{\"code\": \"outcome_unknown\"}")
          : new ScriptedCell.Reply(412, "{\"code\": \"revision_mismatch\"}");
    };
    try (Client client = cell.configureClient().build()) {
      assertThrows(OutcomeUnknownException.class, () -> client.getHistory().revert("/a", Point.ofText("1h")));
      assertEquals(2, copyCount.get());
    }
  }

  @Test
  void refusedCallsShareOneBackoff() throws Exception {
    int callCount = 200;
    cell.addVoters(3);
    cell.script = request -> ScriptedCell.OVERLOADED;
    try (Client client = cell.configureClient().build()) {
      long start = Clock.now();
      List<CompletableFuture<FileContent>> calls =
          IntStream.range(0, callCount).mapToObj(index -> client.getAsync("/" + index)).toList();
      Waiting.waitUntil(() -> cell.requests.size() >= callCount + 7);
      Thread.sleep(500);
      long retryCount = cell.requests.size() - callCount;
      assertTrue(retryCount <= 8 + 2 * (Clock.now() - start) / Clock.SECOND, retryCount + " retries");
      cell.script = request -> ScriptedCell.FILE;
      calls.forEach(call -> assertEquals("content", call.join().asText()));
    }
  }

  @Test
  void silentCellGetsFewDialsAndAtMostThreeConnections() throws Exception {
    cell.addVoters(1);
    IntStream.range(0, 9).forEach(index -> cell.addMember("", true));
    try (Client client = cell.configureClient().build()) {
      Waiting.waitUntil(() -> findServingMember(client).isGateway);
      cell.members.forEach(member -> member.isSilent = true);
      long start = Clock.now();
      int earlierDialCount = cell.dialCount.get();
      CompletableFuture<FileContent> call = client.getAsync("/a");
      while (cell.dialCount.get() < earlierDialCount + 2) {
        assertTrue(cell.countOpenConnections() <= 3);
        Thread.sleep(10);
      }
      assertTrue(cell.dialCount.get() - earlierDialCount <= 1 + (Clock.now() - start) / Clock.SECOND);
      cell.members.get(0).isSilent = false;
      assertEquals("content", call.join().asText());
    }
  }

  @Test
  void clientPrefersTheGatewayOfItsZoneAndLeavesItWhenItShedsOrIsSilent() throws Exception {
    cell.addMember("b", false);
    cell.addMember("a", true);
    ScriptedCell.Member local = cell.addMember("b", true);
    cell.addMember("c", true);
    try (Client client = cell.configureClient().zone("b").build()) {
      Waiting.waitUntil(() -> findServingMember(client) == local);
      local.isShedding = true;
      Waiting.waitUntil(() -> findServingMember(client) != local);
    }
    local.isShedding = false;
    try (Client client = cell.configureClient().zone("b").build()) {
      Waiting.waitUntil(() -> findServingMember(client) == local);
      local.isSilent = true;
      assertNotSame(local, findServingMember(client));
    }
  }

  @Test
  void servedClientDialsNoStandbyMember() throws Exception {
    cell.addVoters(1);
    ScriptedCell.Member standby = cell.addMember("", false);
    standby.isStandby = true;
    try (Client client = cell.configureClient().build()) {
      findServingMember(client);
      int dialCount = standby.dialCount.get();
      Thread.sleep(4000); // The client looks for a second connection within 3 s.
      assertEquals(dialCount, standby.dialCount.get());
    }
  }

  @Test
  void newClientThatReachesBothCellsUsesThePromotedOne() throws Exception {
    cell.addVoters(3);
    ScriptedCell.Member promoted = cell.addMember("", false);
    promoted.isStandby = true;
    promoted.isPromoted = true;
    for (int index = 0; index < 10; index++) {
      long start = Clock.now();
      try (Client client = cell.configureClient().build()) {
        // A client cannot notice a cell that answers later than 0.7 s, as during a stall of the machine.
        assertTrue(findServingMember(client) == promoted || Clock.now() - start > 700 * Clock.MILLISECOND);
      }
    }
  }

  @Test
  void clientFollowsAPromotionAlthoughAReplacedVoterAnswers() throws Exception {
    ScriptedCell.Member voter = cell.addMember("", false);
    ScriptedCell.Member standby = cell.addMember("", false);
    standby.isStandby = true;
    try (Client client = cell.configureClient().build()) {
      findServingMember(client);
      voter.isReady = false;
      cell.script = request -> request.member() == voter ? ScriptedCell.UNAVAILABLE : ScriptedCell.FILE;
      standby.isPromoted = true;
      assertSame(standby, findServingMember(client));
    }
  }

  @Test
  void errorSaysWhetherAMutationMayHaveTakenEffect() throws Exception {
    cell.addVoters(1);
    ScriptedCell.Reply denial = new ScriptedCell.Reply(403, "{\"code\": \"permission_denied\", \"message\": \"no\"}");
    Deque<ScriptedCell.Reply> replies = new ArrayDeque<>(List.of(ScriptedCell.UNAVAILABLE, denial,
        new ScriptedCell.Reply(502, "<html>"), denial));
    cell.script = request -> replies.remove();
    try (Client client = cell.configureClient().build()) {
      assertThrows(PermissionDeniedException.class, () -> client.put("/a", ""));
      assertThrows(OutcomeUnknownException.class, () -> client.put("/a", ""));
    }
    assertEquals(List.of("7:1:1", "7:1:1", "7:2:2", "7:2:2"),
        cell.requests.stream().map(ScriptedCell.Received::requestId).toList());
  }

  @Test
  void endpointsOfTwoCellsAreRefused() throws Exception {
    cell.addVoters(2);
    cell.members.get(1).cellId = "00000000000000bb";
    // A client cannot notice a cell that answers later than 0.7 s, so a stall of the machine needs another client.
    Waiting.waitUntil(() -> {
      try (Client client = cell.configureClient().build()) {
        return client.getAsync("/a").handle((file, error) -> error instanceof FailedPreconditionException).join();
      }
    });
  }

  @Test
  void closeEndsTheCallsInProgress() throws Exception {
    cell.addVoters(1);
    cell.script = request -> null;
    Client client = cell.configureClient().build();
    CompletableFuture<Long> write = client.putAsync("/a", new byte[0]);
    Waiting.waitUntil(() -> !cell.requests.isEmpty());
    client.close();
    assertThrows(OutcomeUnknownException.class, () -> Futures.await(write));
    assertThrows(UnavailableException.class, () -> client.get("/a"));
    assertThrows(UnavailableException.class, () -> client.put("/a", ""));
    Waiting.waitUntil(() -> cell.countOpenConnections() == 0);
  }
}
