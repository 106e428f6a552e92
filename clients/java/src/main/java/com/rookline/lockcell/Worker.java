package com.rookline.lockcell;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * A member of a shard group, from {@link Builder#join}. It calls its handler on one thread for each shard that it owns.
 *
 * <p>After jeopardy the handler is called again with the same sequencer, and after an expiry the worker joins again. A
 * handler that throws, or returns early three times in a row, is reported to the cell, which moves the shard. Until
 * then it is called again about once a second.
 */
public final class Worker extends Participant {
  /** Loads a shard while its previous owner still serves it. */
  @FunctionalInterface
  public interface Preparer {
    /** Returns the value of {@link Shard#getPrepared}. The thread is interrupted if that is no longer needed. */
    Object prepare(int index) throws Exception;
  }

  /** {@code joinFields} is the body of the request that joins the group. {@code preparer} may be null. */
  record Config(
      String path, Map<String, Object> joinFields, Duration lease, Handler<Shard> handler, Preparer preparer) {
    String getName() {
      return (String) joinFields.getOrDefault("name", "");
    }
  }

  /** The settings of a worker, from {@link Client#newWorker}. */
  public static final class Builder {
    private final Client client;
    private final String path;
    private final Map<String, Object> fields = new HashMap<>();
    private Duration lease = Lease.DEFAULT_DURATION;
    private Preparer preparer;

    Builder(Client client, String path) {
      this.client = client;
      this.path = path;
    }

    /** Sets the name under which operators see, cordon and pin the worker. */
    public Builder name(String name) {
      return setField("name", name);
    }

    /** Names the worker's machine. The default is the host name. */
    public Builder host(String host) {
      return setField("host", host);
    }

    /** Sets the labels by which operators can cordon the worker. */
    public Builder labels(Map<String, String> labels) {
      return setField("labels", Map.copyOf(labels));
    }

    /** Sets the worker's share of the shards, relative to the default of 1. */
    public Builder weight(int weight) {
      return setField("weight", weight);
    }

    /** Publishes {@code text}, such as the worker's address, in each {@link ShardOwner}. */
    public Builder value(String text) {
      return setField("value", text);
    }

    /** Creates the group with {@code shardCount} shards, if it is absent. */
    public Builder createGroup(int shardCount, GroupOption... options) {
      fields.putAll(GroupOption.encodeAll(shardCount, options));
      return this;
    }

    /** Sets the time after which the shards of a crashed worker move. The default is 12 s. */
    public Builder lease(Duration duration) {
      lease = duration;
      return this;
    }

    /** Calls {@code step} for each shard before the handler. */
    public Builder prepare(Preparer step) {
      preparer = step;
      return this;
    }

    /** Joins the group, and starts to call {@code handler}. */
    public Worker join(Handler<Shard> handler) throws InterruptedException {
      Map<String, Object> joinFields = new HashMap<>(fields);
      joinFields.computeIfAbsent("host", field -> readHostName());
      // A worker without a preparer answers too, which shows that it is alive before a shard is revoked.
      joinFields.put("prepares", true);
      Config config = new Config(path, joinFields, lease, Objects.requireNonNull(handler, "handler"), preparer);
      return client.startParticipant(new Worker(client.transport, config), "lockcell worker of " + path);
    }

    private Builder setField(String name, Object value) {
      fields.put(name, Objects.requireNonNull(value, name));
      return this;
    }

    /** InetAddress.getLocalHost would need the resolver. */
    private static String readHostName() {
      try {
        return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
      } catch (IOException notLinux) {
        return "";
      }
    }
  }

  private final Config config;
  private volatile Membership membership;

  private Worker(Transport transport, Config config) throws InterruptedException {
    super(transport);
    this.config = config;
    membership = Membership.join(transport, config);
  }

  @Override
  void run() throws InterruptedException {
    do {
      if (isStopping()) {
        membership.leave();
      }
      membership.serve();
    } while (joinAgain());
  }

  @Override
  void handleStop() {
    membership.leave();
  }

  /** A refused join is repeated too, because a restored cell can lack the group or its access rule for a while. */
  private boolean joinAgain() throws InterruptedException {
    String cause = "its membership has ended";
    while (waitBeforeNextSession()) {
      Loop.LOGGER.log(System.Logger.Level.WARNING, "worker {0} joins group {1} again: {2}",
          config.getName(), config.path(), cause);
      try {
        Membership previous = membership;
        membership = Membership.join(transport, config);
        previous.closeSession();
        return true;
      } catch (LockcellException error) {
        cause = error.getMessage();
      }
    }
    return false;
  }
}
