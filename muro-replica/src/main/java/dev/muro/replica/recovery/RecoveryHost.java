package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.Disk;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.raft.log.OfflineLog;
import dev.muro.storage.StoreReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link RecoveryParticipant} needs from its node. All methods may block. */
public interface RecoveryHost {
  /** Returns null if the node has no data. */
  @Nullable Membership findMembership();

  /** Returns whether the data directory is a copy of the one that last served. */
  boolean isCopied();

  /** Returns the groups whose replicas are intact, or null if Raft cannot be running. */
  @Nullable List<GroupId> listIntactGroups();

  /** Returns whether {@link #freezeNode} has been called since the last {@link #joinCluster}. */
  boolean isFrozen();

  /** Flushes the store, durably keeps Raft from starting, and begins to stop it if it runs. */
  void freezeNode();

  OfflineLog openLog() throws IOException;

  Disk openQuarantine() throws IOException;

  /** Returns {@link NodeReport#details}. */
  Bytes describeApplication(StoreReader store) throws IOException;

  /**
   * Replaces the application's caches, then durably adopts the membership of {@code plan} together
   * with all earlier writes to the store, and starts Raft.
   */
  void joinCluster(RecoveryPlan plan) throws IOException;
}
