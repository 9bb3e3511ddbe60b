package dev.muro.txn.server;

import dev.muro.replica.Replica;
import org.jspecify.annotations.Nullable;

/** Feeds mirrors under the Raft lease. */
record LeaderMirrorSource(Replica replica, LeaderGate gate, LimitAdvancer advancer)
    implements MirrorSource {

  @Override
  public DirectReadPermit.@Nullable Terms refreshTerms() {
    gate.updatePermit(advancer.pickReadTimestamp());
    return gate.getPermitTerms();
  }

  @Override
  public boolean reserveLease(long untilNanos) {
    return replica.reserveLease(untilNanos);
  }

  @Override
  public PendingWrites getPendingWrites() {
    return gate.getPendingWrites();
  }
}
