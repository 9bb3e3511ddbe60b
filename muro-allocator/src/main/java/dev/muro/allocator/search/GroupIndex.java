package dev.muro.allocator.search;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the groups that own keys. Keys of a group without a leader have no owner. */
final class GroupIndex {
  /** A span that lies within one group. */
  record OwnedSpan(Span span, GroupState owner) {}

  private final NavigableMap<Bytes, OwnedSpan> spansByStart = new TreeMap<>();

  GroupIndex(List<GroupState> groups) {
    for (GroupState group : groups) {
      group.spans().forEach(span -> spansByStart.put(span.start(), new OwnedSpan(span, group)));
    }
  }

  @Nullable GroupState findOwner(Bytes key) {
    Map.Entry<Bytes, OwnedSpan> entry = spansByStart.floorEntry(key);
    return entry != null && entry.getValue().span().contains(key) ? entry.getValue().owner() : null;
  }

  /** Cuts {@code span} at group boundaries. */
  List<OwnedSpan> partitionSpan(Span span) {
    Bytes first = Objects.requireNonNullElse(spansByStart.floorKey(span.start()), span.start());
    List<OwnedSpan> parts = new ArrayList<>();
    for (OwnedSpan owned : spansByStart.subMap(first, span.end()).values()) {
      Span common = owned.span().intersect(span);
      if (common != null) {
        parts.add(new OwnedSpan(common, owned.owner()));
      }
    }
    return parts;
  }
}
