package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupStatus;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.lifecycle.ReplicaSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reports the groups that this node leads, with sizes that it refreshes in the background. */
public final class LeaderReport {
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(2);

  private record Estimate(long generation, long sizeBytes, long timeNanos) {}

  private final NodeContext context;
  private final ReplicaSet replicas;
  private Map<GroupId, Estimate> estimates = Map.of();
  private boolean refreshing;

  public LeaderReport(NodeContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  public List<HostedReplica> getLeaders() {
    return replicas.getActiveReplicas().stream().filter(HostedReplica::isLeader).toList();
  }

  List<GroupStatus> getLedGroups() {
    return getLeaders().stream().map(this::getStatus).toList();
  }

  private GroupStatus getStatus(HostedReplica replica) {
    Estimate estimate = estimates.get(replica.getGroupId());
    return new GroupStatus(
        replica.getDescriptor(),
        estimate == null ? 0 : estimate.sizeBytes(),
        replica.getRaftGroup().getFollowers());
  }

  /** Estimates the led groups that are new, have changed or have an old estimate. */
  public void refreshSizes() {
    if (refreshing) {
      return;
    }
    List<GroupDescriptor> groups = getLeaders().stream().map(HostedReplica::getDescriptor).toList();
    Map<GroupId, Estimate> previous = estimates;
    long nowNanos = context.getNowNanos();
    refreshing = true;
    context
        .loop()
        .onComplete(
            context.background().call(() -> estimateGroups(groups, previous, nowNanos)),
            (result, failure) -> {
              refreshing = false;
              estimates = failure == null ? result : previous;
            });
  }

  private Map<GroupId, Estimate> estimateGroups(
      List<GroupDescriptor> groups, Map<GroupId, Estimate> previous, long nowNanos) {
    Map<GroupId, Estimate> result = new LinkedHashMap<>();
    for (GroupDescriptor group : groups) {
      Estimate estimate = previous.get(group.groupId());
      if (estimate == null
          || estimate.generation() != group.generation()
          || nowNanos - estimate.timeNanos() >= REFRESH_INTERVAL_NANOS) {
        long sizeBytes = 0;
        for (Span span : group.spans()) {
          sizeBytes += context.spanSizes().estimateSizeBytes(span);
        }
        estimate = new Estimate(group.generation(), sizeBytes, nowNanos);
      }
      result.put(group.groupId(), estimate);
    }
    return result;
  }
}
