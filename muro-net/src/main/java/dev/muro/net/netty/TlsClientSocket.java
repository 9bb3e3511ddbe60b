package dev.muro.net.netty;

import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;

/** TLS on a socket that Netty does not poll. Not thread-safe. */
final class TlsClientSocket {
  /** Holds several records. */
  private static final int BUFFER_BYTES = 64 << 10;

  private final SocketChannel channel;
  private final SSLEngine engine;

  // Between calls, each buffer is ready to be filled.
  private final ByteBuffer received = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ByteBuffer decrypted = ByteBuffer.allocateDirect(2 * BUFFER_BYTES);
  private final ByteBuffer encrypted = ByteBuffer.allocateDirect(BUFFER_BYTES);

  TlsClientSocket(SocketChannel channel, SSLEngine engine) {
    this.channel = channel;
    this.engine = engine;
  }

  /** Runs the handshake. The channel must be in blocking mode. */
  void performHandshake() throws IOException {
    engine.beginHandshake();
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_WRAP -> write(ByteBuffer.allocate(0));
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
          if (!decryptRecords()
              && engine.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_UNWRAP) {
            receiveBytes();
          }
        }
        case FINISHED, NOT_HANDSHAKING -> {
          return;
        }
      }
    }
  }

  /** Sends as much of {@code data} as the socket takes, and returns whether nothing is left. */
  boolean write(ByteBuffer data) throws IOException {
    do {
      checkOpen(engine.wrap(data, encrypted));
      channel.write(encrypted.flip());
    } while (encrypted.compact().position() == 0 && data.hasRemaining());
    return encrypted.position() == 0;
  }

  /** Reads the socket once. The result is valid until the next call. */
  ByteBuffer read() throws IOException {
    receiveBytes();
    decrypted.clear();
    var _ = decryptRecords();
    return decrypted.flip();
  }

  /** Frees the native engine. */
  void releaseEngine() {
    ReferenceCountUtil.release(engine);
  }

  private void receiveBytes() throws IOException {
    if (channel.read(received) < 0) {
      throw new EOFException("the peer closed the connection");
    }
  }

  /** Returns whether the engine consumed any input. */
  private boolean decryptRecords() throws IOException {
    received.flip();
    boolean hasProgress;
    // After a delegated task, the handshake goes on without further input.
    do {
      SSLEngineResult result = checkOpen(engine.unwrap(received, decrypted));
      hasProgress = result.bytesConsumed() + result.bytesProduced() > 0;
    } while (hasProgress && received.hasRemaining());
    boolean hasConsumed = received.position() > 0;
    received.compact();
    return hasConsumed;
  }

  private static SSLEngineResult checkOpen(SSLEngineResult result) throws EOFException {
    if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
      throw new EOFException("the peer closed the TLS session");
    }
    return result;
  }
}
