package dev.muro.backup;

import dev.muro.backup.repository.Manifest;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.jobs.JobContext;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the layout of a backup's cluster over to a cluster of any shape, so that a restore writes
 * to all its nodes.
 */
record GroupPlacer(BackupContext node) {
  private static final Logger LOG = LoggerFactory.getLogger(GroupPlacer.class);

  List<Manifest.Group> describeGroups() {
    ClusterTopology topology = node.catalogs().getTopology();
    return node.directory().getLayout().partitionSpan(Span.USER).stream()
        .map(Layout.Segment::route)
        .distinct()
        .map(
            route ->
                new Manifest.Group(
                    route.descriptor().spans(),
                    Stream.concat(Stream.of(route.leader()), route.descriptor().voters().stream())
                        .map(voter -> topology.getNode(voter).siteName())
                        .distinct()
                        .toList()))
        .toList();
  }

  /** Splits and moves the empty user keys. The allocator corrects what this misses. Blocks. */
  void createGroups(JobContext job, List<Manifest.Group> groups) {
    Map<NodeId, Integer> voterCounts = new HashMap<>();
    for (Manifest.Group group : groups) {
      GroupRoute owner = node.directory().getLayout().locateKey(group.spans().getFirst().start());
      job.checkOwnership();
      try {
        GroupDescriptor created =
            Futures.await(
                    node.admin()
                        .split(
                            owner.getGroupId(),
                            GroupAdmin.ANY_GENERATION,
                            SpanSets.intersect(group.spans(), owner.descriptor().spans())))
                .newGroup();
        List<NodeId> voters = chooseVoters(group, created.voters().size(), voterCounts);
        if (voters.size() == created.voters().size()) {
          // The generation rejects a delayed move once a successor has changed the group.
          job.checkOwnership();
          Futures.await(
              node.admin().changeReplicas(created.groupId(), created.generation(), voters));
          Futures.await(node.admin().transferLeader(created.groupId(), voters.getFirst()));
        }
      } catch (GroupAdminException e) {
        LOG.warn("a restore leaves the keys {} where they are: {}", group.spans(), e.getMessage());
      }
    }
  }

  /**
   * Takes the least used node of each site with the original's name, and then of the other sites.
   */
  private List<NodeId> chooseVoters(
      Manifest.Group group, int count, Map<NodeId, Integer> voterCounts) {
    ClusterTopology topology = node.catalogs().getTopology();
    Map<String, NodeId> nodesBySite = new LinkedHashMap<>();
    topology.getNodes().stream()
        .filter(info -> topology.isActive(info.id()) && node.transport().isReachable(info.id()))
        .sorted(Comparator.comparingInt(info -> voterCounts.getOrDefault(info.id(), 0)))
        .forEach(info -> nodesBySite.putIfAbsent(info.siteName(), info.id()));
    List<NodeId> voters =
        Stream.concat(group.siteNames().stream(), nodesBySite.keySet().stream())
            .distinct()
            .flatMap(site -> Stream.ofNullable(nodesBySite.get(site)))
            .limit(count)
            .toList();
    voters.forEach(voter -> voterCounts.merge(voter, 1, Integer::sum));
    return voters;
  }
}
