package dev.muro.replica.recovery;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.log.LogPosition;
import dev.muro.raft.log.OfflineLog;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.lifecycle.CatchUpTracker;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.replica.recovery.RecoveryProtocol.Install;
import dev.muro.replica.recovery.RecoveryProtocol.Request;
import dev.muro.replica.recovery.RecoveryProtocol.Response;
import dev.muro.storage.Store;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One node's side of a recovery. Its state is in the store, so a crash or a restored disk takes it
 * back together with the data. The node is, in this order:
 *
 * <ol>
 *   <li>serving, or waiting for its identity;
 *   <li>suspended: it has a {@link Suspension}, is frozen and has restarted;
 *   <li>installing: it has stored a plan for that suspension, and continues it at each start;
 *   <li>serving in the new cluster. It keeps the plan for the nodes that have yet to get it.
 * </ol>
 */
public final class RecoveryParticipant {
  /**
   * The node's last suspension.
   *
   * @param intactGroups as the last process that ran Raft knew them
   * @param finishedStepCount of the installation: its groups, and then each system command
   */
  record Suspension(long id, List<GroupId> intactGroups, int finishedStepCount) {}

  private static final Codec<Suspension> SUSPENSION_CODEC = Codec.ofStored(Suspension.class);
  private static final Codec<Install> INSTALL_CODEC = Codec.ofStored(Install.class);
  private static final Bytes SUSPENSION_KEY = StoreKeys.encodeNodeKey(Bytes.ofUtf8("suspension"));
  private static final Bytes INSTALL_KEY = StoreKeys.encodeNodeKey(Bytes.ofUtf8("recovery-plan"));

  private final Store store;
  private final RecoveryHost host;
  private final OfflineStateMachine.Factory machines;
  private final RandomGenerator random;

  public RecoveryParticipant(
      Store store,
      RecoveryHost host,
      OfflineStateMachine.Factory machines,
      RandomGenerator random) {
    this.store = store;
    this.host = host;
    this.machines = machines;
    this.random = random;
  }

  public synchronized Response handleRequest(Request request) throws IOException {
    Map<GroupId, LogPosition> logEnds = Map.of();
    List<GroupDescriptor> newerGroups = List.of();
    switch (request) {
      case RecoveryProtocol.Describe _, RecoveryProtocol.FetchInstall _ -> {}
      case RecoveryProtocol.FetchDirectory(Map<GroupId, Long> known) ->
          newerGroups =
              GossipDirectory.readCachedRoutes(store).stream()
                  .map(GroupRoute::descriptor)
                  .filter(group -> group.generation() > known.getOrDefault(group.groupId(), -1L))
                  .toList();
      case RecoveryProtocol.Suspend _ -> suspendNode();
      case RecoveryProtocol.Replay replay -> logEnds = replayLogs(replay.highestTerms());
      case Install install -> storePlan(install);
    }
    Suspension suspension = findSuspension();
    Install install = findInstall();
    return new Response(
        host.findMembership(),
        host.isCopied(),
        suspension == null ? null : suspension.id(),
        install == null ? null : install.plan().membership().clusterId(),
        request instanceof RecoveryProtocol.FetchInstall ? install : null,
        newerGroups,
        createReport(suspension, logEnds));
  }

  private void suspendNode() {
    if (!host.isFrozen()) {
      writeSuspension(
          store.createBatch(), new Suspension(random.nextLong(), listIntactGroups(null), 0));
      host.freezeNode();
    }
  }

  /** Returns the last position of each log. */
  private Map<GroupId, LogPosition> replayLogs(Map<GroupId, Long> highestTerms) throws IOException {
    if (findSuspension() == null || findPendingInstall() != null) {
      throw new IOException(
          "the node is not suspended, or has received another plan; repeat the command");
    }
    try (OfflineLog log = host.openLog()) {
      LogReplayer.replayLogs(store, log, machines, highestTerms);
      return log.getLastPositions();
    }
  }

