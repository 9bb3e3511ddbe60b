package dev.muro.allocator.search;

import dev.muro.allocator.workload.Workload;
import dev.muro.common.GroupId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Places a key range at the site that bulk-loads it, while the range is small. It is a first guess,
 * so it applies only to groups that no request has placed.
 */
final class BulkLoadPlanner {
  /** A larger group waits for the evidence of requests. */
  private static final long MAX_MOVED_BYTES = 256L << 20;

  private final RoundContext round;
  private final Map<GroupId, Map<SiteId, List<Span>>> loadedSpansByGroup = new HashMap<>();

  BulkLoadPlanner(RoundContext round, Workload workload) {
    this.round = round;
    GroupIndex index = new GroupIndex(round.cluster.groups());
    for (LoadedRanges.Range range :
        LoadedRanges.findRanges(workload.bulkBatches(), round.cluster.families())) {
      Map<GroupId, GroupState> owners = new TreeMap<>();
      range.keys().stream()
          .map(index::findOwner)
          .filter(Objects::nonNull)
          .forEach(owner -> owners.put(owner.id(), owner));
      owners.forEach(
          (id, owner) ->
              loadedSpansByGroup
                  .computeIfAbsent(id, _ -> new TreeMap<>())
                  .merge(
                      range.site(),
                      SpanSets.intersect(range.spans(), owner.spans()),
                      SpanSets::union));
    }
  }

  /** Makes at most one decision for {@code group}. */
  void planGroup(GroupState group) {
    MoveHistory history = round.histories.getHistory(group);
    SequencedMap<SiteId, List<Span>> parts =
        new LinkedHashMap<>(loadedSpansByGroup.getOrDefault(group.id(), Map.of()));
    parts.remove(history.getLoaderSite());
    if (SpanSets.normalize(parts.values().stream().flatMap(List::stream).toList())
        .equals(group.spans())) {
      history.recordFirstLoader(parts.pollLastEntry().getKey());
    }
    SiteId loader = history.getLoaderSite();
    if (!parts.isEmpty()) {
      parts.forEach(
          (site, spans) -> round.histories.createPartHistory(spans).recordFirstLoader(site));
      round.splitGroup(
          group,
          List.copyOf(parts.values()),
          "separate the rows that are loaded from "
              + parts.keySet().stream().map(round.topology::getSiteName).toList(),
          0);
    } else if (loader != null
        && loadedSpansByGroup.containsKey(group.id())
        && group.sizeBytes() <= MAX_MOVED_BYTES) {
      round
          .getSearch(group)
          .findNearestPlacement(loader)
          .filter(
              target ->
                  !target.leader().equals(round.topology.getSiteOf(group.assignment().leader())))
          .ifPresent(target -> round.placeGroup(group, target, "its rows are loaded there", 0));
    }
  }
}
