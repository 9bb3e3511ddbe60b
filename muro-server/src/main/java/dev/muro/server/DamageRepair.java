package dev.muro.server;

import dev.muro.common.ClusterTopology;
import dev.muro.common.CorruptDataException;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.net.operator.OperatorSession;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.server.membership.CommitIndexes;
import dev.muro.server.membership.MembershipProtocol;
import dev.muro.server.membership.NodeDescription;
import dev.muro.server.membership.RedundancyCheck;
import dev.muro.storage.rocks.RocksStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up a node's damaged data, but only after a {@link RedundancyCheck} has passed. Until then
 * the node serves what it can read, or waits if it cannot start. Thread-safe.
 */
final class DamageRepair {
  private static final Logger LOG = LoggerFactory.getLogger(DamageRepair.class);

  private final NodeConfig config;
  private final DataDirectory directory;
  private final RedundancyCheck redundancy;
  private final FatalErrorHandler fatalErrors;
  private final CompletableFuture<String> damage = new CompletableFuture<>();
  private volatile boolean followsFatalDamage;
  private volatile @Nullable Map<GroupId, Long> commitIndexes;

  DamageRepair(
      NodeConfig config,
      DataDirectory directory,
      RedundancyCheck redundancy,
      FatalErrorHandler fatalErrors) {
    this.config = config;
    this.directory = directory;
    this.redundancy = redundancy;
    this.fatalErrors = fatalErrors;
  }

  /** Records damage that a read has met. Does not block. */
  void reportDamage(Throwable failure) {
    if (redundancy.markDamaged()) {
      LOG.error(
          "the data is corrupt; the node replaces it once other nodes have all of it", failure);
    }
    damage.complete(failure.toString());
  }

  /** Moves the data aside if it is known to be redundant. The store must not be open. Blocking. */
  void prepareStart() throws IOException {
    String reason = directory.takeDamageMarker();
    if (reason != null && !directory.isMarkedCorrupt()) {
      commitIndexes = CommitIndexes.readIndexes(this::readReplicas, directory.getLogDirectory());
      if (isRedundantWhileStopped()) {
        directory.markCorrupt(reason);
      } else {
        followsFatalDamage = true;
        reportDamage(new CorruptDataException(reason));
      }
    }
    directory.quarantineIfCorrupt();
  }

  /**
   * Restarts the process if that can repair {@code failure} of a start. If damage has also ended
   * the previous process, it first blocks until the data is redundant.
   */
  void handleStartFailure(Exception failure) throws IOException {
    if (!followsFatalDamage || !CorruptDataException.isCauseOf(failure)) {
      fatalErrors.restartIfRepairable(failure);
      return;
    }
    LOG.error(
        "node {} cannot start, and keeps its corrupt data until each of its groups has a current majority without it",
        config.name(),
        failure);
    quarantineWhen(this::isRedundantWhileStopped, failure.toString());
  }

  /** Waits for damage in a running node, and then for its repair. An interrupt ends it. */
  void monitorNode(ClusterTopology topology) {
    try {
      quarantineWhen(
          () -> redundancy.tryConfirmRedundancy(topology.getMembership(), null), damage.get());
    } catch (InterruptedException | InterruptedIOException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | IOException e) {
      LOG.error("cannot mark {} as corrupt", directory.root(), e);
    }
  }

  private void quarantineWhen(BooleanSupplier isRedundant, String reason) throws IOException {
    while (!isRedundant.getAsBoolean()) {
      try {
        Thread.sleep(RedundancyCheck.MIN_INTERVAL);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while the corrupt data was not redundant");
      }
    }
    fatalErrors.quarantineData(reason);
  }

  /**
   * The store may not yield its member record, so a peer's is used. Nodes that a recovery has
   * removed are still in the configuration, but they run another cluster.
   */
  private boolean isRedundantWhileStopped() {
    Long clusterId = directory.findClusterId();
    return MembershipProtocol.describeNodes(
            new OperatorSession(config.mapAddresses(), config.password()))
        .responses()
        .values()
        .stream()
        .filter(NodeDescription::running)
        .map(peer -> Objects.requireNonNull(peer.membership()))
        .filter(
            remote ->
                clusterId == null
                    || remote.clusterId() == clusterId
                    || remote.predecessorIds().contains(clusterId))
        .max(
            Comparator.comparingInt((Membership remote) -> remote.predecessorIds().size())
                .thenComparingInt(remote -> remote.members().size()))
        .filter(remote -> redundancy.tryConfirmRedundancy(remote, commitIndexes))
        .isPresent();
  }

  private List<StoredReplica> readReplicas() {
    try (RocksStore store = RocksStore.open(directory.getStoreDirectory())) {
      return StoredReplica.readAll(store);
    }
  }
}
