package dev.muro.pgwire.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A socket's input, with a buffer for reading ahead while the session is busy. The end of the
 * stream often follows other data, such as a Terminate message, and only a read reveals it.
 */
final class ChannelInput {
  private static final int READ_AHEAD_BYTES = 4096;

  /** The size up to which {@link #readAhead} may enlarge the buffer. */
  private static final int MAX_READ_AHEAD_BYTES = 1 << 20;

  /** The bytes that the enlarged buffers of this process may still take. */
  private static final Semaphore GROWTH_BUDGET =
      new Semaphore((int) Math.min(Runtime.getRuntime().maxMemory() / 64, Integer.MAX_VALUE));

  private final SocketChannel channel;

  /**
   * Guards the buffer and the channel's reads. It is no lock with a queue, since the carrier must
   * never wait behind a virtual thread.
   */
  private final AtomicBoolean busy = new AtomicBoolean();

  private volatile ByteBuffer buffer = ByteBuffer.allocate(READ_AHEAD_BYTES);

  /** The start of the buffered bytes, which end at the position of the buffer. */
  private int readOffset;

  private volatile int bufferedBytes;
  private volatile boolean ended;

  ChannelInput(SocketChannel channel) {
    this.channel = channel;
  }

  /** Returns whether {@link #read} has a result without reading the socket. */
  boolean hasBufferedResult() {
    return bufferedBytes > 0 || ended;
  }

  boolean hasBufferedBytes() {
    return bufferedBytes > 0;
  }

  boolean hasEnded() {
    return ended;
  }

  boolean canReadAhead() {
    return bufferedBytes < buffer.capacity() && !ended;
  }

  /** Reads like a non-blocking {@link SocketChannel}. */
  int read(ByteBuffer destination) throws IOException {
    acquireBuffer();
    try {
      if (bufferedBytes == 0) {
        return ended ? -1 : channel.read(destination);
      }
      boolean wasFull = !buffer.hasRemaining();
      int count = Math.min(bufferedBytes, destination.remaining());
      destination.put(buffer.slice(readOffset, count));
      readOffset += count;
      bufferedBytes = buffer.position() - readOffset;
      if (bufferedBytes == 0) {
        resizeBuffer(READ_AHEAD_BYTES);
      }
      // A stream such as COPY would otherwise take one system call per buffer.
      return wasFull && !ended && destination.hasRemaining()
          ? count + readFollowingBytes(destination)
          : count;
    } finally {
      busy.set(false);
    }
  }

  /** Leaves the end of the stream, or an error, to the next read. */
  private int readFollowingBytes(ByteBuffer destination) {
    try {
      int count = channel.read(destination);
      ended = count < 0;
      return Math.max(0, count);
    } catch (IOException _) {
      ended = true;
      return 0;
    }
  }

  /** Buffers the input that has arrived, unless another thread is reading. Never blocks. */
  void readAhead(boolean mayGrow) {
    if (!busy.compareAndSet(false, true)) {
      return;
    }
    try {
      for (int count = 1; count > 0 && !ended && reserveSpace(mayGrow); ) {
        count = channel.read(buffer);
        bufferedBytes = buffer.position() - readOffset;
        ended = count < 0;
        // Without a further system call: the next poll reports the end of the stream.
        count = mayGrow || !buffer.hasRemaining() ? count : 0;
      }
    } catch (IOException _) {
      ended = true;
    } finally {
      busy.set(false);
    }
  }

  /** Discards the buffered input and ends the stream. */
  void close() {
    acquireBuffer();
    try {
      ended = true;
      bufferedBytes = 0;
      readOffset = buffer.position();
      resizeBuffer(READ_AHEAD_BYTES);
    } finally {
      busy.set(false);
    }
  }

  private void acquireBuffer() {
    while (!busy.compareAndSet(false, true)) {
      Thread.onSpinWait();
    }
  }

  /** Returns whether the buffer has room for more input. */
  private boolean reserveSpace(boolean mayGrow) {
    int capacityBytes = buffer.capacity();
    if (!buffer.hasRemaining() && readOffset > 0) {
      resizeBuffer(capacityBytes);
    } else if (!buffer.hasRemaining()
        && mayGrow
        && capacityBytes < MAX_READ_AHEAD_BYTES
        && GROWTH_BUDGET.tryAcquire(capacityBytes)) {
      resizeBuffer(2 * capacityBytes);
    }
    return buffer.hasRemaining();
  }

  /** Moves the buffered bytes to the start of a buffer of {@code capacityBytes}. */
  private void resizeBuffer(int capacityBytes) {
    ByteBuffer previous = buffer.flip().position(readOffset);
    readOffset = 0;
    if (capacityBytes == previous.capacity()) {
      previous.compact();
    } else {
      buffer = ByteBuffer.allocate(capacityBytes).put(previous);
      GROWTH_BUDGET.release(Math.max(0, previous.capacity() - capacityBytes));
    }
  }
}
