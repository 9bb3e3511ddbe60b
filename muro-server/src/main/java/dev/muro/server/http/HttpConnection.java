package dev.muro.server.http;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one request at a time, each step within a timeout. Confined to its channel's loop. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration FIRST_REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration NEXT_REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);

  private final SocketChannel channel;
  private final boolean isEncrypted;
  private final Function<HttpRequest, CompletableFuture<HttpResponse>> handler;
  private @Nullable Future<?> timeout;
  private boolean isResponding;
  private boolean keepsAlive;

  HttpConnection(
      SocketChannel channel,
      boolean isEncrypted,
      Function<HttpRequest, CompletableFuture<HttpResponse>> handler) {
    this.channel = channel;
    this.isEncrypted = isEncrypted;
    this.handler = handler;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    restartTimeout(FIRST_REQUEST_TIMEOUT);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    cancelTimeout();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (isResponding) {
      // A client that pipelines its requests repeats the unanswered ones on a new connection.
      keepsAlive = false;
      return;
    }
    if (request.decoderResult().isFailure()) {
      abortConnection();
      return;
    }
    isResponding = true;
    keepsAlive = HttpUtil.isKeepAlive(request);
    channel.config().setAutoRead(false);
    restartTimeout(RESPONSE_TIMEOUT);
    HttpVersion version = request.protocolVersion();
    var _ =
        handler
            .apply(
                new HttpRequest(
                    request.method().name(),
                    Objects.toString(URI.create(request.uri()).getPath(), ""),
                    request.headers().get(HttpHeaderNames.AUTHORIZATION, ""),
                    Bytes.wrap(ByteBufUtil.getBytes(request.content())),
                    channel.remoteAddress().getAddress(),
                    isEncrypted))
            .whenCompleteAsync(
                (response, failure) -> {
                  if (failure == null) {
                    sendResponse(response, version);
                  } else {
                    LOG.warn("an HTTP request failed", Futures.unwrap(failure));
                    abortConnection();
                  }
                },
                channel.eventLoop());
  }

  private void sendResponse(HttpResponse response, HttpVersion requestVersion) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.statusCode()),
            Unpooled.wrappedBuffer(response.body().unwrap()));
    response.headers().forEach(message.headers()::set);
    HttpUtil.setContentLength(message, response.body().length());
    HttpUtil.setKeepAlive(message.headers(), requestVersion, keepsAlive);
    var _ =
        channel
            .writeAndFlush(message)
            .addListener(
                write -> {
                  if (write.isSuccess() && keepsAlive) {
                    isResponding = false;
                    restartTimeout(NEXT_REQUEST_TIMEOUT);
                    channel.config().setAutoRead(true);
                  } else {
                    var _ = channel.close();
                  }
                });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.debug("the HTTP connection of {} failed: {}", channel.remoteAddress(), failure.toString());
    abortConnection();
  }

  private void restartTimeout(Duration duration) {
    cancelTimeout();
    timeout =
        channel
            .eventLoop()
            .schedule(this::abortConnection, duration.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  /** Closes the socket without a TLS alert, which would wait for a client that does not read. */
  void abortConnection() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }
}
