package com.rookline.lockcell;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * The earlier versions of a cell's files, from {@link Client#getHistory}. Ephemeral files have none. A call fails with
 * {@link HistoryCompactedException} if the cell no longer has a version that the call needs.
 */
public final class History {
  private static final int MAX_PAGE_SIZE = 1000;

  /**
   * One write or deletion.
   *
   * @param time is null for a version that precedes the retained changes
   * @param principal is empty for such a version, and in a cell without TLS
   */
  public record Version(String path, long revision, Instant time, String principal, boolean isDeleted, long size) {}

  /** A file that differs between two points. {@code action} is "create", "update" or "delete". */
  public record Change(String path, String action) {}

  /**
   * The result of {@link #revert}.
   *
   * @param revision a revision at which the files had their old contents again
   * @param toRevision the revision from which those contents are
   * @param isAtomic all changes have one revision
   * @param ephemeralFiles the number of old files that were not restored because an ephemeral file has their path
   */
  public record Reversion(long revision, long toRevision, boolean isAtomic, List<Change> changes, int ephemeralFiles) {}

  private record VersionBody(String path, long revision, String time, String principal, boolean deleted, long size) {
    Version toVersion() {
      return new Version(path, revision, time.isEmpty() ? null : Instant.parse(time), principal, deleted, size);
    }
  }

  private record VersionPage(List<VersionBody> versions, String nextPageToken) {}

  private record ChangePage(long fromRevision, long toRevision, List<Change> changes, String nextPageToken) {}

  private final Client client;
  private final Transport transport;

  History(Client client) {
    this.client = client;
    transport = client.transport;
  }

  /** Is like {@link Client#get}, at {@code point}. */
  public FileContent get(String path, Point point) throws InterruptedException {
    return Futures.await(client.startGet(path, Objects.requireNonNull(point, "point")));
  }

  /** Is like {@link Client#getFiles}, at {@code point}. */
  public Snapshot getFiles(Collection<String> paths, Point point) throws InterruptedException {
    return Futures.await(client.startGetFiles(paths, Objects.requireNonNull(point, "point")));
  }

  /** Is like {@link Client#list}, with all pages at {@code point}. */
  public Listing list(String path, Point point) throws InterruptedException {
    return Futures.await(client.startList(path, Objects.requireNonNull(point, "point")));
  }

  /** Returns the newest {@code limit} versions of the file at {@code path}, newest first. */
  public List<Version> listVersions(String path, int limit, HistoryOption... options) throws InterruptedException {
    List<Version> versions = new ArrayList<>();
    Futures.await(transport.readPages(() -> HistoryOption.applyAll(new Request("GET", "versions", path), options)
        .addParameter("page_size", Math.min(limit - versions.size(), MAX_PAGE_SIZE)), response -> {
          VersionPage page = response.parseJson(VersionPage.class);
          page.versions().forEach(body -> versions.add(body.toVersion()));
          return versions.size() < limit ? page.nextPageToken() : "";
        }));
    return List.copyOf(versions);
  }

  /** Returns the files whose content at {@code from} differs from the current one, in the order of their paths. */
  public List<Change> listChanges(String path, Point from, HistoryOption... options) throws InterruptedException {
    return listChanges(path, from, null, options);
  }

  /** Is like {@link #listChanges(String, Point, HistoryOption...)}, up to {@code to}. */
  public List<Change> listChanges(String path, Point from, Point to, HistoryOption... options)
      throws InterruptedException {
    Objects.requireNonNull(from, "from");
    List<ChangePage> pages = new ArrayList<>();
    Futures.await(transport.readPages(() -> HistoryOption.applyAll(new Request("GET", "changes", path), options)
        .addParameter("from", pages.isEmpty() ? from : pages.get(0).fromRevision())
        .addParameter("to", pages.isEmpty() ? to : pages.get(0).toRevision()), response -> {
          pages.add(response.parseJson(ChangePage.class));
          return pages.get(pages.size() - 1).nextPageToken();
        }));
    return pages.stream().flatMap(page -> page.changes().stream()).toList();
  }

  /**
   * Writes the contents at {@code point} as new versions, and deletes the files that did not exist then. Up to 128
   * changes with up to 1 MiB have one revision. After a larger revert has failed, some files may be reverted.
   *
   * @throws RevisionMismatchException if another client changes a file during the revert
   */
  public Reversion revert(String path, Point point, HistoryOption... options) throws InterruptedException {
    Request probe = new Request("GET", "changes", path).addParameter("from", Objects.requireNonNull(point, "point"))
        .addParameter("page_size", 1);
    if (List.of(options).contains(HistoryOption.recursive())) {
      HistoryOption.applyAll(probe, HistoryOption.recursive());
    }
    Response probed = Futures.await(transport.send(probe));
    ChangePage range = probed.parseJson(ChangePage.class);
    // With both revisions fixed, a second copy can only complete the first.
    Request request = HistoryOption.applyAll(new Request("POST", "reverts", path), options)
        .addParameter("to", range.fromRevision()).addParameter("if_unchanged_after", range.toRevision());
    request.cellId = probed.cellId();
    try {
      return Futures.await(transport.send(request)).parseJson(Reversion.class);
    } catch (RejectedException | UnavailableException error) {
      if (request.isInDoubt) {
        throw new OutcomeUnknownException("the revert may have taken effect: " + error.getMessage());
      }
      throw error;
    }
  }
}
