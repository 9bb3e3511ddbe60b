package dev.muro.net.netty;

import dev.muro.common.Bytes;
import dev.muro.common.SocketPoller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection for direct calls, whose I/O a poller does. Responses arrive in the order of the
 * requests. A session has one call at a time, which bounds the queues.
 *
 * <p>Only the poller's threads take the monitor, so neither a session nor the node loop waits.
 */
final class CallConnection {
  private static final Logger LOG = LoggerFactory.getLogger(CallConnection.class);
  private static final int CONNECT_TIMEOUT_TICKS = 8;
  private static final int RESPONSE_TIMEOUT_TICKS = 2;

  /** An earlier close would cost an overloaded peer a handshake with each node of its site. */
  private static final int CLOSE_AFTER_UNANSWERED_TICKS = 20;

  private static final int KEEP_ALIVE_INTERVAL_TICKS = 8;
  private static final int WRITE_BYTES = 16 << 10;

  private record Call(Bytes request, Consumer<Bytes> callback) {}

  private record Established(TlsClientSocket socket, SelectionKey key) {}

  private final SocketPoller poller;
  private final Queue<Call> unsentCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushQueued = new AtomicBoolean();
  private final AtomicInteger tickCount = new AtomicInteger();
  private volatile @Nullable SocketChannel channel;
  private volatile @Nullable Established established;
  private volatile boolean isClosed;
  private volatile boolean hasDialed;

  /** Whether responses are overdue. New calls are declined until they have all arrived. */
  private volatile boolean isOverdue;

  // Guarded by the monitor.
  private final SendQueue frames = new SendQueue(Long.MAX_VALUE, new SendBudget(Long.MAX_VALUE));
  private final ByteBuffer output = ByteBuffer.allocateDirect(WRITE_BYTES);
  private final ByteBuf outputWriter = Unpooled.wrappedBuffer(output);
  private final FrameDecoder decoder = new FrameDecoder();
  private final Queue<Consumer<Bytes>> callbacks = new ArrayDeque<>();
  private int unansweredTickCount;

  CallConnection(SocketPoller poller) {
    this.poller = poller;
    output.limit(0);
  }

  /** Dials {@code peer}, and hands the socket to the poller. Blocks until then or a close. */
  void connectToPeer(Bytes hello, PeerAddress peer, PeerListener listener) {
    SSLEngine engine = listener.getClientTls().newEngine(ByteBufAllocator.DEFAULT);
    try {
      InetAddress address = InetAddress.getByName(peer.host());
      SocketChannel opened = SocketChannel.open();
      channel = opened;
      opened.setOption(StandardSocketOptions.TCP_NODELAY, true);
      opened.connect(new InetSocketAddress(address, peer.port()));
      TlsClientSocket socket = new TlsClientSocket(opened, engine);
      socket.performHandshake();
      listener.getTrust().verifyIdentity(engine, peer.node());
      opened.configureBlocking(false);
      poller.submitTask(() -> registerSocket(opened, socket, hello));
    } catch (IOException e) {
      LOG.debug("Dialing {} for direct calls failed: {}", peer, e.toString());
      ReferenceCountUtil.release(engine);
      close();
    } finally {
      hasDialed = true;
    }
  }

  /** The flush follows the poller's ready sessions, so their calls share one system call. */
  void sendCall(Bytes request, Consumer<Bytes> callback) {
    if (established == null || isOverdue) {
      callback.accept(Bytes.EMPTY);
      return;
    }
    unsentCalls.add(new Call(request, callback));
    if (isFlushQueued.compareAndSet(false, true)) {
      poller.submitTask(this::flushCalls);
    }
  }

  /** Enforces the timeouts, and returns the number of ticks so far. */
  int tick() {
    int count = tickCount.incrementAndGet();
    if (established != null) {
      poller.submitTask(this::checkResponses);
      if (count % KEEP_ALIVE_INTERVAL_TICKS == 0) {
        sendCall(Bytes.EMPTY, _ -> {});
      }
    } else if (count > CONNECT_TIMEOUT_TICKS) {
      close();
    }
    return count;
  }

  boolean hasEnded() {
    return isClosed && hasDialed;
  }

  /** Closes the socket, and has the poller decline the calls in progress. */
  void close() {
    isClosed = true;
    poller.submitTask(this::declineCalls);
    SocketChannel opened = channel;
    try {
      if (opened != null) {
        opened.close();
      }
    } catch (IOException e) {
      LOG.debug("Closing {} failed: {}", opened, e.toString());
    }
  }

  private synchronized void registerSocket(
      SocketChannel opened, TlsClientSocket socket, Bytes hello) {
    try {
      frames.offerFrame(new Frame(Frame.CALL, hello));
      established = new Established(socket, poller.registerChannel(opened, this::handleReadiness));
      flushCalls();
    } catch (IOException e) {
      socket.releaseEngine();
      failConnection(e);
    }
  }

  private synchronized void flushCalls() {
    isFlushQueued.set(false);
    for (Call call; (call = unsentCalls.poll()) != null; ) {
      frames.offerFrame(new Frame(Frame.CALL, call.request()));
      callbacks.add(call.callback());
    }
    Established current = established;
    if (current == null) {
      declineCalls();
      return;
    }
    try {
      boolean isWritten;
      do {
        if (!output.hasRemaining()) {
          frames.drainTo(outputWriter.clear());
          output.clear().limit(outputWriter.writerIndex());
        }
        isWritten = current.socket().write(output);
      } while (isWritten && frames.getPendingBytes() > 0);
      current.key().interestOps(SelectionKey.OP_READ | (isWritten ? 0 : SelectionKey.OP_WRITE));
    } catch (IOException | CancelledKeyException e) {
      failConnection(e);
    }
  }

  private synchronized void handleReadiness() {
    Established current = established;
    if (current == null) {
      return;
    }
    try {
      ByteBuf input = Unpooled.wrappedBuffer(current.socket().read());
      for (Frame frame; (frame = decoder.decodeFrame(input)) != null; ) {
        if (frame.type() != Frame.CALL || callbacks.isEmpty()) {
          throw new IOException("unexpected frame of type " + frame.type());
        }
        unansweredTickCount = 0;
        callbacks.remove().accept(frame.payload());
      }
      if (callbacks.isEmpty()) {
        isOverdue = false;
      }
      if (current.key().interestOps() != SelectionKey.OP_READ) {
        flushCalls();
      }
    } catch (IOException | CancelledKeyException e) {
      failConnection(e);
    }
  }

  private synchronized void checkResponses() {
    unansweredTickCount = callbacks.isEmpty() ? 0 : unansweredTickCount + 1;
    if (unansweredTickCount >= CLOSE_AFTER_UNANSWERED_TICKS) {
      failConnection(new SocketTimeoutException("the peer does not answer"));
    } else if (unansweredTickCount >= RESPONSE_TIMEOUT_TICKS) {
      isOverdue = true;
      for (int remainingCount = callbacks.size(); remainingCount > 0; remainingCount--) {
        // The placeholder discards the late response.
        callbacks.add(_ -> {});
        callbacks.remove().accept(Bytes.EMPTY);
      }
    }
  }

  private void failConnection(Exception cause) {
    LOG.debug("Closing the connection for direct calls {}: {}", channel, cause.toString());
    close();
  }

  private synchronized void declineCalls() {
    Established ended = established;
    established = null;
    if (ended != null) {
      ended.socket().releaseEngine();
    }
    frames.clear();
    while (!callbacks.isEmpty()) {
      callbacks.remove().accept(Bytes.EMPTY);
    }
  }
}
