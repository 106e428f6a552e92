package com.rookline.lockcell;

import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;

/** Opens connections, and verifies the cell at their other end. Only the event loop uses it. */
final class Dialer {
  /** A silent endpoint delays the adoption of a cell by this interval. */
  private static final long SURVEY_TIMEOUT = 700 * Clock.MILLISECOND;

  private final Loop loop;
  private final Directory directory;
  private final Lineage lineage;
  private final Credentials credentials;
  private final boolean isInsecure;

  /** {@code credentials} is null for a cell without TLS. */
  Dialer(Loop loop, Directory directory, Lineage lineage, Credentials credentials, boolean isInsecure) {
    this.loop = loop;
    this.directory = directory;
    this.lineage = lineage;
    this.credentials = credentials;
    this.isInsecure = isInsecure;
  }

  /**
   * Returns a connection to the client's cell, which may be one that the client adopts now. The future fails with a
   * RejectedException if a repetition would fail in the same way. {@code isRedundant} says that another connection
   * serves the client.
   */
  CompletableFuture<Connection> dial(Endpoint endpoint, boolean isRedundant) {
    return open(endpoint, endpoint.dialTimeout, isRedundant).thenCompose(connection ->
        verifyCell(endpoint, connection.identity).whenComplete((ignored, error) -> {
          if (error == null) {
            lineage.adopt(connection.identity);
          } else {
            connection.close(error);
          }
        }).thenApply(ignored -> connection));
  }

  private CompletableFuture<Connection> open(Endpoint endpoint, long timeout, boolean isRedundant) {
    CompletableFuture<Credentials.Loaded> loaded =
        credentials == null ? CompletableFuture.completedFuture(null) : loop.runBlocking(credentials::reload);
    return resolve(endpoint, timeout).thenCombine(loaded, (ignored, tls) -> tls).thenCompose(tls -> {
      SslHandler handler = tls == null ? null : tls.createHandler(endpoint.host, endpoint.port, isRedundant);
      Connection connection = new Connection(loop, endpoint, endpoint.resolvedAddresses.get(0), handler);
      Future<?> timer = loop.schedule(timeout, () -> {
        endpoint.recordTimeout();
        connection.close(new IOException("no answer within " + timeout / Clock.MILLISECOND + " ms"));
      });
      CompletableFuture<Void> connected = connection.whenConnected();
      return connected.thenCompose(ignored -> connection.checkHealth())
          .whenComplete((identity, error) -> timer.cancel(false))
          .thenCompose(identity -> checkLocalUser(connection))
          .handleAsync((ignored, error) -> {
            if (error != null) {
              Throwable cause = Futures.unwrap(error);
              boolean wasClosedByPeer = connected.isDone() && !connected.isCompletedExceptionally()
                  && connection.getFailure() == null;
              connection.close(cause);
              Collections.rotate(endpoint.resolvedAddresses, -1);
              throw new CompletionException(explainFailure(connection.getFailure(), cause, tls, wasClosedByPeer));
            }
            return connection;
          }, loop.eventLoop);
    });
  }

