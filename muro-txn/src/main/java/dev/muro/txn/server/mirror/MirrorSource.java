package dev.muro.txn.server.mirror;

import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.DirectReadPermit;
import org.jspecify.annotations.Nullable;

/** The leader, or the holder of a read lease, whose own lease covers those of its mirrors. */
interface MirrorSource {

  /** Returns the present terms of direct reads, or null if there are none. */
  DirectReadPermit.@Nullable Terms refreshTerms();

  /** Returns whether the source's lease lasts until {@code untilNanos}, and makes sure of that. */
  boolean reserveLease(long untilNanos);

  /**
   * Returns the writes that the feeds follow, or null under a read lease. No write then happens
   * within an epoch, and any may happen between two.
   */
  @Nullable PendingWrites getPendingWrites();
}
