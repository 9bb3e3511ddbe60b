package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.cache.ResidentSpans;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.protocol.PackedWrites;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link ResidencyCandidate}s of one cache. Confined to the node loop. */
final class ResidencyCandidates {
  private static final int MAX_COUNT_PER_SHAPE = 4096;

  private final CacheTarget target;

  /** By shape, which is null for rows, the disjoint candidates by the start of their user keys. */
  private final Map<@Nullable TailShape, NavigableMap<Bytes, ResidencyCandidate>>
      candidatesByShape = new LinkedHashMap<>();

  ResidencyCandidates(CacheTarget target) {
    this.target = target;
  }

  Stream<ResidencyCandidate> stream() {
    return candidatesByShape.values().stream().flatMap(candidates -> candidates.values().stream());
  }

  void dropRemovedSpans() {
    candidatesByShape
        .values()
        .forEach(candidates -> candidates.values().removeIf(each -> each.span.isRemoved()));
    candidatesByShape.values().removeIf(Map::isEmpty);
  }

  @Nullable ResidencyCandidate findCandidate(Bytes key, @Nullable TailShape tailShape) {
    NavigableMap<Bytes, ResidencyCandidate> candidates = candidatesByShape.get(tailShape);
    Map.Entry<Bytes, ResidencyCandidate> floor =
        candidates == null ? null : candidates.floorEntry(key);
    return floor != null && floor.getValue().userSpan.contains(key) ? floor.getValue() : null;
  }

  /** Returns null if the cache cannot load {@code key}. */
  @Nullable ResidencyCandidate findOrAddCandidate(Bytes key, @Nullable TailShape tailShape) {
    ResidencyCandidate found = findCandidate(key, tailShape);
    if (found != null) {
      return found;
    }
    NavigableMap<Bytes, ResidencyCandidate> candidates =
        candidatesByShape.computeIfAbsent(tailShape, _ -> new TreeMap<>());
    GroupDescriptor group =
        Span.USER.contains(key) && candidates.size() < MAX_COUNT_PER_SHAPE
            ? target.findGroup(key)
            : null;
    Span owned = group == null ? null : SpanSets.findContaining(group.spans(), key);
    ResidentSpans spans =
        tailShape == null
            ? target.getCache().getResidentSpans()
            : target.getCache().findOrAddTailSpans(tailShape);
    if (owned == null || spans == null) {
      return null;
    }
    // Candidates outlive splits and merges, so a new one fills only the gap between its neighbors.
    Map.Entry<Bytes, ResidencyCandidate> floor = candidates.floorEntry(key);
    Span gap =
        new Span(
            floor == null ? Span.USER.start() : floor.getValue().userSpan.end(),
            Objects.requireNonNullElse(candidates.higherKey(key), Span.USER.end()));
    Span span =
        Objects.requireNonNull(
            gap.intersect(Objects.requireNonNull(owned.intersect(PackedWrites.getKeySpace(key)))));
    return candidates.computeIfAbsent(
        span.start(), _ -> new ResidencyCandidate(target, spans, span));
  }
}
