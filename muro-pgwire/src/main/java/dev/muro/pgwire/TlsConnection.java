package dev.muro.pgwire;

import dev.muro.common.resource.SessionPriority;
import dev.muro.pgwire.protocol.ClientConnection;
import dev.muro.pgwire.protocol.ConnectionClosedException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that is plain until {@link #startTls}. The next read then runs the handshake. */
final class TlsConnection implements ClientConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsConnection.class);

  /** The input buffers grow to the largest record that the client has sent, at most 32 KiB. */
  private static final int INITIAL_BUFFER_BYTES = 1024;

  /**
   * PostgreSQL's size. libpq reads as little as 8 KiB of a record, and its asynchronous callers
   * then wait on the socket for the rest, which OpenSSL has already buffered.
   */
  private static final int MAX_RECORD_BYTES = 8192;

  /** Encrypting needs room for a largest record, so connections share the output buffers. */
  private static final Queue<ByteBuffer> OUTPUT_BUFFERS = new ArrayBlockingQueue<>(32);

  /** No further record is decrypted while this much plaintext is unread. */
  private static final int MAX_READ_AHEAD_BYTES = 16 * 1024;

  private final ClientConnection socket;
  private final SSLEngine engine;

  // Between calls, the remaining bytes of each are its unconsumed input.
  private ByteBuffer ciphertext = ByteBuffer.allocate(INITIAL_BUFFER_BYTES).flip();
  private ByteBuffer plaintext = ByteBuffer.allocate(INITIAL_BUFFER_BYTES).flip();

  private boolean encrypted;
  private boolean hasReceivedClose;
  private Runnable disconnectListener = () -> {};

  TlsConnection(ClientConnection socket, SSLEngine engine) {
    this.socket = socket;
    this.engine = engine;
  }

  void startTls() {
    encrypted = true;
    socket.watchUnreadInput();
  }

  boolean isEncrypted() {
    return encrypted;
  }

  @Override
  public int read(byte[] destination, int offset, int length, int timeoutMillis) {
    if (!encrypted) {
      return socket.read(destination, offset, length, timeoutMillis);
    }
    try {
      while (!plaintext.hasRemaining()) {
        if (hasReceivedClose) {
          throw new ConnectionClosedException();
        }
        if (!decryptRecords() && !receiveCiphertext(timeoutMillis)) {
          return 0;
        }
      }
    } catch (SSLException e) {
      throw reportFailure(e);
    }
    int count = Math.min(length, plaintext.remaining());
    plaintext.get(destination, offset, count);
    return count;
  }

  /** Decrypts ahead, since a close_notify can follow. Returns whether it has used a record. */
  private boolean decryptRecords() throws SSLException {
    boolean hasProgress = false;
    while (canDecryptAhead() && decryptRecord()) {
      hasProgress = true;
    }
    return hasProgress;
  }

  private boolean canDecryptAhead() {
    return !hasReceivedClose && plaintext.remaining() < MAX_READ_AHEAD_BYTES;
  }

  /** A client may wait for the answer to its close_notify before it closes the socket. */
  private void handleClose() {
    hasReceivedClose = true;
    disconnectListener.run();
    socket.shutdownInput();
  }

  /** Returns false if no whole record is buffered. */
  private boolean decryptRecord() throws SSLException {
    if (!ciphertext.hasRemaining()) {
      return false;
    }
    SSLEngineResult.Status status;
    try {
      status = engine.unwrap(ciphertext, plaintext.compact()).getStatus();
    } finally {
      plaintext.flip();
    }
    switch (status) {
      case OK -> advanceHandshake();
      case BUFFER_OVERFLOW ->
          plaintext = ByteBuffer.allocate(2 * plaintext.capacity()).put(plaintext).flip();
      case BUFFER_UNDERFLOW -> {}
      case CLOSED -> handleClose();
    }
    return status != SSLEngineResult.Status.BUFFER_UNDERFLOW;
  }

  /** Returns false after {@code timeoutMillis}. */
  @SuppressWarnings("ByteBufferBackingArray") // This class allocates all of its buffers.
  private boolean receiveCiphertext(int timeoutMillis) {
    if (ciphertext.remaining() == ciphertext.capacity()) {
      ciphertext = ByteBuffer.allocate(2 * ciphertext.capacity()).put(ciphertext).flip();
    }
    int end = ciphertext.compact().flip().limit();
    int count = socket.read(ciphertext.array(), end, ciphertext.capacity() - end, timeoutMillis);
    ciphertext.limit(end + count);
    return count > 0;
  }

  /** Runs a handshake or key update until it needs the client's next record. */
  private void advanceHandshake() throws SSLException {
    while (true) {
      switch (engine.getHandshakeStatus()) {
        // The signature would delay every session that shares this thread's carrier.
        case NEED_TASK -> CompletableFuture.runAsync(engine.getDelegatedTask()).join();
        case NEED_WRAP -> sendRecord(ByteBuffer.allocate(0));
        default -> {
          return;
        }
      }
    }
  }

  @Override
  public void write(byte[] source, int length) {
    if (!encrypted) {
      socket.write(source, length);
      return;
    }
    try {
      ByteBuffer remaining = ByteBuffer.wrap(source, 0, length);
      while (remaining.position() < length) {
        sendRecord(remaining.limit(Math.min(length, remaining.position() + MAX_RECORD_BYTES)));
      }
    } catch (SSLException e) {
      throw reportFailure(e);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // This class allocates all of its buffers.
  private void sendRecord(ByteBuffer source) throws SSLException {
    int recordBytes = engine.getSession().getPacketBufferSize();
    ByteBuffer output = OUTPUT_BUFFERS.poll();
    if (output == null || output.capacity() < recordBytes) {
      output = ByteBuffer.allocate(recordBytes);
    }
    if (engine.wrap(source, output.clear()).getStatus() != SSLEngineResult.Status.OK) {
      throw new ConnectionClosedException();
    }
    socket.write(output.array(), output.position());
    OUTPUT_BUFFERS.offer(output);
  }

  private ConnectionClosedException reportFailure(SSLException failure) {
    LOGGER.info("TLS with the client {} failed: {}", getClientAddress(), failure.getMessage());
    return new ConnectionClosedException();
  }

  @Override
  public InetAddress getClientAddress() {
    return socket.getClientAddress();
  }

  @Override
  public void serveInput(Runnable handler) {
    Runnable drainer =
        () -> {
          while (plaintext.hasRemaining() || ciphertext.hasRemaining()) {
            handler.run();
          }
        };
    drainer.run();
    socket.serveInput(
        () -> {
          handler.run();
          drainer.run();
        });
  }

  @Override
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
    socket.setDisconnectListener(listener);
  }

  @Override
  public void setBacklogListener(Runnable listener) {
    socket.setBacklogListener(listener);
  }

  @Override
  public void setPriority(SessionPriority priority) {
    socket.setPriority(priority);
  }

  @Override
  public boolean takeRefusal() {
    return socket.takeRefusal();
  }

  @Override
  public void setHoldsLocks(boolean holdsLocks) {
    socket.setHoldsLocks(holdsLocks);
  }

  @Override
  public long getIdleNanos() {
    return socket.getIdleNanos();
  }

  @Override
  public boolean pollDisconnect() {
    boolean isKnown = socket.pollDisconnect();
    try {
      boolean hasProgress = encrypted;
      while (hasProgress && canDecryptAhead()) {
        hasProgress =
            decryptRecords() || (socket.hasBufferedInput() && receiveCiphertext(NO_TIMEOUT));
      }
    } catch (SSLException | ConnectionClosedException _) {
      handleClose();
    }
    return isKnown;
  }

  @Override
  public void watchUnreadInput() {
    socket.watchUnreadInput();
  }

  @Override
  public boolean hasBufferedInput() {
    return encrypted ? plaintext.hasRemaining() : socket.hasBufferedInput();
  }

  @Override
  public void shutdownInput() {
    socket.shutdownInput();
  }

  @Override
  public void close() {
    socket.close();
  }
}
