import com.rookline.lockcell.Client;
import com.rookline.lockcell.FileContent;
import com.rookline.lockcell.GroupOption;
import com.rookline.lockcell.NotFoundException;
import com.rookline.lockcell.OutcomeUnknownException;
import com.rookline.lockcell.RevisionMismatchException;
import com.rookline.lockcell.Shard;
import com.rookline.lockcell.StaleSequencerException;
import com.rookline.lockcell.UnavailableException;
import com.rookline.lockcell.Worker;
import com.rookline.lockcell.WriteOption;
import java.time.Duration;

/**
 * A shard worker that increments one counter for each shard, with fenced writes. A counter is a file with the content
 * "COUNT SEQUENCER". The worker exits with status 1 if it finds that a later owner has written while it was active.
 */
public final class CounterWorker {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(200);

  private final Client client;
  private final String group;

  private CounterWorker(Client client, String group) {
    this.client = client;
    this.group = group;
  }

  /** Takes the arguments [GROUP [SHARD_COUNT]], and the cell from the variables LOCKCELL_*. */
  public static void main(String[] arguments) throws InterruptedException {
    String group = arguments.length > 0 ? arguments[0] : "/counters";
    int shardCount = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 16;
    String name = "java-" + System.getenv().getOrDefault("LOCKCELL_WORKER_INDEX", "" + ProcessHandle.current().pid());

    Client client = Client.builder().build();
    Runtime.getRuntime().addShutdownHook(new Thread(client::close)); // SIGTERM hands the shards over.
    Worker worker = client.newWorker(group).name(name).createGroup(shardCount, GroupOption.startDelay(Duration.ZERO))
        .join(new CounterWorker(client, group)::serve);
    worker.whenTerminated().join();
  }

  private void serve(Shard shard) throws InterruptedException {
    System.out.println("serving shard " + shard.index() + " with sequencer " + shard.sequencer());
    while (shard.isActive()) {
      try {
        incrementCounter(shard);
      } catch (InterruptedException stopped) {
        break;
      } catch (OutcomeUnknownException | UnavailableException | RevisionMismatchException | StaleSequencerException e) {
        System.out.println("shard " + shard.index() + ": " + e.getMessage()); // The next read shows the outcome.
      }
      shard.waitUntilStopped(WRITE_INTERVAL);
    }
    System.out.println("stopped shard " + shard.index());
  }

  private void incrementCounter(Shard shard) throws InterruptedException {
    String path = group + "-state/" + shard.index();
    FileContent file;
    try {
      file = client.get(path);
    } catch (NotFoundException absent) {
      client.put(path, "1 " + shard.sequencer(), WriteOption.fence(shard), WriteOption.ifAbsent());
      return;
    }
    String[] fields = file.asText().split(" ");
    if (Long.parseLong(fields[1]) > shard.sequencer() && shard.isActive()) {
      System.err.println(shard + " is active, but a later owner has written " + file.asText());
      Runtime.getRuntime().halt(1);
    }
    // The process can be paused here for longer than its lease. The fence makes the cell refuse the late write.
    String next = (Long.parseLong(fields[0]) + 1) + " " + shard.sequencer();
    client.put(path, next, WriteOption.fence(shard), WriteOption.ifRevision(file.revision()));
  }
}
