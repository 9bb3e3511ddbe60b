package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.PlacementCosts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides up to which size rows stay in one group, by the price of the commits that span a cut. */
final class SizeLimits {

  /** The least rate of commits that span a cut through related rows. Loads and nights show none. */
  private static final double MIN_RELATED_COMMITS_PER_SECOND = 1;

  /** A merged group stays under this fraction of its limit, so that it is not soon cut again. */
  private static final double MERGED_FRACTION = 7.0 / 8;

  private final RoundContext round;

  SizeLimits(RoundContext round) {
    this.round = round;
  }

  /**
   * Returns the size above which {@code group} is cut.
   *
   * @param cutsFirstKeyValue whether the cut divides rows with one value of the first key column
   */
  long computeLimitBytes(GroupState group, boolean cutsFirstKeyValue) {
    MoveHistory history = round.histories.getHistory(group);
    NodeId leader = group.assignment().leader();
    // Other groups are already apart from most of the rows that their commits write.
    boolean hasRelatedRows =
        (cutsFirstKeyValue || history.getLoaderSite() != null || history.hasBeenAtHome())
            && round.alignment.findAnchor(group).isEmpty()
            && round.cluster.isOneLeaderEnough(leader);
    double pricedBytes =
        new PlacementCosts(round.cluster.costModel())
            .computeMaxGroupBytes(
                group.assignment().toPlacement(round.topology),
                Math.max(
                    history.getMaxSpanningCommitsPerSecond(),
                    hasRelatedRows ? MIN_RELATED_COMMITS_PER_SECOND : 0));
    // A repair must find a disk with room for a copy beside the others.
    double diskBytes =
        group.assignment().voters().stream()
            .filter(node -> !round.cluster.suspectNodes().contains(node))
            .mapToDouble(round.disks::getLimitBytes)
            .max()
            .orElse(0);
    return (long)
        Math.max(
            (double) PlacementCosts.UNRELATED_ROWS_GROUP_BYTES,
            Math.min(pricedBytes, diskBytes / 2));
  }

  /** Records the rate of the commits of {@code group} that write more than one of its parts. */
  void recordSpanningCommits(GroupWorkload group, List<List<Span>> splitOffParts) {
    Map<Integer, Integer> firstPartBySample = new HashMap<>();
    Map<Integer, Double> ratesBySample = new TreeMap<>();
    for (Observation observation : group.observations()) {
      if (observation.access().kind() == KeyAccess.Kind.WRITE) {
        int partIndex = findPartIndex(splitOffParts, observation.access().key());
        if (firstPartBySample.computeIfAbsent(observation.sampleIndex(), _ -> partIndex)
            != partIndex) {
          ratesBySample.put(observation.sampleIndex(), observation.ratePerSecond());
        }
      }
    }
    // One sample of a busy site stands for many commits, and may be chance.
    if (ratesBySample.size() >= Traffic.MIN_SAMPLE_COUNT / 4) {
      round
          .histories
          .getHistory(group.state())
          .recordSpanningCommits(
              ratesBySample.values().stream().mapToDouble(Double::doubleValue).sum());
    }
  }

  /** Returns the index of the element of {@code parts} that has {@code key}, or -1. */
  private static int findPartIndex(List<List<Span>> parts, Bytes key) {
    return IntStream.range(0, parts.size())
        .filter(index -> SpanSets.findContaining(parts.get(index), key) != null)
        .findFirst()
        .orElse(-1);
  }

  /** Returns the bytes of {@code group} in the key spaces of {@code filter}. */
  static long sumBytes(GroupState group, IntPredicate filter) {
    return group.bytesByKeySpace().entrySet().stream()
        .filter(entry -> filter.test(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /**
   * Returns the keys of the archived columns of {@code group} that no request uses, if they have
   * {@code minBytes} and the group has other keys. Otherwise empty.
   */
  List<Span> findUnusedColumns(GroupWorkload group, long minBytes) {
    Families families = round.cluster.families();
    Set<Integer> usedIds =
        group.observations().stream().map(Observation::getKeySpaceId).collect(Collectors.toSet());
    return findColumns(
        group.state(), id -> families.isArchivedColumnGroup(id) && !usedIds.contains(id), minBytes);
  }

  /** The same for the key spaces of {@code filter}. */
  List<Span> findColumns(GroupState group, IntPredicate filter, long minBytes) {
    if (sumBytes(group, filter) < minBytes || round.cluster.holdsOnlyArchivedColumns(group)) {
      return List.of();
    }
    Map<Integer, List<Span>> keySpaces = round.cluster.families().cutByKeySpace(group.spans());
    return keySpaces.keySet().removeIf(id -> !filter.test(id))
        ? keySpaces.values().stream().flatMap(List::stream).toList()
        : List.of();
  }

  /** Returns whether {@link SizePlanner} would leave the merged group whole for a long time. */
  boolean fitsOneGroup(GroupState target, GroupState source) {
    IntPredicate isArchived = round.cluster.families()::isArchivedColumnGroup;
    // Every later move of the other rows would copy those columns too.
    boolean hasLargeColumns =
        sumBytes(target, isArchived) + sumBytes(source, isArchived)
            > BulkLoadPlanner.MAX_MOVED_BYTES / 2;
    if (hasLargeColumns
        && round.cluster.holdsOnlyArchivedColumns(source)
        && !round.loads.getWorkload(source).traffic().isSignificant()) {
      return false;
    }
    return target.sizeBytes() + source.sizeBytes()
        < MERGED_FRACTION
            * (hasLargeColumns
                ? PlacementCosts.UNRELATED_ROWS_GROUP_BYTES
                : computeLimitBytes(target, false));
  }
}
