package dev.muro.txn.server.mirror;

import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Replica;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.DirectReadPermit;
import org.jspecify.annotations.Nullable;

/**
 * Feeds <em>standby mirrors</em> what a follower applies. They get no lease, and so serve nothing,
 * until that follower leads and {@linkplain MirrorFeeds#adoptFeeds adopts} them.
 */
public record FollowerMirrorSource(Replica replica) implements MirrorSource {
  @Override
  public DirectReadPermit.@Nullable Terms refreshTerms() {
    return null;
  }

  @Override
  public boolean reserveLease(long untilNanos) {
    return false;
  }

  @Override
  public @Nullable PendingWrites getPendingWrites() {
    return null;
  }

  @Override
  public GroupDescriptor findStandbyDescriptor() {
    return replica.getDescriptor();
  }
}
