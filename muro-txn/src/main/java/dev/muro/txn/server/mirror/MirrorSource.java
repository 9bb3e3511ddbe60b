package dev.muro.txn.server.mirror;

import dev.muro.replica.GroupDescriptor;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.DirectReadPermit;
import org.jspecify.annotations.Nullable;

/** The leader or read lease holder whose own lease covers those of its mirrors, or a standby. */
interface MirrorSource {

  /** Returns the present terms of direct reads, or null if there are none. */
  DirectReadPermit.@Nullable Terms refreshTerms();

  /** Returns whether the source's lease lasts until {@code untilNanos}, and makes sure of that. */
  boolean reserveLease(long untilNanos);

  /**
   * Returns the writes that the feeds follow, or null unless the source leads. Under a read lease,
   * no write happens within an epoch, and any may happen between two.
   */
  @Nullable PendingWrites getPendingWrites();

  /** Returns the descriptor of the replica if it feeds standby mirrors, and otherwise null. */
  default @Nullable GroupDescriptor findStandbyDescriptor() {
    return null;
  }
}
