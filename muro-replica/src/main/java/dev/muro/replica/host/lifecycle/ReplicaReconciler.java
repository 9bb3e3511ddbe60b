package dev.muro.replica.host.lifecycle;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.raft.Configuration;
import dev.muro.raft.SnapshotMetadata;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminClient;
import dev.muro.replica.host.admin.AdminProtocol;
import dev.muro.replica.host.recovery.LastCopyGuard;
import dev.muro.replica.host.snapshot.SnapshotProtocol;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Request;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Response;
import dev.muro.replica.host.snapshot.SnapshotReceiver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Compares the local replicas with the directory: removes surplus ones, and gets missing ones. */
public final class ReplicaReconciler {
  /** A leader sends a missing replica sooner than this. */
  private static final long SOLICIT_DELAY_NANOS = SECONDS.toNanos(4);

  private static final long SOLICIT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Bounded, because the snapshot of the newest copy can be refused every time. */
  private static final int MAX_ATTEMPTS_AT_NEWEST_COPY = 5;

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final AdminClient admin;
  private final SnapshotReceiver receiver;
  private final Rpc<Request, Response> snapshotRpc;
  private final LastCopyGuard lastCopies;
  private final Predicate<NodeId> isReachable;
  private final Set<GroupId> runningChecks = new LinkedHashSet<>();

  /** The missing replicas that no leader has started to send in time. */
  private final Map<GroupId, GroupDescriptor> overdueGroups = new LinkedHashMap<>();

  /** How often each missing replica has been solicited. */
  private final Map<GroupId, Integer> attemptCounts = new LinkedHashMap<>();

  private Map<GroupId, Long> missingSinceNanos = new LinkedHashMap<>();

  public ReplicaReconciler(
      NodeContext context,
      ReplicaSet replicas,
      AdminClient admin,
      SnapshotReceiver receiver,
      Rpc<Request, Response> snapshotRpc,
      LastCopyGuard lastCopies,
      Predicate<NodeId> isReachable) {
    this.isReachable = isReachable;
    this.lastCopies = lastCopies;
    this.context = context;
    this.replicas = replicas;
    this.admin = admin;
    this.receiver = receiver;
    this.snapshotRpc = snapshotRpc;
  }

  /**
   * Removes the replicas that have left their groups. Neither the directory nor the replica's own
   * log can prove that, since the node may have been added again; only the lease holder can.
   */
  public void removeSurplusReplicas() {
    for (HostedReplica replica : replicas.getActiveReplicas()) {
      GroupId groupId = replica.getGroupId();
      GroupRoute owner = context.directory().findNewestOrSuccessor(groupId);
      if (owner == null
          || isListedAsVoter(groupId)
          || isAwaitedByTarget(replica.getDescriptor())
          || !runningChecks.add(groupId)) {
        continue;
      }
      long lastIndex = replica.getLastIndex();
      context
          .loop()
          .onComplete(
              admin.checkMembership(owner.getGroupId()),
              // A separate task, because a future would swallow the exception that stops the node.
              (membership, failure) ->
                  context
                      .loop()
                      .execute(
                          () -> {
                            runningChecks.remove(groupId);
                            if (failure == null
                                && replica.equals(replicas.findActiveReplica(groupId))) {
                              removeIfSurplus(replica, lastIndex, membership);
                            }
                          }));
    }
  }

  private void removeIfSurplus(
      HostedReplica replica, long lastIndexAtRequest, AdminProtocol.Membership answer) {
    GroupId groupId = replica.getGroupId();
    GroupDescriptor owner = answer.descriptor();
    boolean isMerged =
        owner.mergedGroups().contains(groupId) && context.directory().isMerged(groupId);
    boolean hasLeft =
        owner.groupId().equals(groupId)
            && !answer.member()
            // To become a voter again since that answer, its log would have had to grow.
            && replica.getLastIndex() == lastIndexAtRequest
            && !isListedAsVoter(groupId);
    if ((isMerged || hasLeft) && lastCopies.mayDeleteKeys(replica.getDescriptor(), owner)) {
      replicas.removeReplica(replica);
    }
  }

  /** Returns whether a local replica has yet to apply the merge of {@code source}. */
  private boolean isAwaitedByTarget(GroupDescriptor source) {
    GroupDescriptor.Freeze freeze = source.freeze();
    if (freeze == null
        || !context.directory().isMerged(source.groupId())
        || !replicas.isPresent(freeze.targetId())) {
      return false;
    }
    HostedReplica target = replicas.findActiveReplica(freeze.targetId());
    return target == null || target.getDescriptor().generation() <= freeze.targetGeneration();
  }

