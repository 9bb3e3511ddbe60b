package dev.muro.server.membership;

import dev.muro.common.Disk;
import dev.muro.net.netty.FileDisk;
import dev.muro.net.operator.OperatorService;
import dev.muro.raft.log.OfflineLog;
import dev.muro.raft.log.SharedLog;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.replica.recovery.ForcedRecoveryCheck;
import dev.muro.server.DataDirectory;
import dev.muro.server.membership.MembershipProtocol.NoContent;
import dev.muro.server.recovery.RecoveryService;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * A node's side of {@code cluster upgrade}, up to the adoption of the member record. Thread-safe.
 */
final class UpgradeHandler {
  private final NodeIdentity identity;
  private final DataDirectory directory;

  UpgradeHandler(NodeIdentity identity, DataDirectory directory) {
    this.identity = identity;
    this.directory = directory;
  }

  void registerOperations(OperatorService operators) {
    operators.register(
        MembershipProtocol.GET_HISTORY,
        query -> readEvidence((store, log) -> HistoryEvidence.readEvidence(store, log, query)));
    operators.register(
        MembershipProtocol.GET_VOTERS, _ -> readEvidence(VoterEvidence::readEvidence));
    operators.register(
        MembershipProtocol.PREPARE_UPGRADE,
        _ -> {
          identity.runExclusively(this::prepareUpgrade);
          return new NoContent();
        });
  }

  private <T> T readEvidence(BiFunction<Store, OfflineLog, T> reader) throws IOException {
    CompletableFuture<T> evidence = new CompletableFuture<>();
    // The lock keeps an adoption from starting Raft while the log is open.
    identity.runExclusively(
        () -> {
          if (identity.getState() != DirectoryState.UNSTAMPED) {
            throw new IOException("another command is upgrading the node; repeat this one");
          }
          if (!StoredReplica.readAll(identity.getStore()).isEmpty()) {
            // Opening would create an empty log, and hide its loss from the next start.
            SharedLog.requireStoredLog(new FileDisk(directory.getLogDirectory()));
          }
          try (OfflineLog log = RecoveryService.openLog(directory.getLogDirectory())) {
            evidence.complete(reader.apply(identity.getStore(), log));
          }
        });
    return evidence.join();
  }

  private void prepareUpgrade() throws IOException {
    if (identity.getState() == DirectoryState.UNSTAMPED) {
      Store store = identity.getStore();
      ForcedRecoveryCheck.requireFinished(store);
      if (StoredReplica.readAll(store).isEmpty()) {
        discardCaches(store);
      }
      identity.freeze();
    }
  }

  /**
   * Deletes the cached routes and catalog, which show nothing of the cluster that they are from.
   */
  private void discardCaches(Store store) throws IOException {
    WriteBatch batch = store.createBatch();
    GossipDirectory.writeCachedRoutes(batch, List.of());
    store.write(batch);
    Disk catalogDisk = new FileDisk(directory.getCatalogDirectory());
    for (String name : catalogDisk.list()) {
      catalogDisk.delete(name);
    }
  }
}
