package dev.muro.allocator.search;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The {@link MoveHistory} of every group. */
final class MoveHistories {
  private final Map<GroupId, MoveHistory> histories = new HashMap<>();

  /** By first key: the histories of parts whose split is running, and that have no identifier. */
  private final Map<Bytes, MoveHistory> partHistories = new HashMap<>();

  MoveHistory getHistory(GroupState group) {
    return histories.computeIfAbsent(
        group.id(),
        _ ->
            Objects.requireNonNullElseGet(
                partHistories.remove(group.spans().getFirst().start()), MoveHistory::new));
  }

  /** Lets {@code parts} inherit {@code history}. */
  void recordSplit(MoveHistory history, List<List<Span>> parts) {
    parts.forEach(part -> partHistories.put(part.getFirst().start(), history.copyForPart()));
  }

  boolean expectsDecision() {
    return histories.values().stream()
        .anyMatch(history -> history.hasOpportunity() || history.hasRecentOutage());
  }
}
