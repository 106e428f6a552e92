package com.rookline.lockcell;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** The check of the user who listens on a loopback port. It needs the /proc of Linux, and passes without it. */
final class LocalUser {
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int REMOTE_ADDRESS_COLUMN = 2;
  private static final int USER_COLUMN = 7;

  private LocalUser() {}

  /** Throws unless the server's end of the connection belongs to the user of this process, or to root. */
  static void requireTrustedServer(int serverPort, int clientPort) {
    for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
      if (!Files.isReadable(Path.of(table))) {
        continue;
      }
      try (Stream<String> rows = Files.lines(Path.of(table))) {
        int ownUserId = (Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
        OptionalInt userId = findServerUser(rows, serverPort, clientPort);
        if (userId.orElse(0) != 0 && userId.getAsInt() != ownUserId) {
          throw new PermissionDeniedException("the port belongs to another user (ID " + userId.getAsInt()
              + "): without credentials or insecure(true), a client uses only replicas of its own user and of root");
        }
        if (userId.isPresent()) {
          return;
        }
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }

  static OptionalInt findServerUser(Stream<String> rows, int serverPort, int clientPort) {
    String serverSuffix = String.format(Locale.ROOT, ":%04X", serverPort);
    String clientSuffix = String.format(Locale.ROOT, ":%04X", clientPort);
    return rows.filter(row -> row.contains(clientSuffix)).map(row -> row.strip().split(" +"))
        .filter(columns -> columns[LOCAL_ADDRESS_COLUMN].endsWith(serverSuffix)
            && columns[REMOTE_ADDRESS_COLUMN].endsWith(clientSuffix))
        .mapToInt(columns -> Integer.parseUnsignedInt(columns[USER_COLUMN])).findFirst();
  }
}
