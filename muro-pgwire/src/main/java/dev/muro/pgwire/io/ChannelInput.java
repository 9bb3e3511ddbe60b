package dev.muro.pgwire.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A socket's input, with a buffer for reading ahead while the session is busy. The end of the
 * stream often follows other data, such as a Terminate message, and only a read reveals it.
 */
final class ChannelInput {
  /** The disconnection of a client that has sent more than this is found as the session reads. */
  private static final int READ_AHEAD_BYTES = 4096;

  private final SocketChannel channel;

  /**
   * Guards the buffer and the channel's reads. It is no lock with a queue, since the carrier must
   * never wait behind a virtual thread.
   */
  private final AtomicBoolean busy = new AtomicBoolean();

  private final ByteBuffer buffer = ByteBuffer.allocate(READ_AHEAD_BYTES);
  private volatile int bufferedBytes;
  private volatile boolean ended;

  ChannelInput(SocketChannel channel) {
    this.channel = channel;
  }

  /** Returns whether {@link #read} has a result without reading the socket. */
  boolean hasBufferedResult() {
    return bufferedBytes > 0 || ended;
  }

  boolean hasEnded() {
    return ended;
  }

  boolean canReadAhead() {
    return bufferedBytes < READ_AHEAD_BYTES && !ended;
  }

  /** Reads like a non-blocking {@link SocketChannel}. */
  int read(ByteBuffer destination) throws IOException {
    while (!busy.compareAndSet(false, true)) {
      Thread.onSpinWait();
    }
    try {
      if (bufferedBytes == 0) {
        return ended ? -1 : channel.read(destination);
      }
      int count = Math.min(bufferedBytes, destination.remaining());
      destination.put(buffer.array(), 0, count);
      bufferedBytes = buffer.flip().position(count).compact().position();
      return count;
    } finally {
      busy.set(false);
    }
  }

  /** Buffers the input that has arrived, unless another thread is reading. Never blocks. */
  void readAhead() {
    if (!busy.compareAndSet(false, true)) {
      return;
    }
    try {
      for (int count = 1; count > 0 && canReadAhead(); ) {
        count = channel.read(buffer);
        bufferedBytes = buffer.position();
        ended = count < 0;
      }
    } catch (IOException _) {
      ended = true;
    } finally {
      busy.set(false);
    }
  }
}