  /**
   * Asks for a snapshot of each group whose replica is stopped at a merge. Without a leader, it
   * also asks for the source, since the other voters may never get to apply the merge.
   */
  public void repairPostponedMerges() {
    for (HostedReplica replica : replicas.getActiveReplicas()) {
      replica.retryPostponedMerge();
      GroupRoute route = context.directory().findNewestRoute(replica.getGroupId());
      GroupDescriptor source = replica.getMissingSource();
      if (source != null && route != null && !receiver.isReceiving(route.getGroupId())) {
        List<NodeId> voters = route.descriptor().voters();
        NodeId voter = voters.get(context.environment().random().nextInt(voters.size()));
        snapshotRpc.send(
            voter,
            new SnapshotProtocol.Solicit(route.getGroupId(), replica.getAppliedIndex() + 1),
            TrafficClass.BULK);
        if (replica.getLeaderHint() == null
            && replica.hasRows()
            && !receiver.isReceiving(source.groupId())) {
          snapshotRpc.send(
              voter,
              new SnapshotProtocol.Solicit(source.groupId(), SnapshotMetadata.INITIAL_INDEX),
              TrafficClass.BULK);
        }
      }
    }
  }

  /**
   * Asks for a snapshot of each group that lists this node as a voter and has no replica here.
   *
   * <p>This matters when the group has no leader: voters that skipped the split by a snapshot of
   * the parent have no replica of the child, so they cannot vote, and no leader would send them
   * one.
   */
  public void solicitMissingReplicas() {
    Map<GroupId, Long> sinceNanos = new LinkedHashMap<>();
    long nowNanos = context.getNowNanos();
    for (GroupRoute route : context.directory().listNewestRoutes()) {
      GroupId groupId = route.getGroupId();
      if (InitialLayout.hasStarted(route) && isMissing(groupId)) {
        long missingNanos = missingSinceNanos.getOrDefault(groupId, nowNanos);
        boolean due = nowNanos - missingNanos >= SOLICIT_DELAY_NANOS;
        sinceNanos.put(groupId, due ? nowNanos : missingNanos);
        if (due) {
          overdueGroups.put(groupId, route.descriptor());
        }
        if (due || !route.descriptor().voters().stream().allMatch(isReachable)) {
          solicitIfCurrent(route.descriptor(), due);
        }
      }
    }
    missingSinceNanos = sinceNanos;
    attemptCounts.keySet().retainAll(sinceNanos.keySet());
    overdueGroups.keySet().retainAll(sinceNanos.keySet());
  }

  /** Offers replicas to the absent voters of promotions that have lost their leader. */
  public void announceInterruptedPromotions() {
    for (HostedReplica replica : replicas.getActiveReplicas()) {
      Configuration configuration = replica.getRaftGroup().getConfiguration();
      if (replica.getLeaderHint() != null || configuration.absentProcessIds().isEmpty()) {
        continue;
      }
      GroupId groupId = replica.getGroupId();
      for (NodeId voter : listReachable(configuration.voters())) {
        if (!replica.getDescriptor().voters().contains(voter)) {
          context
              .loop()
              .onComplete(
                  snapshotRpc.call(
                      voter,
                      new SnapshotProtocol.AnnouncePromotion(groupId),
                      TrafficClass.BULK,
                      SOLICIT_TIMEOUT_NANOS),
                  (answer, failure) -> {
                    if (failure == null) {
                      receiver.handlePromotionAnswer(groupId, voter, answer);
                    }
                  });
        }
      }
    }
  }

  public List<GroupDescriptor> getOverdueGroups() {
    return List.copyOf(overdueGroups.values());
  }

