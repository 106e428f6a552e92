package com.rookline.lockcell;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Members that speak HTTP/2 on loopback, answer as a test tells them, and count what they receive. */
final class ScriptedCell implements AutoCloseable {
  static final Reply FILE = new Reply(200, "content");
  static final Reply OVERLOADED = new Reply(429, "{\"code\": \"overloaded\", \"message\": \"busy\"}");
  static final Reply UNAVAILABLE = new Reply(503, "{\"code\": \"unavailable\", \"message\": \"no primary\"}");

  record Reply(int status, String body) {}

  /** A request other than a health check. */
  record Received(Member member, String method, String target, String requestId) {}

  static final class Member {
    final String name;
    final String zone;
    final boolean isGateway;
    volatile boolean isSilent;
    volatile boolean isShedding;
    volatile boolean isStandby;
    /** The standby member is a voter of a promoted cell, of which the other members have not heard. */
    volatile boolean isPromoted;
    volatile boolean isReady = true;
    final AtomicInteger dialCount = new AtomicInteger();
    volatile String cellId = "00000000000000aa";
    private String address;

    private Member(String name, String zone, boolean isGateway) {
      this.name = name;
      this.zone = zone;
      this.isGateway = isGateway;
    }
  }

  final List<Member> members = new CopyOnWriteArrayList<>();
  final List<Received> requests = new CopyOnWriteArrayList<>();
  final AtomicInteger dialCount = new AtomicInteger();
  /** Returns null to leave a request unanswered. Sessions are created without it. */
  volatile Function<Received, Reply> script = request -> FILE;

  private final AtomicInteger openConnectionCount = new AtomicInteger();
  private final EventLoopGroup loop = new NioEventLoopGroup(1);

  Member addMember(String zone, boolean isGateway) {
    Member member = new Member("m" + members.size(), zone, isGateway);
    Channel listener = new ServerBootstrap().group(loop).channel(NioServerSocketChannel.class)
        .childHandler(new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel connection) {
            accept(member, connection);
          }
        }).bind("127.0.0.1", 0).syncUninterruptibly().channel();
    member.address = "127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
    members.add(member);
    return member;
  }

  void addVoters(int count) {
    IntStream.range(0, count).forEach(index -> addMember("", false));
  }

  /** Returns settings that name the voters. */
  Client.Builder configureClient() {
    return new Client.Builder(Map.of()).timeout(Waiting.LONG_TIMEOUT)
        .endpoints(members.stream().filter(member -> !member.isGateway).map(member -> member.address).toList());
  }

  /** Lets the members read their sockets first, because they can see a dial before the close that has preceded it. */
  int countOpenConnections() {
    return IntStream.range(0, 3)
        .map(round -> loop.schedule(openConnectionCount::get, 1, TimeUnit.MILLISECONDS).syncUninterruptibly().getNow())
        .min().orElseThrow();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void accept(Member member, Channel connection) {
    dialCount.incrementAndGet();
    member.dialCount.incrementAndGet();
    openConnectionCount.incrementAndGet();
    connection.closeFuture().addListener(closed -> openConnectionCount.decrementAndGet());
    connection.pipeline().addLast(Http2FrameCodecBuilder.forServer().build(),
        new Http2MultiplexHandler(new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel stream) {
            stream.pipeline().addLast(new SimpleChannelInboundHandler<Http2HeadersFrame>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, Http2HeadersFrame frame) {
                writeReply(stream, member, member.isSilent ? null : findReply(member, frame.headers()));
              }
            });
          }
        }),
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
            context.close();
          }
        });
  }

  private Reply findReply(Member member, Http2Headers headers) {
    String target = headers.path().toString();
    if (target.equals("/v1/discovery")) {
      if (member.isPromoted) {
        return new Reply(200, Encoding.JSON.toJson(new Identity(
            member.name, "00000000000000cc", null, List.of(member.cellId), true, null, false, null, true, false)));
      }
      if (member.isStandby) {
        return new Reply(200, "{\"name\": \"standby\", \"standby\": true}");
      }
      List<String> standbys = members.stream().filter(each -> each.isStandby).map(each -> each.address).toList();
      List<Identity.Member> listed = members.stream().filter(each -> !each.isStandby)
          .map(each -> new Identity.Member(each.name, each.address, each.isGateway, each.zone)).toList();
      boolean excludesPromotion = members.stream().noneMatch(each -> each.isPromoted);
      return new Reply(200, Encoding.JSON.toJson(new Identity(
          member.name, member.cellId, null, null, member.isReady, listed, false, standbys, false, excludesPromotion)));
    }
    if (target.startsWith("/v1/sessions")) {
      return new Reply(200, "{\"session_id\": \"7\", \"valid_for_ms\": 600000}");
    }
    Received request =
        new Received(member, headers.method().toString(), target, String.valueOf(headers.get("lockcell-request-id")));
    requests.add(request);
    return script.apply(request);
  }

  private static void writeReply(Channel stream, Member member, Reply reply) {
    if (reply != null) {
      Http2Headers headers = new DefaultHttp2Headers().status(Integer.toString(reply.status())).add("etag", "\"5\"");
      if (member.isShedding) {
        headers.add("lockcell-shedding", "true");
      }
      stream.write(new DefaultHttp2HeadersFrame(headers));
      stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(Encoding.encodeUtf8(reply.body())), true));
    }
  }
}
