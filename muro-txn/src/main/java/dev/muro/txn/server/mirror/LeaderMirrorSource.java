package dev.muro.txn.server.mirror;

import dev.muro.replica.Replica;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LimitAdvancer;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.DirectReadPermit;
import org.jspecify.annotations.Nullable;

/** Feeds mirrors under the Raft lease. */
public record LeaderMirrorSource(Replica replica, LeaderGate gate, LimitAdvancer advancer)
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
