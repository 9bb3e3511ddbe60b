package dev.muro.net.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.Cancellable;
import dev.muro.common.resource.DescriptorShare;
import dev.muro.net.operator.OperatorService;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.PublicKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.ExecutorService;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's peer port and TLS contexts. A connection with a client certificate is a peer's, and goes
 * to the transport once that runs. One without is an operator's.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a connection to close.
public final class PeerListener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerListener.class);

  private static final long REJECTION_LOG_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long AUTHENTICATION_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** More than all neighbors open at once. A further connection replaces the oldest one. */
  static final int MAX_UNAUTHENTICATED_CONNECTIONS = 768;

  private final NettyEventLoop loop;
  private final OperatorService operators;
  private final PeerTrust trust;
  private final PublicKey publicKey;
  private volatile SslContext serverTls;
  private volatile SslContext clientTls;
  private final Channel serverChannel;

  /** Keeps the signatures of handshakes off the loop. */
  private final ExecutorService handshakePool = NettyEventLoop.createPool("peer-connect-", 2);

  /** Oldest first. Confined to the node loop. */
  private final SequencedSet<Channel> unauthenticatedChannels = new LinkedHashSet<>();

  private volatile BiConsumer<Channel, SslHandler> peerAcceptor = (channel, _) -> channel.close();
  private long lastRejectionLogNanos = System.nanoTime() - REJECTION_LOG_INTERVAL_NANOS;

  /** Listens on {@code listenAddress}. Must not be called on the loop. */
  public PeerListener(
      NettyEventLoop loop,
      InetSocketAddress listenAddress,
      TlsFiles tlsFiles,
      OperatorService operators)
      throws IOException {
    this.loop = loop;
    this.operators = operators;
    trust = new PeerTrust(tlsFiles.createAuthorityTrust());
    publicKey = tlsFiles.readPublicKey();
    createContexts(tlsFiles);
    ChannelFuture bind =
        new ServerBootstrap()
            .group(loop.getNettyLoop())
            .channel(NettyEventLoop.getServerChannelType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(listenAddress)
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + listenAddress + ": " + bind.cause().getMessage(),
          bind.cause());
    }
    serverChannel = bind.channel();
  }

  /**
   * Presents the certificate in {@code tlsFiles} on new connections. Peers know the key, so it
   * cannot change.
   */
  public void renewCertificate(TlsFiles tlsFiles) throws IOException {
    if (!tlsFiles.readPublicKey().equals(publicKey)) {
      throw new IOException(
          tlsFiles.certificate() + " certifies another key, which needs a restart");
    }
    createContexts(tlsFiles);
  }

  private void createContexts(TlsFiles tlsFiles) throws IOException {
    serverTls = tlsFiles.createContext(true, SslContext.defaultServerProvider(), trust);
    clientTls = tlsFiles.createContext(false, SslContext.defaultClientProvider(), trust);
  }

  /** Returns the bound address, with the actual port if port 0 was requested. */
  public InetSocketAddress getListenAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  NettyEventLoop getLoop() {
    return loop;
  }

  PeerTrust getTrust() {
    return trust;
  }

  SslContext getClientTls() {
    return clientTls;
  }

  SslHandler createClientHandler(Channel channel) {
    return clientTls.newHandler(channel.alloc(), handshakePool);
  }

  /** Has {@code acceptor} get each connection of a peer after its TLS handshake, on the loop. */
  void setPeerAcceptor(BiConsumer<Channel, SslHandler> acceptor) {
    peerAcceptor = acceptor;
  }

  /** Logs at a limited rate, since a misconfigured peer redials several times a second. */
  void logRejection(Channel channel, Throwable cause) {
    if (cause instanceof IOException && !(cause instanceof SSLException)) {
      LOG.debug("Closing the connection {}: {}", channel, cause.toString());
    } else if (System.nanoTime() - lastRejectionLogNanos >= REJECTION_LOG_INTERVAL_NANOS) {
      lastRejectionLogNanos = System.nanoTime();
      LOG.warn("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
    }
  }

  private void acceptConnection(Channel channel) {
    if (unauthenticatedChannels.size()
        >= Math.min(
            MAX_UNAUTHENTICATED_CONNECTIONS, DescriptorShare.PEER_HANDSHAKES.computeLimit())) {
      abortChannel(unauthenticatedChannels.removeFirst());
    }
    unauthenticatedChannels.add(channel);
    Cancellable timeout =
        loop.schedule(
            AUTHENTICATION_TIMEOUT_NANOS,
            () -> {
              if (unauthenticatedChannels.contains(channel)) {
                abortChannel(channel);
              }
            });
    channel
        .closeFuture()
        .addListener(
            _ -> {
              loop.runInLoop(() -> unauthenticatedChannels.remove(channel));
              timeout.cancel();
            });
    SslHandler tls = serverTls.newHandler(channel.alloc(), handshakePool);
    channel.pipeline().addLast(tls, new HandshakeHandler(tls));
  }

  /** Closes the socket without waiting to send the TLS close message. */
  static void abortChannel(Channel channel) {
    ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
    if (tlsContext != null) {
      tlsContext.close();
    }
  }

  /** Stops listening. Call it before closing the loop, and not on the loop. */
  @Override
  public void close() {
    loop.getNettyLoop()
        .submit(
            () -> {
              serverChannel.close();
              List.copyOf(unauthenticatedChannels).forEach(PeerListener::abortChannel);
            })
        .awaitUninterruptibly();
    handshakePool.close();
  }

  /** Hands a connection to the transport or to the operator service after its TLS handshake. */
  private final class HandshakeHandler extends ChannelInboundHandlerAdapter {
    private final SslHandler tls;

    HandshakeHandler(SslHandler tls) {
      this.tls = tls;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        Channel channel = context.channel();
        context.pipeline().remove(this);
        if (hasClientCertificate()) {
          unauthenticatedChannels.remove(channel);
          peerAcceptor.accept(channel, tls);
        } else {
          operators.serveConnection(
              channel, publicKey, () -> unauthenticatedChannels.remove(channel));
        }
      }
    }

    private boolean hasClientCertificate() {
      try {
        return tls.engine().getSession().getPeerCertificates().length > 0;
      } catch (SSLPeerUnverifiedException _) {
        return false;
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      logRejection(context.channel(), cause);
      abortChannel(context.channel());
    }
  }
}
