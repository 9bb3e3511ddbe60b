package dev.muro.bench.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A client's socket whose reader is woken by a {@link ClientLoop}. Any thread may close it. */
final class LoopSocket extends SocketImpl {
  private static final long FULL_BUFFER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ClientLoop loop;
  private final SocketChannel channel;
  private volatile int timeoutMillis;

  private volatile @Nullable Thread reader;
  private final AtomicBoolean readable = new AtomicBoolean();

  /** Whether the loop polls the channel, or has been asked to. */
  private final AtomicBoolean polled = new AtomicBoolean();

  LoopSocket(ClientLoop loop) throws IOException {
    this.loop = loop;
    channel = SocketChannel.open();
  }

  @Override
  protected void connect(SocketAddress target, int connectTimeoutMillis) throws IOException {
    channel.socket().connect(target, connectTimeoutMillis);
    address = channel.socket().getInetAddress();
    port = channel.socket().getPort();
    channel.configureBlocking(false).register(loop.getSelector(), 0, this);
  }

  @Override
  protected void connect(String host, int targetPort) throws IOException {
    connect(new InetSocketAddress(host, targetPort), 0);
  }

  @Override
  protected void connect(InetAddress host, int targetPort) throws IOException {
    connect(new InetSocketAddress(host, targetPort), 0);
  }

  /** Runs on the loop. A socket that nobody reads is no longer polled, since it stays readable. */
  void signalReadable() {
    if (readable.get()) {
      setInterest(0);
      polled.set(false);
    }
    readable.set(true);
    LockSupport.unpark(reader);
  }

  /** Runs on the loop: a virtual thread that waits for the selector's locks would deadlock it. */
  private void setInterest(int operations) {
    SelectionKey key = channel.keyFor(loop.getSelector());
    if (key != null && key.isValid()) {
      key.interestOps(operations);
    }
  }

  /** Registers the caller as the reader, and returns whether a read is worth trying. */
  private boolean takeReadable() {
    reader = Thread.currentThread();
    boolean ready = readable.getAndSet(false) || !channel.isOpen();
    if (!polled.get() && polled.compareAndSet(false, true)) {
      loop.submitTask(() -> setInterest(SelectionKey.OP_READ));
    }
    return ready;
  }

  private int readBytes(ByteBuffer target) throws IOException {
    long startNanos = System.nanoTime();
    long timeoutNanos =
        timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    int byteCount = 0;
    while (byteCount == 0 && target.hasRemaining()) {
      long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
      if (takeReadable()) {
        byteCount = channel.read(target);
      } else if (remainingNanos <= 0 || Thread.currentThread().isInterrupted()) {
        throw new SocketTimeoutException("no answer within " + timeoutMillis + " ms");
      } else {
        LockSupport.parkNanos(remainingNanos);
      }
    }
    return byteCount;
  }

  @Override
  protected InputStream getInputStream() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] bytes = new byte[1];
        return read(bytes) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return readBytes(ByteBuffer.wrap(bytes, offset, length));
      }
    };
  }

  @Override
  protected OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (ByteBuffer source = ByteBuffer.wrap(bytes, offset, length); source.hasRemaining(); ) {
          if (channel.write(source) == 0) {
            LockSupport.parkNanos(FULL_BUFFER_DELAY_NANOS);
          }
        }
      }
    };
  }

  @Override
  protected void close() {
    loop.submitTask(
        () -> {
          try {
            channel.close();
          } catch (IOException _) {
            // The descriptor is released even so.
          }
          LockSupport.unpark(reader);
        });
  }

  @Override
  protected void shutdownInput() throws IOException {
    channel.shutdownInput();
  }

  @Override
  protected void shutdownOutput() throws IOException {
    channel.shutdownOutput();
  }

  @Override
  public void setOption(int option, Object value) throws SocketException {
    switch (option) {
      case SO_TIMEOUT -> timeoutMillis = (Integer) value;
      case TCP_NODELAY -> channel.socket().setTcpNoDelay((Boolean) value);
      case SO_KEEPALIVE -> channel.socket().setKeepAlive((Boolean) value);
      default -> throw createUnsupported("setting option " + option);
    }
  }

  @Override
  public Object getOption(int option) throws SocketException {
    return switch (option) {
      case SO_TIMEOUT -> timeoutMillis;
      case TCP_NODELAY -> channel.socket().getTcpNoDelay();
      case SO_KEEPALIVE -> channel.socket().getKeepAlive();
      case SO_SNDBUF -> channel.socket().getSendBufferSize();
      case SO_RCVBUF -> channel.socket().getReceiveBufferSize();
      case SO_LINGER -> channel.socket().getSoLinger();
      default -> throw createUnsupported("reading option " + option);
    };
  }

  @Override
  protected void create(boolean stream) {}

  @Override
  protected int available() {
    return 0;
  }

  @Override
  protected void bind(InetAddress host, int localPort) throws IOException {
    channel.bind(new InetSocketAddress(host, localPort));
  }

  @Override
  protected void listen(int backlog) throws IOException {
    throw createUnsupported("listen");
  }

  @Override
  protected void accept(SocketImpl socket) throws IOException {
    throw createUnsupported("accept");
  }

  @Override
  protected void sendUrgentData(int data) throws IOException {
    throw createUnsupported("urgent data");
  }

  private static SocketException createUnsupported(String operation) {
    return new SocketException("a client loop's socket does not support " + operation);
  }
}
