package com.rookline.lockcell;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Up to 128 conditions and 128 changes, which {@link Client#commit} applies at one revision or not at all. */
public final class Transaction {
  private final List<Map<String, String>> conditions = new ArrayList<>();
  private final List<Map<String, String>> operations = new ArrayList<>();
  private String requestId;

  /** Creates a transaction without conditions and changes. */
  public Transaction() {}

  /** Requires that the file was last changed at {@code revision}. */
  public Transaction requireRevision(String path, long revision) {
    conditions.add(Map.of("type", "revision", "path", path, "revision", Long.toString(revision)));
    return this;
  }

  /** Requires that the file does not exist. */
  public Transaction requireAbsent(String path) {
    conditions.add(Map.of("type", "absent", "path", path));
    return this;
  }

  /** Requires that the file exists. */
  public Transaction requireExists(String path) {
    conditions.add(Map.of("type", "exists", "path", path));
    return this;
  }

  /** Requires that {@code fence} is a current grant. */
  public Transaction requireFence(Fence fence) {
    conditions.add(Map.of("type", "sequencer", "path", fence.path(), "sequencer", Long.toString(fence.sequencer())));
    return this;
  }

  /** Creates or replaces a file. */
  public Transaction put(String path, byte[] content) {
    operations.add(Map.of("type", "put", "path", path, "content_base64", Base64.getEncoder().encodeToString(content)));
    return this;
  }

  /** Writes {@code text} as UTF-8. */
  public Transaction put(String path, String text) {
    return put(path, Encoding.encodeUtf8(text));
  }

  /** Creates or replaces a file that is deleted when {@code owner} ends. */
  public Transaction putEphemeral(String path, byte[] content, Session owner) {
    operations.add(Map.of("type", "put", "path", path, "content_base64", Base64.getEncoder().encodeToString(content),
        "ephemeral_session_id", Long.toString(owner.getId()), "ephemeral_session_secret", owner.lease.secret));
    return this;
  }

  /** Deletes a file. */
  public Transaction delete(String path) {
    operations.add(Map.of("type", "delete", "path", path));
    return this;
  }

  /** Is like {@link WriteOption#requestId}. */
  public Transaction requestId(String key) {
    requestId = WriteOption.checkRequestId(key);
    return this;
  }

  CompletableFuture<Response> send(Writer writer) {
    Map<String, ?> fields = Map.of("conditions", conditions, "operations", operations);
    return writer.send(new Request("POST", "/v1/transactions").setJson(fields), requestId);
  }
}
