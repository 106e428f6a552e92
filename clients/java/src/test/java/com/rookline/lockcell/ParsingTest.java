package com.rookline.lockcell;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests that need no connection. */
final class ParsingTest {
  @Test
  void eventsArePassedOnOnlyAsWholeRevisions() {
    List<String> received = new ArrayList<>();
    EventParser parser = new EventParser((events, cursor) ->
        received.add(cursor + ":" + events.stream().map(Event::path).collect(Collectors.joining())));
    String event = "data: {\"type\": \"file_created\", \"path\": \"/\u00e9\", \"revision\": \"6\"}\n\n";
    for (byte each : Encoding.encodeUtf8("id: 5\n\n: heartbeat\n\n" + event + "id: 6\n" + event + event)) {
      parser.accept(new byte[] {each});
    }
    assertEquals(List.of("5:", "6:/\u00e9/\u00e9"), received);
    byte[] error = Encoding.encodeUtf8(
        "event: error\ndata: {\"type\": \"error\", \"code\": \"history_compacted\", \"oldest_revision\": \"9\"}\n\n");
    assertEquals(OptionalLong.of(9),
        assertThrows(HistoryCompactedException.class, () -> parser.accept(error)).getOldestRevision());
  }

  @Test
  void clientNeverReturnsToAnEarlierCell() {
    Identity original = new Identity("r1", "a", List.of("alias"), null, true, null, false, null, false, false);
    Identity restored = new Identity("r1", "b", null, List.of("alias"), true, null, false, null, false, false);
    Lineage lineage = new Lineage();
    lineage.adopt(original);
    assertFalse(lineage.isSucceededBy(new Identity("r1", "copy", null, null, true, null, false, null, false, false)));
    assertTrue(lineage.isSucceededBy(restored));
    lineage.adopt(restored);
    assertFalse(lineage.isSucceededBy(original));
  }

  @Test
  void serverUserIsThatOfTheAcceptedSocket() {
    Stream<String> rows = Stream.of(
        "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode",
        "   0: 0100007F:C350 0100007F:1D4D 01 00000000:00000000 00:00000000 00000000  1000        0 11",
        "   1: 0100007F:1D4D 0100007F:C350 01 00000000:00000000 00:00000000 00000000 54321        0 12");
    assertEquals(OptionalInt.of(54_321), LocalUser.findServerUser(rows, 7501, 50_000));
  }

  @Test
  void invalidInputIsRefused(@TempDir Path directory) throws IOException {
    for (String endpoint : List.of("", "host", "host:0", "host:1/path", "https://host:1", "a b:1")) {
      assertThrows(IllegalArgumentException.class, new Client.Builder(Map.of()).endpoints(List.of(endpoint))::build);
    }
    assertThrows(IllegalArgumentException.class, () -> new Client.Builder(Map.of("LOCKCELL_TLS_CA", "ca.crt")).build());
    assertThrows(InvalidArgumentException.class, () -> new Request("GET", "files", "/\ud800"));
    assertThrows(InvalidArgumentException.class, () -> WriteOption.requestId("a\r\nb: c"));
    WriteOption fence = WriteOption.fence(Fence.of("/l", 1));
    assertThrows(InvalidArgumentException.class, () -> WriteOption.applyAll(new Request("PUT", "/"), fence, fence));
    Path empty = Files.createFile(directory.resolve("empty"));
    assertThrows(IOException.class, () -> new Credentials(empty, empty, empty));
  }

  @Test
  void failureReportIsOneShortLine() {
    assertEquals("a b", Membership.sanitizeFailure("a\nb"));
    assertEquals("\ud83d\ude9a".repeat(64), Membership.sanitizeFailure("\ud83d\ude9a".repeat(300)));
  }
}
