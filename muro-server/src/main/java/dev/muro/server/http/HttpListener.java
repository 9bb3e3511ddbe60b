package dev.muro.server.http;

import dev.muro.common.resource.DescriptorShare;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Serves an HTTP port. It needs no login, so no client can block its thread, hold much memory or
 * keep others from connecting.
 */
public final class HttpListener implements Closeable {
  private static final int MAX_CONNECTION_COUNT = DescriptorShare.MAX_HTTP_CONNECTION_COUNT;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final int MAX_BODY_BYTES = 32 << 10;

  /** Sends no responses of its own, which would pile up for a client that does not read. */
  private static final class SilentAggregator extends HttpObjectAggregator {
    SilentAggregator() {
      super(MAX_BODY_BYTES);
    }

    @Override
    protected @Nullable Object newContinueResponse(
        HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
      return null;
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
      throw new TooLongHttpContentException("the body exceeds " + MAX_BODY_BYTES + " bytes");
    }
  }

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final Executor executor;
  private final Function<HttpRequest, HttpResponse> handler;
  private final Channel serverChannel;
  private final InetSocketAddress address;

  /** A handler can outlast its connection. */
  private final Semaphore handlerPermits = new Semaphore(2 * MAX_CONNECTION_COUNT);

  /** Oldest first. Confined to {@link #loop}. */
  private final Map<InetAddress, SequencedSet<HttpConnection>> connectionsByClient =
      new LinkedHashMap<>();

  /** Starts to listen on {@code port}, and runs {@code handler} on threads of {@code executor}. */
  public HttpListener(HttpPort port, Executor executor, Function<HttpRequest, HttpResponse> handler)
      throws IOException {
    this.executor = executor;
    this.handler = handler;
    var binding =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    acceptConnection(channel, port);
                  }
                })
            .bind(port.address())
            .awaitUninterruptibly();
    serverChannel = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for HTTP on " + port.address() + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    address = (InetSocketAddress) binding.channel().localAddress();
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  private void acceptConnection(SocketChannel channel, HttpPort port) {
    SSLContext tls = port.tls();
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    InetAddress client = channel.remoteAddress().getAddress();
    HttpConnection connection = new HttpConnection(channel, tls != null, this::startHandler);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
            new SilentAggregator(),
            connection);
    connectionsByClient.computeIfAbsent(client, _ -> new LinkedHashSet<>()).add(connection);
    var _ = channel.closeFuture().addListener(_ -> removeConnection(client, connection));
    if (connectionsByClient.values().stream().mapToInt(SequencedSet::size).sum()
        > MAX_CONNECTION_COUNT) {
      evictConnection();
    }
  }

  /** Closes the oldest connection of the client that has the most. */
  private void evictConnection() {
    Map.Entry<InetAddress, SequencedSet<HttpConnection>> largest =
        connectionsByClient.entrySet().stream()
            .reduce(
                (first, next) -> next.getValue().size() > first.getValue().size() ? next : first)
            .orElseThrow();
    HttpConnection oldest = largest.getValue().getFirst();
    removeConnection(largest.getKey(), oldest);
    oldest.abortConnection();
  }

  private void removeConnection(InetAddress client, HttpConnection connection) {
    connectionsByClient.computeIfPresent(
        client,
        (_, connections) -> {
          connections.remove(connection);
          return connections.isEmpty() ? null : connections;
        });
  }

  private CompletableFuture<HttpResponse> startHandler(HttpRequest request) {
    if (!handlerPermits.tryAcquire()) {
      return CompletableFuture.completedFuture(
          HttpResponse.ofText(
              HttpURLConnection.HTTP_UNAVAILABLE, "too many requests are running\n"));
    }
    return CompletableFuture.supplyAsync(() -> handler.apply(request), executor)
        .whenComplete((_, _) -> handlerPermits.release());
  }

  /** Returns once the port is free. */
  @Override
  public void close() {
    // A loop that is running a task can end without closing its channels.
    if (serverChannel.isOpen()) {
      serverChannel.close().awaitUninterruptibly();
    }
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
