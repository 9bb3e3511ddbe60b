package dev.muro.allocator.search;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The {@link MoveHistory} of every group. */
final class MoveHistories {
  /** A group that has not been reported for this long has been merged into another. */
  private static final double RETENTION_SECONDS = 1800;

  private final Map<GroupId, MoveHistory> histories = new TreeMap<>();
  private final Map<GroupId, Double> lastSeenSeconds = new HashMap<>();

  /** By first key: the histories of parts whose split is running, and that have no identifier. */
  private final Map<Bytes, MoveHistory> partHistories = new HashMap<>();

  private double lastSplitSeconds;
  private double nowSeconds;

  MoveHistories(SearchMemory memory, double nowSeconds) {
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
    for (GroupState group : cluster.groups()) {
      lastSeenSeconds.put(group.id(), nowSeconds);
      MoveHistory history = getHistory(group);
      if (cluster.pendingMoves().containsKey(group.id())) {
        history.recordActivity();
      } else {
        history.recordQuietTime(times.elapsedSeconds());
      }
    }
    lastSeenSeconds.values().removeIf(seconds -> nowSeconds - seconds > RETENTION_SECONDS);
    histories.keySet().retainAll(lastSeenSeconds.keySet());
    if (nowSeconds - lastSplitSeconds > RETENTION_SECONDS) {
      partHistories.clear();
    }
  }

  MoveHistory getHistory(GroupState group) {
    return histories.computeIfAbsent(
        group.id(),
        _ ->
            Objects.requireNonNullElseGet(
                partHistories.remove(group.spans().getFirst().start()), MoveHistory::new));
  }

  /** Lets {@code parts} inherit {@code history}. */
  void recordSplit(MoveHistory history, List<List<Span>> parts) {
    lastSplitSeconds = nowSeconds;
    parts.forEach(
        part -> partHistories.put(part.getFirst().start(), history.copyForPart(nowSeconds)));
  }

  SearchMemory saveMemory(double seconds) {
    Map<GroupId, SearchMemory.Entry> entries = new TreeMap<>();
    histories.forEach((id, history) -> entries.put(id, history.saveEntry(seconds)));
    return new SearchMemory(entries);
  }
}
