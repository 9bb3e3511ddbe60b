package dev.muro.server.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Disk;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.net.netty.FileDisk;
import dev.muro.net.operator.Operation;
import dev.muro.net.operator.OperatorService;
import dev.muro.raft.host.RaftOptions;
import dev.muro.raft.log.OfflineLog;
import dev.muro.replica.host.ReplicaManager;
import dev.muro.replica.recovery.RecoveryHost;
import dev.muro.replica.recovery.RecoveryParticipant;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.replica.recovery.RecoveryProtocol.Request;
import dev.muro.replica.recovery.RecoveryProtocol.Response;
import dev.muro.schema.store.CatalogReport;
import dev.muro.schema.store.RecoveredSchema;
import dev.muro.server.membership.DirectoryState;
import dev.muro.server.membership.NodeIdentity;
import dev.muro.storage.Store;
import dev.muro.storage.StoreReader;
import dev.muro.table.delta.RowTransformer;
import dev.muro.txn.state.OfflineGroupState;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers {@code muro recover} on one node, whether or not its Raft runs. Thread-safe. */
public final class RecoveryService implements RecoveryHost {
  public static final Operation<Request, Response> OPERATION =
      new Operation<>("recovery", Codec.of(Request.class), Codec.of(Response.class));

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryService.class);

  /** The parts of the data directory that a recovery changes, apart from the store. */
  public record Directories(Path log, Path catalog, Path quarantine) {}

  private final NodeIdentity identity;
  private final Directories directories;
  private final Runnable restartProcess;
  private final RecoveryParticipant participant;
  private volatile Supplier<List<GroupId>> intactGroups = List::of;

  /** Whether this process was frozen after it may have started Raft. */
  private volatile boolean restartPending;

  public RecoveryService(
      Store store, NodeIdentity identity, Directories directories, Runnable restartProcess) {
    this.identity = identity;
    this.directories = directories;
    this.restartProcess = restartProcess;
    participant =
        new RecoveryParticipant(
            store,
            this,
            (reader, groupId) -> new OfflineGroupState(reader, groupId, new RowTransformer()),
            new SecureRandom());
  }

  /** Finishes an interrupted installation of a plan, and starts to answer. Blocking. */
  public void startService(OperatorService operators) throws IOException {
    participant.resumeInstallation();
    operators.register(OPERATION, participant::handleRequest);
  }

  public void attachReplicas(ReplicaManager replicas, Executor nodeLoop) {
    intactGroups =
        () ->
            Futures.await(CompletableFuture.supplyAsync(replicas::prepareRecoveryReport, nodeLoop));
  }

  @Override
  public @Nullable Membership findMembership() {
    return identity.findMembership();
  }

  @Override
  public boolean isCopied() {
    return identity.getState() == DirectoryState.COPIED;
  }

  @Override
  public @Nullable List<GroupId> listIntactGroups() {
    return restartPending ? List.of() : identity.isReady() ? intactGroups.get() : null;
  }

  @Override
  public boolean isFrozen() {
    return identity.isFrozen();
  }

  @Override
  public void freezeNode() {
    identity.freeze();
    LOG.warn("an operator has suspended this node; it serves again once muro recover has finished");
    if (identity.getState() == DirectoryState.BOUND) {
      restartPending = true;
      restartProcess.run();
    }
  }

  @Override
  public OfflineLog openLog() throws IOException {
    return openLog(directories.log());
  }

  /** Opens the Raft log in {@code logDirectory}, which Raft must not have open. */
  public static OfflineLog openLog(Path logDirectory) throws IOException {
    return new OfflineLog(
        new FileDisk(logDirectory),
        RaftOptions.DEFAULT.segmentBytes(),
        new SecureRandom().nextLong());
  }

  @Override
  public Disk openQuarantine() throws IOException {
    return new FileDisk(directories.quarantine());
  }

  @Override
  public Bytes describeApplication(StoreReader store) throws IOException {
    if (identity.getState() == DirectoryState.UNSTAMPED
        || identity.getState() == DirectoryState.OUTDATED) {
      throw new IOException(
          "the node has data of an earlier release; run muro cluster upgrade first");
    }
    return CatalogReport.encodeReport(store, new FileDisk(directories.catalog()));
  }

  @Override
  public void joinCluster(RecoveryPlan plan) throws IOException {
    RecoveredSchema.decodeFrom(plan).writeCache(new FileDisk(directories.catalog()));
    identity.adopt(plan.membership());
    LOG.warn(
        "a recovery has made this node a member of cluster {}",
        plan.membership().formatClusterId());
  }
}