  /**
   * First makes sure that {@code descriptor} is current. Otherwise a replica that missed its own
   * removal could recreate its former peers, and the group would exist twice. A recovery token of
   * this node replaces the answers of the silent voters, since this node has worked only with its
   * holders.
   */
  private void solicitIfCurrent(GroupDescriptor descriptor, boolean isOverdue) {
    GroupId groupId = descriptor.groupId();
    GroupRoute system = context.directory().findNewestRoute(GroupDescriptor.SYSTEM_GROUP);
    List<NodeId> witnesses = system == null ? List.of() : system.descriptor().voters();
    List<NodeId> voters =
        descriptor.voters().stream().filter(voter -> !context.topology().isRemoved(voter)).toList();
    context
        .loop()
        .detach(
            fetchFromReachable(voters)
                .thenAcceptBoth(
                    fetchFromReachable(witnesses),
                    (voterCount, witnessCount) -> {
                      GroupRoute newest = context.directory().findNewestRoute(groupId);
                      boolean isCurrent =
                          witnessCount > witnesses.size() / 2
                              && newest != null
                              && newest.descriptor().equals(descriptor);
                      if (isCurrent && voterCount == voters.size()) {
                        if (isOverdue) {
                          solicitFromNextVoter(descriptor);
                        }
                      } else if (isOverdue) {
                        solicitAsAbsentVoter(descriptor);
                      } else if (isCurrent) {
                        solicit(
                            new SnapshotProtocol.Solicit(groupId, 0, 0, /* requiresToken= */ true),
                            listReachable(voters));
                      }
                    }));
  }

  private CompletableFuture<Integer> fetchFromReachable(List<NodeId> nodes) {
    return context.directory().fetchFromAll(listReachable(nodes));
  }

  private List<NodeId> listReachable(List<NodeId> nodes) {
    return nodes.stream().filter(isReachable).toList();
  }

  /**
   * A process that was promoted in its absence has lost no tombstone, so it needs no proof that it
   * still is a voter.
   */
  private void solicitAsAbsentVoter(GroupDescriptor descriptor) {
    long processId = replicas.findAbsentProcessId(descriptor.groupId());
    if (processId != 0) {
      solicit(
          new SnapshotProtocol.Solicit(
              descriptor.groupId(), 0, processId, /* requiresToken= */ false),
          descriptor.voters());
    }
  }

  /**
   * Begins each attempt at another voter. One that missed a split accepts, but its snapshot
   * overlaps the local replica of the new group and is refused every time. The first attempts
   * prefer the highest generation, since {@link LastCopyGuard} may never let an older copy be
   * replaced.
   */
  private void solicitFromNextVoter(GroupDescriptor descriptor) {
    List<NodeId> candidates = new ArrayList<>(descriptor.voters());
    GroupId groupId = descriptor.groupId();
    int attemptCount = attemptCounts.merge(groupId, 1, Integer::sum);
    Collections.rotate(candidates, 1 - attemptCount);
    if (attemptCount > MAX_ATTEMPTS_AT_NEWEST_COPY) {
      solicit(new SnapshotProtocol.Solicit(groupId, 0), candidates);
      return;
    }
    context
        .loop()
        .onComplete(
            admin.fetchReplicas(groupId, descriptor.voters()),
            (replicasByNode, _) -> {
              candidates.sort(
                  Comparator.comparingLong(
                      voter ->
                          -findGeneration(replicasByNode.getOrDefault(voter, List.of()), groupId)));
              solicit(new SnapshotProtocol.Solicit(groupId, 0), candidates);
            });
  }

  /** Returns -1 if {@code states} has no replica of {@code groupId}. */
  private static long findGeneration(List<GroupDescriptor> states, GroupId groupId) {
    return states.stream()
        .filter(descriptor -> descriptor.groupId().equals(groupId))
        .mapToLong(GroupDescriptor::generation)
        .findFirst()
        .orElse(-1);
  }

  private void solicit(SnapshotProtocol.Solicit request, List<NodeId> candidates) {
    if (candidates.isEmpty() || !isMissing(request.groupId())) {
      return;
    }
    CompletableFuture<Response> response =
        snapshotRpc.call(candidates.getFirst(), request, TrafficClass.BULK, SOLICIT_TIMEOUT_NANOS);
    context
        .loop()
        .onComplete(
            response,
            (answer, _) -> {
              if (!(answer instanceof SnapshotProtocol.Accepted)) {
                solicit(request, candidates.subList(1, candidates.size()));
              }
            });
  }

  private boolean isMissing(GroupId groupId) {
    return isListedAsVoter(groupId)
        && !replicas.isPresent(groupId)
        && !receiver.isReceiving(groupId);
  }

  private boolean isListedAsVoter(GroupId groupId) {
    GroupRoute route = context.directory().findNewestRoute(groupId);
    return route != null && route.descriptor().voters().contains(context.self());
  }
}
