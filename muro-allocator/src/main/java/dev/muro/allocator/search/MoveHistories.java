package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link MoveHistory} of every group. */
final class MoveHistories {

  private final Map<GroupId, MoveHistory> histories = new TreeMap<>();
  private final Map<GroupId, Double> lastSeenSeconds = new HashMap<>();

  /** By spans: the histories of parts whose split is running, and that have no identifier. */
  private final Map<List<Span>, MoveHistory> partHistories = new HashMap<>();

  final SitePressure pressure = new SitePressure();
  final LoadMoves loadMoves = new LoadMoves();
  final SlowFollowers slowFollowers = new SlowFollowers();
  final FileSystems fileSystems = new FileSystems();
  final CpuCurveFitter cpuCurves;
  final OriginCensus census = new OriginCensus();
  final SparseSamples sparseSamples = new SparseSamples();

  /** The root key spaces of the families that have had significant traffic. */
  final Set<Integer> requestedRootIds = new HashSet<>();

  /** That of the last round. */
  @Nullable FamilyAlignment alignment;

  private double lastSplitSeconds;
  private double nowSeconds;
  private Set<NodeId> suspectNodes = Set.of();
  private double lastFailoverSeconds = Double.NEGATIVE_INFINITY;

  MoveHistories(SearchMemory memory, double nowSeconds) {
    cpuCurves = new CpuCurveFitter(memory.cpuPointsByNode());
    memory
        .groups()
        .forEach(
            (id, entry) -> {
              histories.put(id, MoveHistory.restoreFrom(entry, nowSeconds));
              lastSeenSeconds.put(id, nowSeconds);
            });
  }

  void beginRound(ClusterState cluster, RoundContext.Times times) {
    nowSeconds = times.nowSeconds();
    loadMoves.beginRound(cluster, nowSeconds);
    if (!suspectNodes.equals(cluster.suspectNodes())) {
      lastFailoverSeconds = nowSeconds;
    }
    suspectNodes = cluster.suspectNodes();
    for (GroupState group : cluster.groups()) {
      lastSeenSeconds.put(group.id(), nowSeconds);
      MoveHistory history = getHistory(group);
      if (cluster.pendingMoves().containsKey(group.id())) {
        history.recordActivity();
      } else {
        history.recordQuietTime(times.elapsedSeconds());
      }
    }
    lastSeenSeconds.values().removeIf(seconds -> nowSeconds - seconds > TimeScales.MEMORY_SECONDS);
    histories.keySet().retainAll(lastSeenSeconds.keySet());
    if (nowSeconds - lastSplitSeconds > TimeScales.MEMORY_SECONDS) {
      partHistories.clear();
    }
  }

  /** Returns whether a node has just failed or returned, so that clients have a backlog. */
  boolean hasRecentFailover() {
    return nowSeconds - lastFailoverSeconds < TimeScales.TRANSIENT_SECONDS;
  }

  MoveHistory getHistory(GroupState group) {
    // A group can be seen while it still holds several parts.
    MoveHistory inherited = partHistories.isEmpty() ? null : partHistories.remove(group.spans());
    if (inherited != null) {
      histories.put(group.id(), inherited);
    }
    return histories.computeIfAbsent(group.id(), _ -> new MoveHistory());
  }

  /** Lets {@code parts} inherit {@code history}. */
  void recordSplit(MoveHistory history, List<List<Span>> parts) {
    lastSplitSeconds = nowSeconds;
    parts.forEach(
        part -> partHistories.put(SpanSets.normalize(part), history.copyForPart(nowSeconds)));
  }

  /** Returns the empty history that the group of {@code part} will have. */
  MoveHistory createPartHistory(List<Span> part) {
    lastSplitSeconds = nowSeconds;
    MoveHistory history = new MoveHistory();
    partHistories.put(SpanSets.normalize(part), history);
    return history;
  }

  SearchMemory saveMemory(double seconds) {
    Map<GroupId, SearchMemory.Entry> entries = new TreeMap<>();
    histories.forEach((id, history) -> entries.put(id, history.saveEntry(seconds)));
    // Most groups of a large cluster are history that no request has placed.
    entries.values().removeIf(SearchMemory.Entry::isEmpty);
    return new SearchMemory(entries, cpuCurves.listSteadyPoints());
  }
}
