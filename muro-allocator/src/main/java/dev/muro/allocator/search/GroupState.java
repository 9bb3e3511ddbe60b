package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import java.util.List;
import java.util.Map;

/**
 * A replica group as its leader last reported it.
 *
 * @param bytesByKeySpace the stored bytes of each table part and index; empty until estimated
 * @param sizeSamples the distribution of those bytes over the keys; empty for a small group
 * @param laggingVoters the followers that are a report behind the fastest one in applying the log
 */
public record GroupState(
    GroupId id,
    List<Span> spans,
    Assignment assignment,
    long sizeBytes,
    Map<Integer, Long> bytesByKeySpace,
    List<SizeSample> sizeSamples,
    List<NodeId> laggingVoters) {
  /** A smaller group is never split for its size, and so needs no {@code sizeSamples}. */
  public static final long MIN_SPLIT_BYTES = 32L << 20;

  /** Creates a state without {@code sizeSamples}. */
  public GroupState(
      GroupId id,
      List<Span> spans,
      Assignment assignment,
      long sizeBytes,
      Map<Integer, Long> bytesByKeySpace) {
    this(id, spans, assignment, sizeBytes, bytesByKeySpace, List.of(), List.of());
  }

  /** Returns whether this group receives all new tables. */
  boolean ownsLastKeys() {
    return spans.getLast().end().equals(Span.USER.end());
  }

  /** Returns the {@code sizeSamples} without those from before a split. */
  List<SizeSample> listOwnedSamples() {
    return sizeSamples.stream()
        .filter(sample -> SpanSets.findContaining(spans, sample.key()) != null)
        .toList();
  }
}
