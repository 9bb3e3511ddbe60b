package dev.muro.net.netty;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;

/**
 * The frames that wait for a connection. They stay references to the senders' arrays and are copied
 * only as fast as the socket drains, so a slow peer costs no buffer memory.
 */
final class SendQueue {
  /** The heap that a queued frame occupies beyond its payload. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  private static final int MAX_SMALL_FRAME_BYTES = 32 << 10;

  /** Small frames may take this much beyond a full queue, so that large ones drop no commits. */
  private static final long SMALL_FRAME_RESERVE_BYTES = 256 << 10;

  private final long capacityBytes;
  private final SendBudget budget;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();

  /** The wire bytes of all frames that are not yet written. */
  private long pendingBytes;

  /** The heap of the small ones among them. */
  private long smallFrameBytes;

  /** The wire bytes of the first frame that are already written. */
  private int writtenBytes;

  SendQueue(long capacityBytes, SendBudget budget) {
    this.budget = budget;
    this.capacityBytes = capacityBytes;
  }

  /**
   * Returns false if the queue is full. The last frame can exceed the capacity, so any size passes.
   */
  boolean offerFrame(Frame frame) {
    boolean isFull =
        pendingBytes + (long) frames.size() * FRAME_OVERHEAD_BYTES >= capacityBytes
            || !budget.allowsGrowth(pendingBytes);
    long smallBytes = countSmallBytes(frame);
    if (isFull
        && (smallBytes == 0
            || smallFrameBytes >= Math.min(capacityBytes, SMALL_FRAME_RESERVE_BYTES))) {
      return false;
    }
    frames.add(frame);
    smallFrameBytes += smallBytes;
    addPendingBytes(frame.getWireBytes());
    return true;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /** Moves bytes into {@code output} until the queue is empty or the buffer is full. */
  void drainTo(ByteBuf output) {
    int startIndex = output.writerIndex();
    while (!frames.isEmpty()) {
      Frame frame = frames.element();
      if (writtenBytes == 0) {
        if (output.writableBytes() < Frame.HEADER_BYTES) {
          break;
        }
        output.writeInt(frame.payload().length()).writeByte(frame.type());
        writtenBytes = Frame.HEADER_BYTES;
      }
      int byteCount = Math.min(output.writableBytes(), frame.getWireBytes() - writtenBytes);
      output.writeBytes(frame.payload().unwrap(), writtenBytes - Frame.HEADER_BYTES, byteCount);
      writtenBytes += byteCount;
      if (writtenBytes < frame.getWireBytes()) {
        break;
      }
      smallFrameBytes -= countSmallBytes(frames.remove());
      writtenBytes = 0;
    }
    addPendingBytes(startIndex - (long) output.writerIndex());
  }

  void clear() {
    frames.clear();
    smallFrameBytes = 0;
    addPendingBytes(-pendingBytes);
    writtenBytes = 0;
  }

  private static long countSmallBytes(Frame frame) {
    int wireBytes = frame.getWireBytes();
    return wireBytes <= MAX_SMALL_FRAME_BYTES ? wireBytes + FRAME_OVERHEAD_BYTES : 0;
  }

  private void addPendingBytes(long byteCount) {
    pendingBytes += byteCount;
    budget.addPendingBytes(byteCount);
  }
}
