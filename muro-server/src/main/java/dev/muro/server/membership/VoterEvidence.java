package dev.muro.server.membership;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.Configuration;
import dev.muro.raft.log.Entry;
import dev.muro.raft.log.OfflineLog;
import dev.muro.raft.log.Payload;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.storage.StoreReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * What a data directory shows of the voters of each group. After a crash, its store can precede a
 * move that its log has.
 *
 * @param spans the keys of its replicas
 * @param configurations the newest of each group in its store or log
 * @param cachedGroups those of its cached routes
 */
record VoterEvidence(
    List<Span> spans, List<GroupConfiguration> configurations, List<GroupDescriptor> cachedGroups) {

  /** {@code configuration} is in effect at {@code index} of the group's log. */
  record GroupConfiguration(GroupId groupId, long index, Configuration configuration) {}

  /** Reads the evidence of a node on which Raft is not running. Blocking. */
  static VoterEvidence readEvidence(StoreReader store, OfflineLog log) {
    List<Span> spans = new ArrayList<>();
    Map<GroupId, GroupConfiguration> configurations = new TreeMap<>();
    for (StoredReplica replica : StoredReplica.readAll(store)) {
      spans.addAll(replica.descriptor().spans());
      configurations.put(
          replica.getGroupId(),
          new GroupConfiguration(
              replica.getGroupId(),
              replica.metadata().index(),
              replica.metadata().configuration()));
    }
    log.getLastPositions()
        .forEach(
            (groupId, end) -> {
              GroupConfiguration applied = configurations.get(groupId);
              for (long index = end.index(); applied == null || index > applied.index(); index--) {
                Entry entry = log.findEntry(groupId, index);
                if (entry == null) {
                  return;
                }
                if (entry.payload() instanceof Payload.ConfigurationChange(var logged)) {
                  configurations.put(groupId, new GroupConfiguration(groupId, index, logged));
                  return;
                }
              }
            });
    return new VoterEvidence(
        SpanSets.normalize(spans),
        List.copyOf(configurations.values()),
        GossipDirectory.readCachedRoutes(store).stream().map(GroupRoute::descriptor).toList());
  }

  /** Throws unless {@code nodes} have a replica of each key, and are most voters of each group. */
  static void requireGroupMajorities(Map<NodeId, VoterEvidence> nodes) throws IOException {
    Map<GroupId, GroupConfiguration> configurations = new TreeMap<>();
    Map<GroupId, GroupDescriptor> cachedGroups = new TreeMap<>();
    List<Span> uncoveredSpans = List.of(Span.ALL);
    for (VoterEvidence evidence : nodes.values()) {
      uncoveredSpans = SpanSets.subtract(uncoveredSpans, evidence.spans);
      for (GroupConfiguration group : evidence.configurations) {
        configurations.merge(
            group.groupId(),
            group,
            BinaryOperator.maxBy(Comparator.comparingLong(GroupConfiguration::index)));
      }
      for (GroupDescriptor group : evidence.cachedGroups) {
        cachedGroups.merge(
            group.groupId(),
            group,
            BinaryOperator.maxBy(Comparator.comparingLong(GroupDescriptor::generation)));
      }
    }
    for (GroupConfiguration group : configurations.values()) {
      requireMajority(group.groupId(), group.configuration().voters(), nodes.keySet());
      requireMajority(group.groupId(), group.configuration().outgoingVoters(), nodes.keySet());
    }
    for (GroupDescriptor group : cachedGroups.values()) {
      if (!group.spans().isEmpty()) {
        requireMajority(group.groupId(), group.voters(), nodes.keySet());
      }
    }
    if (!uncoveredSpans.isEmpty()) {
      throw createRefusal("all copies of a group");
    }
  }

  private static void requireMajority(
      GroupId groupId, List<NodeId> voters, Collection<NodeId> presentNodes) throws IOException {
    if (!voters.isEmpty()
        && 2 * voters.stream().filter(presentNodes::contains).count() <= voters.size()) {
      throw createRefusal("at least half of the copies of group " + groupId.value());
    }
  }

  private static IOException createRefusal(String lostCopies) {
    return new IOException(
        "nothing was upgraded: the absent nodes have %s, so acknowledged commits may be lost; start them on their data, or repeat with --accept-data-loss and then run 'muro recover'"
            .formatted(lostCopies));
  }
}
