package dev.muro.backup;

import dev.muro.backup.repository.Manifest;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  /**
   * Splits and moves the empty user keys. The allocator corrects what this misses. Blocks.
   *
   * <p>A move can outlast the job's owner, and end after the import. So none violates {@code
   * placements}.
   */
  void createGroups(
      JobContext job, List<Manifest.Group> groups, List<KeySpacePlacement> placements) {
    ClusterTopology topology = node.catalogs().getTopology();
    Map<NodeId, Integer> voterCounts = new HashMap<>();
    for (Manifest.Group group : groups) {
      List<KeySpacePlacement> constraints =
          placements.stream()
              .filter(placement -> group.spans().stream().anyMatch(placement.getSpan()::overlaps))
              .toList();
      Predicate<NodeId> isAllowed =
          voter ->
              constraints.stream()
                  .allMatch(
                      placement -> placement.allowedSites().contains(topology.getSiteOf(voter)));
      // Otherwise moveToAllowedSites separates the keys of the constraints, or fails.
      if (!constraints.isEmpty()
          && chooseVoters(group, TablePlacement.MIN_COPY_COUNT, isAllowed, new HashMap<>()).size()
              < TablePlacement.MIN_COPY_COUNT) {
        continue;
      }
      try {
        placeGroup(job, group, isAllowed, voterCounts);
      } catch (GroupAdminException e) {
        LOG.warn("a restore leaves the keys {} where they are: {}", group.spans(), e.getMessage());
      }
    }
  }

  /** Moves the keys of {@code placements} that have a forbidden copy, or fails with 57P03. */
  void moveToAllowedSites(JobContext job, List<KeySpacePlacement> placements) {
    ClusterTopology topology = node.catalogs().getTopology();
    Map<NodeId, Integer> voterCounts = new HashMap<>();
    Map<List<SiteId>, List<Span>> spansBySites = new LinkedHashMap<>();
    placements.forEach(
        placement ->
            spansBySites.merge(
                placement.allowedSites(), List.of(placement.getSpan()), SpanSets::union));
    spansBySites.forEach(
        (sites, spans) -> {
          Predicate<NodeId> isAllowed = voter -> sites.contains(topology.getSiteOf(voter));
          for (GroupRoute owner : node.directory().getLayout().getRoutes()) {
            List<Span> owned = SpanSets.intersect(owner.descriptor().spans(), spans);
            if (!owned.isEmpty() && !owner.descriptor().voters().stream().allMatch(isAllowed)) {
              try {
                placeGroup(job, new Manifest.Group(owned, List.of()), isAllowed, voterCounts);
              } catch (GroupAdminException e) {
                throw createUnavailableError(e.getMessage());
              }
            }
          }
        });
  }

  private static MuroException createUnavailableError(@Nullable String cause) {
    return new MuroException(
        SqlState.CANNOT_CONNECT_NOW,
        "the restore cannot move constrained tables to their allowed sites: " + cause);
  }

  /**
   * Gives those keys of {@code group} that share the owner of its first key a group of their own.
   */
  private void placeGroup(
      JobContext job,
      Manifest.Group group,
      Predicate<NodeId> isAllowed,
      Map<NodeId, Integer> voterCounts) {
    GroupRoute owner = node.directory().getLayout().locateKey(group.spans().getFirst().start());
    List<NodeId> oldVoters = owner.descriptor().voters();
    List<NodeId> voters = chooseVoters(group, oldVoters.size(), isAllowed, voterCounts);
    boolean mustMove = !oldVoters.stream().allMatch(isAllowed);
    if (mustMove && voters.size() < TablePlacement.MIN_COPY_COUNT) {
      throw createUnavailableError("only " + voters.size() + " of them are reachable");
    }
    List<Span> spans = SpanSets.intersect(group.spans(), owner.descriptor().spans());
    job.checkOwnership();
    GroupDescriptor created =
        mustMove && spans.equals(owner.descriptor().spans())
            ? owner.descriptor()
            : Futures.await(
                    node.admin().split(owner.getGroupId(), GroupAdmin.ANY_GENERATION, spans))
                .newGroup();
    if (mustMove || voters.size() == created.voters().size()) {
      // The generation rejects a delayed move once a successor has changed the group.
      job.checkOwnership();
      Futures.await(node.admin().changeReplicas(created.groupId(), created.generation(), voters));
      Futures.await(node.admin().transferLeader(created.groupId(), voters.getFirst()));
    }
  }

  /**
   * Takes the least used node of each site with the original's name, and then of the other sites.
   */
  private List<NodeId> chooseVoters(
      Manifest.Group group,
      int count,
      Predicate<NodeId> isAllowed,
      Map<NodeId, Integer> voterCounts) {
    ClusterTopology topology = node.catalogs().getTopology();
    Map<String, NodeId> nodesBySite = new LinkedHashMap<>();
    topology.getNodes().stream()
        .filter(info -> topology.isActive(info.id()) && node.transport().isReachable(info.id()))
        .filter(info -> isAllowed.test(info.id()))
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
