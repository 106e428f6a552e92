package com.rookline.lockcell;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/** One HTTP/2 connection, and what it shows about the health of its replica. Only the event loop uses it. */
final class Connection {
  /** A response that is overdue by this interval causes a health check. It causes no second copy. */
  static final long LATE_INTERVAL = 500 * Clock.MILLISECOND;
  /** A replica is silent if no byte arrives for this interval during a health check. */
  static final long SILENCE_TIMEOUT = Clock.SECOND;
  /** A replica answers every request within 10 s, if only with an error. */
  private static final long RESPONSE_TIMEOUT = 12 * Clock.SECOND;
  private static final int RECEIVE_WINDOW_BYTES = 4 << 20;
  private static final int MAX_CONSOLIDATED_FLUSH_COUNT = 256;

  final Endpoint endpoint;
  /** The result of the last health check. */
  Identity identity;
  /** The replica has refused a request as unavailable since the last health check. */
  boolean hasRefused;
  long checkSentAt;
  long readAt = Clock.now();

  private final String scheme;
  private final Set<Exchange> exchanges = new LinkedHashSet<>();
  private final int[] streamCounts = new int[Request.Lane.values().length];
  private final ChannelFuture connected;
  private final Channel channel;
  private Exchange check;
  private boolean hasGoAway;
  private Throwable failure;

  /** Starts to connect. {@code tls} is null for a cell without TLS. */
  Connection(Loop loop, Endpoint endpoint, InetAddress address, SslHandler tls) {
    this.endpoint = endpoint;
    scheme = tls == null ? "http" : "https";
    connected = new Bootstrap().group(loop.eventLoop).channel(NioSocketChannel.class)
        .handler(new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel created) {
            addHandlers(created.pipeline(), tls);
          }
        }).connect(address, endpoint.port);
    channel = connected.channel();
  }

  private void addHandlers(ChannelPipeline pipeline, SslHandler tls) {
    pipeline.addLast(new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        readAt = Clock.now();
        context.fireChannelRead(bytes);
      }
    });
    if (tls != null) {
      pipeline.addLast(tls);
    }
    Http2Settings settings = Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(RECEIVE_WINDOW_BYTES);
    pipeline.addLast(
        new FlushConsolidationHandler(MAX_CONSOLIDATED_FLUSH_COUNT, true),
        Http2FrameCodecBuilder.forClient().initialSettings(settings).encoderEnforceMaxConcurrentStreams(true)
            .gracefulShutdownTimeoutMillis(0).build(),
        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()),
        new SimpleChannelInboundHandler<Object>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, Object frame) {
            hasGoAway |= frame instanceof Http2GoAwayFrame;
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            close(cause);
          }
        });
  }

  /** Completes when requests can be sent. */
  CompletableFuture<Void> whenConnected() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    // The later task lets the codec send its preface first.
    connected.addListener(done -> channel.eventLoop().execute(() -> {
      if (done.isSuccess()) {
        result.complete(null);
      } else {
        result.completeExceptionally(done.cause());
      }
    }));
    return result;
  }

  void onClose(Runnable listener) {
    channel.closeFuture().addListener(closed -> listener.run());
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns the first error of the connection, or null. */
  Throwable getFailure() {
    return failure;
  }

  boolean isUsable() {
    return channel.isActive() && failure == null && !hasGoAway;
  }

  boolean isSilent(long now) {
    return check != null && now - Math.max(readAt, checkSentAt) > SILENCE_TIMEOUT;
  }

  /** Returns whether the requests in progress should continue elsewhere. */
  boolean hasFailed(long now) {
    return !identity.ready() || isSilent(now);
  }

  boolean isHealthy(long now) {
    return isUsable() && !hasRefused && !hasFailed(now);
  }

  boolean isLate(long now) {
    return exchanges.stream().anyMatch(exchange -> exchange.getLateness(now) > LATE_INTERVAL);
  }

  boolean isIdle() {
    return exchanges.isEmpty();
  }

  boolean isChecking() {
    return check != null;
  }

  boolean hasCapacity(Request.Lane lane) {
    return streamCounts[lane.ordinal()] < lane.maxStreamCount;
  }

  /** Sends one copy of {@code request}. */
  CompletableFuture<Response> send(Request request, String cellId) {
    Exchange exchange = new Exchange(request, cellId);
    exchanges.add(exchange);
    streamCounts[request.lane.ordinal()]++;
    CompletableFuture<Response> finished = exchange.result.whenComplete((response, error) -> {
      exchanges.remove(exchange);
      streamCounts[request.lane.ordinal()]--;
      if (response != null) {
        endpoint.recordHints(response.headers());
      }
    });
    exchange.send(channel, scheme, endpoint.address);
    finished.whenComplete((response, error) -> exchange.result.cancel(false));
    return finished;
  }

  /** Asks the replica for its identity, which it answers from memory. */
  CompletableFuture<Identity> checkHealth() {
    Exchange exchange = new Exchange(new Request("GET", "/v1/discovery"), null);
    check = exchange;
    checkSentAt = Clock.now();
    exchange.send(channel, scheme, endpoint.address);
    return exchange.result.whenComplete((response, error) -> check = null).thenApply(response -> {
      Exception error = response.findError();
      if (error != null) {
        throw new CompletionException(error);
      }
      identity = response.parseJson(Identity.class);
      hasRefused = false;
      endpoint.recordHints(response.headers());
      return identity;
    });
  }

  /** Ends the exchanges that no replica would leave unanswered for so long. */
  void expireExchanges(long now) {
    abortExchanges(exchange -> exchange.getLateness(now) > RESPONSE_TIMEOUT, "the replica did not answer");
  }

  void abortExchanges(Predicate<Exchange> filter, String reason) {
    exchanges.stream().filter(filter).toList().forEach(exchange -> exchange.fail(new IOException(reason)));
  }

  void close(Throwable cause) {
    if (failure != null) {
      return;
    }
    failure = cause;
    // This skips the graceful shutdowns of HTTP/2 and TLS, which would wait for a silent replica.
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }
}
