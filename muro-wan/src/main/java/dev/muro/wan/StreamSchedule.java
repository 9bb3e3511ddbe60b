package dev.muro.wan;

import io.netty.buffer.ByteBuf;

/** Decides when a {@link DelayedStream} forwards what it has read, and in which form. */
@FunctionalInterface
interface StreamSchedule {
  /** The bytes to forward and their schedule. */
  record Chunk(ByteBuf bytes, DirectedLink.Transmission transmission) {}

  /** Takes ownership of {@code bytes}, which were read at {@code nowNanos}. */
  Chunk scheduleBytes(ByteBuf bytes, long nowNanos);

  /** Returns whether the stream ends at a node, so that its timing is the link's delay error. */
  default boolean deliversToNode() {
    return true;
  }

  /** Returns the schedule of a process that serves both ends of {@code link}. */
  static StreamSchedule createDirect(DirectedLink link) {
    return (bytes, nowNanos) -> new Chunk(bytes, link.transmit(bytes.readableBytes(), nowNanos));
  }
}
