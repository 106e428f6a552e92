package com.rookline.lockcell;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrame;
import io.netty.util.AsciiString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One copy of a request on one HTTP/2 stream. Only the event loop uses it. */
final class Exchange extends SimpleChannelInboundHandler<Http2StreamFrame> {
  static final String CELL_ID_HEADER = "lockcell-cell-id";

  /** Fails with an IOException if the stream ends without a whole response. Its cancellation resets the stream. */
  final CompletableFuture<Response> result = new CompletableFuture<>();
  final Request request;

  private final String cellId;
  private final long sentAt = Clock.now();
  private final long sentAtEpochMillis = System.currentTimeMillis();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private Consumer<byte[]> receiver = body::writeBytes;
  private Http2Headers responseHeaders;
  private long progressAt = sentAt;

  Exchange(Request request, String cellId) {
    this.request = request;
    this.cellId = cellId;
  }

  /** Returns for how long data has been overdue. The result is negative before that. */
  long getLateness(long now) {
    return now - progressAt - request.responseDelay;
  }

  void send(Channel connection, String scheme, String authority) {
    Http2Headers headers =
        new DefaultHttp2Headers().method(request.method).scheme(scheme).authority(authority).path(request.target);
    request.updateHeaders.accept(request.headers);
    request.headers.forEach((name, value) -> headers.add(name, new AsciiString(Encoding.encodeUtf8(value), false)));
    if (cellId != null) {
      headers.add(CELL_ID_HEADER, cellId);
    }
    new Http2StreamChannelBootstrap(connection).handler(this).open().addListener(opened -> {
      if (opened.isSuccess()) {
        write((Channel) opened.getNow(), headers);
      } else {
        fail(opened.cause());
      }
    });
  }

  private void write(Channel stream, Http2Headers headers) {
    // The stream is closed in a later task, because the future can complete while Netty is reading from it.
    result.whenCompleteAsync((response, error) -> stream.close(), stream.eventLoop());
    if (result.isDone()) {
      return;
    }
    boolean hasBody = request.body.length > 0;
    if (hasBody) {
      headers.addInt("content-length", request.body.length);
    }
    ChannelFuture written = stream.write(new DefaultHttp2HeadersFrame(headers, !hasBody));
    if (hasBody) {
      stream.write(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(request.body), true));
    }
    stream.flush();
    written.addListener(write -> {
      if (!write.isSuccess()) {
        fail(write.cause());
      }
    });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
    if (result.isDone()) {
      return;
    }
    progressAt = Clock.now();
    boolean isLast = false;
    if (frame instanceof Http2HeadersFrame headersFrame) {
      isLast = headersFrame.isEndStream();
      if (responseHeaders == null) {
        responseHeaders = headersFrame.headers();
        if (request.streamFactory != null && getStatus() == 200) {
          receiver = request.streamFactory.get();
          request.onStreamStart.run();
        }
      }
    } else if (frame instanceof Http2DataFrame dataFrame) {
      isLast = dataFrame.isEndStream();
      receiver.accept(ByteBufUtil.getBytes(dataFrame.content()));
    }
    if (isLast) {
      result.complete(
          new Response(getStatus(), responseHeaders, body.toByteArray(), sentAt, sentAtEpochMillis, cellId));
    }
  }

  private int getStatus() {
    return Integer.parseInt(responseHeaders.status().toString());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    if (!result.isDone()) {
      fail(new IOException("the stream was closed"));
    }
  }

  /** Ends the exchange. The receiver of a stream throws a LockcellException for an error event. */
  void fail(Throwable cause) {
    boolean isKnown = cause instanceof LockcellException || cause instanceof IOException;
    result.completeExceptionally(isKnown ? cause : new IOException(cause));
  }
}
