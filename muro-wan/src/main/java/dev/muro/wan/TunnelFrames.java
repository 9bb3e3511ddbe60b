package dev.muro.wan;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;

/**
 * The two halves of a link whose sites are on separate machines. The sending emulator applies the
 * link's rate and forwards the bytes early, with the time at which they are due. The receiving one
 * holds them until then, so the real network's latency and jitter are part of the configured delay
 * instead of being added to it.
 *
 * <p>A frame is its remaining length, the send time and the due time on the sender's clock, the
 * sender's {@link PeerClock#getMinTransitNanos}, and the bytes.
 */
final class TunnelFrames {
  private static final int TIME_FIELD_BYTES = 3 * Long.BYTES;
  private static final int MAX_FRAME_BYTES = 1 << 20;

  /** Batching saves packets on the real network, and may use this fraction of a link's delay. */
  private static final int DELAYS_PER_BATCH_INTERVAL = 4;

  private TunnelFrames() {}

  /** Returns a handler that splits a tunnel's bytes into frames, without their length. */
  static ChannelHandler createDecoder() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  /** Returns the schedule from a local node to the other site's emulator. */
  static StreamSchedule createSending(DirectedLink link, PeerClock clock) {
    // A power of two, so that links with different delays share the timer's wake-ups.
    long intervalNanos =
        Long.highestOneBit(Math.max(1, link.getDelayNanos() / DELAYS_PER_BATCH_INTERVAL));
    return new StreamSchedule() {
      @Override
      public StreamSchedule.Chunk scheduleBytes(ByteBuf bytes, long nowNanos) {
        DirectedLink.Transmission transmission = link.transmit(bytes.readableBytes(), nowNanos);
        long sendNanos = Math.ceilDiv(nowNanos, intervalNanos) * intervalNanos;
        int length = TIME_FIELD_BYTES + bytes.readableBytes();
        ByteBuf frame =
            bytes
                .alloc()
                .buffer(Integer.BYTES + length)
                .writeInt(length)
                .writeLong(sendNanos)
                .writeLong(transmission.deliverAtNanos())
                .writeLong(clock.getMinTransitNanos())
                .writeBytes(bytes);
        bytes.release();
        return new StreamSchedule.Chunk(
            frame, new DirectedLink.Transmission(sendNanos, transmission.admitNextAtNanos()));
      }

      @Override
      public boolean deliversToNode() {
        return false;
      }
    };
  }

  /** Returns the schedule from the other site's emulator to a local node. */
  static StreamSchedule createReceiving(DirectedLink link, PeerClock clock) {
    return (frame, nowNanos) -> {
      long sendNanos = frame.readLong();
      long dueNanos = frame.readLong();
      long offsetNanos = clock.updateOffset(sendNanos, nowNanos, frame.readLong());
      return new StreamSchedule.Chunk(
          frame, link.receive(frame.readableBytes(), dueNanos + offsetNanos, nowNanos));
    };
  }
}
