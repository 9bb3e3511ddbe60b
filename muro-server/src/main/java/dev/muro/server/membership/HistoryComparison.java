package dev.muro.server.membership;

import static java.util.Objects.requireNonNull;

import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.server.membership.HistoryEvidence.CatalogInterval;
import dev.muro.server.membership.HistoryEvidence.EntryDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether data directories without a cluster identifier have one history.
 *
 * <p>Directories are <em>related</em> if they share a log entry, also through others. An identifier
 * proves nothing, since a clone has it too. Unrelated replicas of the same keys must never run
 * together, even without a contradiction: a log that ends before the others begin may be outdated
 * or foreign.
 */
final class HistoryComparison {
  /** The nodes of a maximal set of related directories, and the keys that they have replicas of. */
  private record Component(Set<String> nodeNames, List<Span> spans, boolean hasLog) {}

  private HistoryComparison() {}

  /**
   * Returns the nodes whose data must not be used: it is unrelated to that of more nodes, which
   * have all of its keys. A current replica shares entries with most of its group, so it is never
   * among them.
   *
   * @throws IOException if the directories contradict each other, or no history has more nodes
   */
  static Set<String> findUnrelatedNodes(
      SortedMap<String, HistoryEvidence> nodes, Function<String, NodeId> nodeIds)
      throws IOException {
    LogComparison.requireMatchingLogs(nodes, nodeIds);
    requireMatchingCatalogs(nodes);
    List<Component> accepted = new ArrayList<>();
    Set<String> unrelated = new TreeSet<>();
    for (Component component : listComponentsByDescendingSize(nodes)) {
      List<Span> uncovered = component.spans();
      Component overlapping = null;
      for (Component other : accepted) {
        if (!SpanSets.intersect(component.spans(), other.spans()).isEmpty()) {
          overlapping = other;
          if (other.nodeNames().size() > component.nodeNames().size()) {
            uncovered = SpanSets.subtract(uncovered, other.spans());
          }
        }
      }
      if (overlapping != null && !uncovered.isEmpty()) {
        throw createRefusal(
            List.of(overlapping.nodeNames(), component.nodeNames()),
            "they have replicas of the same keys, but share no log entry");
      }
      boolean hasOnlyTombstones = component.hasLog() && component.spans().isEmpty();
      if (overlapping != null || hasOnlyTombstones) {
        unrelated.addAll(component.nodeNames());
      } else {
        accepted.add(component);
      }
    }
    return unrelated;
  }

  private static void requireMatchingCatalogs(SortedMap<String, HistoryEvidence> nodes)
      throws IOException {
    Map<Long, Set<String>> namesByCommit = new HashMap<>();
    List<CatalogInterval> intervals = new ArrayList<>();
    nodes.forEach(
        (name, evidence) -> {
          CatalogInterval interval = evidence.catalog();
          if (interval != null) {
            intervals.add(interval);
            namesByCommit
                .computeIfAbsent(interval.commitTimestamp(), _ -> new TreeSet<>())
                .add(name);
          }
        });
    for (CatalogInterval interval : intervals) {
      for (CatalogInterval other : intervals) {
        if (interval.excludesCommitOf(other)) {
          throw createRefusal(
              Stream.of(interval, other)
                  .map(each -> requireNonNull(namesByCommit.get(each.commitTimestamp())))
                  .toList(),
              "their catalogs have different histories");
        }
      }
    }
  }

  private static List<Component> listComponentsByDescendingSize(
      SortedMap<String, HistoryEvidence> nodes) {
    Map<String, Set<String>> relatedNames = new TreeMap<>();
    Map<EntryDigest, String> firstHolders = new HashMap<>();
    nodes.forEach(
        (name, evidence) -> {
          if (evidence.hasLog() || !evidence.spans().isEmpty()) {
            Set<String> related = new TreeSet<>(Set.of(name));
            evidence.entries().stream()
                .map(shared -> firstHolders.computeIfAbsent(shared, _ -> name))
                .filter(holder -> !related.contains(holder))
                .forEach(holder -> related.addAll(requireNonNull(relatedNames.get(holder))));
            related.forEach(member -> relatedNames.put(member, related));
          }
        });
    List<Component> components = new ArrayList<>();
    for (Set<String> names : new LinkedHashSet<>(relatedNames.values())) {
      List<HistoryEvidence> members =
          names.stream().map(name -> requireNonNull(nodes.get(name))).toList();
      components.add(
          new Component(
              names,
              SpanSets.normalize(
                  members.stream().flatMap(member -> member.spans().stream()).toList()),
              members.stream().anyMatch(HistoryEvidence::hasLog)));
    }
    components.sort(Comparator.comparingInt(component -> -component.nodeNames().size()));
    return components;
  }

  static IOException createRefusal(Collection<Set<String>> sides, String reason) {
    return new IOException(
        "the data directories of %s belong to different clusters: %s; give each node its own directory, or name the wrong ones with --absent"
            .formatted(
                sides.stream().map(Set::toString).collect(Collectors.joining(" and ")), reason));
  }
}