  /**
   * Ignores a plan for another state of this disk, which then counts as lost in the new cluster.
   */
  private void storePlan(Install install) throws IOException {
    Suspension suspension = findSuspension();
    if (suspension != null
        && install.suspensionIds().containsKey(suspension.id())
        && findPendingInstall() == null) {
      WriteBatch batch = store.createBatch();
      batch.put(INSTALL_KEY, INSTALL_CODEC.encode(install));
      store.write(batch);
      store.flush();
    }
    resumeInstallation();
  }

  /** Finishes the installation of a stored plan, if one is pending. Call it at each start. */
  public synchronized void resumeInstallation() throws IOException {
    Suspension suspension = findSuspension();
    Install install = findPendingInstall();
    if (suspension == null || install == null) {
      return;
    }
    RecoveryPlan plan = install.plan();
    NodeId self = Objects.requireNonNull(install.suspensionIds().get(suspension.id()));
    RecoveryPlan.Group system = plan.getSystemGroup();
    List<Bytes> commands = system.sourceNode().equals(self) ? plan.systemCommands() : List.of();
    for (int step = suspension.finishedStepCount(); step <= commands.size(); step++) {
      WriteBatch batch = store.createBatch();
      if (step == 0) {
        installGroups(install, self, batch);
      } else {
        machines.open(store, system.replica().getGroupId()).apply(0, commands.get(step - 1), batch);
      }
      writeSuspension(batch, new Suspension(suspension.id(), List.of(), step + 1));
    }
    host.joinCluster(plan);
  }

  private void installGroups(Install install, NodeId self, WriteBatch batch) throws IOException {
    RecoveryPlan plan = install.plan();
    try (OfflineLog log = host.openLog()) {
      // The disk may have been restored to a time between the suspension and the report.
      LogReplayer.replayLogs(store, log, machines, install.highestTerms());
      PlanInstaller installer = new PlanInstaller(store, machines, plan, self);
      for (GroupDescriptor copy : installer.listDiscardedCopies()) {
        // Any other copy is an earlier state of a complete one.
        if (install.outdatedNodes().contains(self)
            || plan.losses().stream().anyMatch(loss -> copy.overlapsSpans(loss.spans()))) {
          CopyQuarantine.saveCopy(
              store, copy, plan.membership().clusterId(), host.openQuarantine());
        }
      }
      installer.installGroups(log, batch);
    }
  }

  private NodeReport createReport(
      @Nullable Suspension suspension, Map<GroupId, LogPosition> logEnds) throws IOException {
    Set<GroupId> intactGroups = Set.copyOf(listIntactGroups(suspension));
    try (StoreView view = store.openView()) {
      return new NodeReport(
          CatchUpTracker.isDiskLost(view),
          StoredReplica.readAll(view).stream()
              .map(
                  replica ->
                      new NodeReport.Copy(
                          replica,
                          intactGroups.contains(replica.getGroupId()),
                          machines.open(view, replica.getGroupId()).summarizeCopy()))
              .toList(),
          logEnds,
          host.describeApplication(view));
    }
  }

  private List<GroupId> listIntactGroups(@Nullable Suspension suspension) {
    return suspension != null
        ? suspension.intactGroups()
        : Objects.requireNonNullElse(host.listIntactGroups(), List.of());
  }

  private void writeSuspension(WriteBatch batch, Suspension suspension) {
    batch.put(SUSPENSION_KEY, SUSPENSION_CODEC.encode(suspension));
    store.write(batch);
  }

  /** Returns null unless the node is frozen and Raft has stopped. */
  private @Nullable Suspension findSuspension() {
    Bytes encoded =
        host.isFrozen() && host.listIntactGroups() == null ? store.get(SUSPENSION_KEY) : null;
    return encoded == null ? null : SUSPENSION_CODEC.decode(encoded);
  }

  private @Nullable Install findInstall() {
    Bytes encoded = store.get(INSTALL_KEY);
    return encoded == null ? null : INSTALL_CODEC.decode(encoded);
  }

  private @Nullable Install findPendingInstall() {
    Suspension suspension = findSuspension();
    Install install = findInstall();
    return suspension != null
            && install != null
            && install.suspensionIds().containsKey(suspension.id())
        ? install
        : null;
  }
}
