package com.rookline.lockcell;

import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;

/** The HTTP address of a member, and what the client has learned about it. Only the event loop changes it. */
final class Endpoint {
  private static final long MIN_DIAL_TIMEOUT = 2 * Clock.SECOND;
  private static final long MAX_DIAL_TIMEOUT = 16 * Clock.SECOND;

  final String address;
  final String host;
  final int port;
  final boolean isConfigured;
  /** Null until the member is known. */
  String name;
  String zone = "";
  boolean isGatewayOnly;
  /** The member serves only after its promotion. */
  boolean isStandbyMember;
  boolean isPrimary;
  /** The member is much slower than its peers, and has asked this client to leave. */
  boolean isShedding;
  /** False once the cell no longer lists a learned member. */
  boolean isListed = true;
  /** Orders the members that are otherwise equal. It differs between clients. */
  long randomRank;

  /** The resolved addresses, with the next one to dial first. */
  List<InetAddress> resolvedAddresses = List.of();
  boolean isResolving;
  /** The time of the last failure, or -1. */
  long failedAt = -1;
  /** A client that is being served does not dial the member before this time. */
  long retryAt;
  /** Doubles after each timeout, so that a busy member gets no more handshakes than an idle one. */
  long dialTimeout = MIN_DIAL_TIMEOUT;
  /** The error of the last dial, if no repetition can change it. */
  RejectedException rejection;

  private final Backoff backoff = new Backoff(16 * Clock.SECOND);

  /** Takes HOST:PORT, optionally after the scheme. */
  Endpoint(String text, boolean usesTls, boolean isConfigured) {
    String scheme = usesTls ? "https" : "http";
    URI uri = URI.create(text.contains("://") ? text : scheme + "://" + text);
    if (!scheme.equalsIgnoreCase(uri.getScheme())) {
      throw new IllegalArgumentException("endpoint \"" + text + "\": use https with credentials, else http");
    }
    if (uri.getHost() == null || uri.getPort() < 1 || uri.getPort() > 65_535 || uri.getPath().length() > 1) {
      throw new IllegalArgumentException("endpoint \"" + text + "\" is not HOST:PORT");
    }
    address = uri.getHost() + ":" + uri.getPort();
    host = uri.getHost().replaceAll("^\\[|]$", "");
    port = uri.getPort();
    this.isConfigured = isConfigured;
  }

  boolean hasLoopbackLiteral() {
    return host.equals("::1") || NetUtil.isValidIpV4Address(host) && host.startsWith("127.");
  }

  void recordSuccess() {
    backoff.reset();
    dialTimeout = MIN_DIAL_TIMEOUT;
  }

  void recordFailure(long now) {
    failedAt = now;
    retryAt = now + Clock.addJitter(2 * Clock.SECOND) + backoff.drawDelay();
    isPrimary = false;
    isShedding = false;
  }

  void recordHints(Http2Headers responseHeaders) {
    isPrimary = responseHeaders.contains("lockcell-primary");
    isShedding = responseHeaders.contains("lockcell-shedding");
  }

  void recordTimeout() {
    dialTimeout = Math.min(2 * dialTimeout, MAX_DIAL_TIMEOUT);
  }
}