  /** Starts a lookup, but waits for it only if the endpoint has no address yet. */
  private CompletableFuture<Void> resolve(Endpoint endpoint, long timeout) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    if (!endpoint.isResolving) {
      endpoint.isResolving = true;
      loop.runBlocking(() -> lookUpAddresses(endpoint.host)).whenComplete((addresses, error) -> {
        endpoint.isResolving = false;
        if (error != null) {
          result.completeExceptionally(error);
          return;
        }
        if (!Set.copyOf(addresses).equals(Set.copyOf(endpoint.resolvedAddresses))) {
          endpoint.resolvedAddresses = new ArrayList<>(addresses);
        }
        result.complete(null);
      });
    }
    if (endpoint.resolvedAddresses.isEmpty()) {
      loop.schedule(timeout, () -> result.completeExceptionally(new IOException("the resolver did not answer")));
    } else {
      result.complete(null);
    }
    return result;
  }

  private static List<InetAddress> lookUpAddresses(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException error) {
      throw new CompletionException(error);
    }
  }

  private CompletableFuture<Void> checkLocalUser(Connection connection) {
    InetSocketAddress server = (InetSocketAddress) connection.getChannel().remoteAddress();
    InetSocketAddress client = (InetSocketAddress) connection.getChannel().localAddress();
    if (credentials != null || isInsecure || !server.getAddress().isLoopbackAddress()) {
      return CompletableFuture.completedFuture(null);
    }
    return loop.runBlocking(() -> {
      LocalUser.requireTrustedServer(server.getPort(), client.getPort());
      return null;
    });
  }

  /** {@code first} is the first error of the connection, of which {@code last} may be only a consequence. */
  private static Throwable explainFailure(
      Throwable first, Throwable last, Credentials.Loaded tls, boolean wasClosedByPeer) {
    for (Throwable error : List.of(first, last)) {
      for (Throwable cause = error; cause != null; cause = cause.getCause()) {
        String message = String.valueOf(cause.getMessage());
        if (cause instanceof Http2Exception && message.contains("SETTINGS")) {
          return new IOException("it does not speak HTTP/2; use the addresses of --listen-http: " + message);
        }
        boolean isAlert = cause instanceof SSLException && message.matches("(?s).*(certificate|unknown_ca).*");
        if (isAlert || cause instanceof CertificateException) {
          // A refusal of the previous TLS files says nothing about a renewal in progress.
          return tls.reloadError() == null ? new UnauthenticatedException(message)
              : new IOException(message + "; the previous TLS files were used: " + tls.reloadError());
        }
      }
    }
    // A replica with TLS closes a connection that starts with the preface of HTTP/2.
    return tls == null && first instanceof IOException && wasClosedByPeer
        ? new IOException(first.getMessage() + "; a cell with TLS needs credentials") : first;
  }

  private CompletableFuture<Void> verifyCell(Endpoint answered, Identity identity) {
    String expectedId = lineage.getCellId();
    answered.isStandbyMember = identity.standby();
    if (identity.standby()) {
      return CompletableFuture.failedFuture(
          new IOException("it is a standby member, which serves no clients until it is promoted"));
    }
    if (identity.cellId() == null) {
      return CompletableFuture.failedFuture(
          new IOException("the replica belongs to no cell yet; a new cell needs 'lockcell init'"));
    }
    if (expectedId == null) {
      return verifyFirstCell(answered, identity);
    }
    if (identity.cellId().equals(expectedId)) {
      return CompletableFuture.completedFuture(null);
    }
    return verifySuccessor(answered, identity, expectedId);
  }

  private CompletableFuture<Void> verifySuccessor(Endpoint answered, Identity identity, String expectedId) {
    IOException mismatch = new IOException("it belongs to cell " + identity.cellId() + ", expected cell " + expectedId);
    if (!answered.isConfigured || !identity.ready() || !lineage.isSucceededBy(identity)) {
      return CompletableFuture.failedFuture(mismatch);
    }
    return survey(directory.listAll(), other -> other != answered, List.of()).thenAccept(answers ->
        answers.forEach((other, answer) -> {
          // A gateway-only or removed member can keep running, without serving, after a restore.
          boolean isOwnCellAlive =
              answer.cellId().equals(expectedId) && (other.isConfigured || answer.ready() || answer.mayBeVoter());
          boolean isSecondSuccessor =
              other.isConfigured && !answer.cellId().equals(identity.cellId()) && lineage.isSucceededBy(answer);
          if ((isOwnCellAlive || isSecondSuccessor) && !identity.replaces(answer)) {
            throw new CompletionException(mismatch);
          }
        }));
  }

  /** If a promotion has replaced the cell of {@code identity}, this adopts the successor and fails the dial. */
  private CompletableFuture<Void> verifyFirstCell(Endpoint answered, Identity identity) {
    // Only a holder of the cell's certificates can answer at a member's address.
    Predicate<Endpoint> isAdvertised = other -> credentials != null && identity.ready()
        && identity.members().stream().anyMatch(member -> other.address.equals(member.httpAddress()));
    Predicate<Endpoint> needsCheck = other -> other != answered && !isAdvertised.test(other)
        && !(identity.excludesPromotion() && identity.standbyAddresses().contains(other.address));
    return survey(directory.listConfigured(), needsCheck, identity.standbyAddresses()).thenAccept(answers -> {
      answers.put(answered, identity);
      Endpoint selected = answers.keySet().stream()
          .reduce(answered, (best, other) -> answers.get(other).replaces(answers.get(best)) ? other : best);
      Identity cell = answers.get(selected);
      answers.forEach((other, answer) -> {
        other.isStandbyMember = false;
        if (!answer.cellId().equals(cell.cellId()) && !cell.replaces(answer)) {
          throw new FailedPreconditionException("the endpoints belong to different cells: " + selected.address + " to "
              + cell.cellId() + " and " + other.address + " to " + answer.cellId()
              + "; list the endpoints of only one");
        }
      });
      if (selected != answered) {
        lineage.adopt(cell);
        throw new CompletionException(new IOException("the promoted cell " + cell.cellId() + " has replaced its cell"));
      }
    });
  }

  /**
   * Returns the identity of each endpoint that has a cell. It opens one connection at a time, besides those to
   * {@code standbyAddresses}, so that an unreachable region costs one timeout.
   */
  private CompletableFuture<Map<Endpoint, Identity>> survey(
      List<Endpoint> endpoints, Predicate<Endpoint> filter, List<String> standbyAddresses) {
    Map<Endpoint, Identity> answers = new LinkedHashMap<>();
    CompletableFuture<Void> chain = CompletableFuture.completedFuture(null);
    CompletableFuture<Void> standbys = chain;
    for (Endpoint endpoint : endpoints.stream().filter(filter).toList()) {
      if (standbyAddresses.contains(endpoint.address)) {
        standbys = CompletableFuture.allOf(standbys, askEndpoint(endpoint, answers));
      } else {
        chain = chain.thenCompose(ignored -> askEndpoint(endpoint, answers));
      }
    }
    return CompletableFuture.allOf(chain, standbys).thenApply(ignored -> answers);
  }

  private CompletableFuture<Void> askEndpoint(Endpoint endpoint, Map<Endpoint, Identity> answers) {
    return open(endpoint, SURVEY_TIMEOUT, false).exceptionally(unreachable -> null).thenAccept(connection -> {
      if (connection == null) {
        return;
      }
      connection.close(new IOException("the survey has ended"));
      if (connection.identity.cellId() != null) {
        answers.put(endpoint, connection.identity);
      }
    });
  }
}
