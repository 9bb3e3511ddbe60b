package dev.muro.allocator.search;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the groups that own keys. Keys of a group without a leader have no owner. */
final class GroupIndex {
  /** A span that lies within one group. */
  record OwnedSpan(Span span, GroupState owner) {}

  private record IndexedSpan(Span span, int groupIndex) {}

  private final List<GroupState> groups;
  private final NavigableMap<Bytes, IndexedSpan> spansByStart;

  GroupIndex(List<GroupState> groups) {
    this(groups, new TreeMap<>());
    for (int index = 0; index < groups.size(); index++) {
      for (Span span : groups.get(index).spans()) {
        spansByStart.put(span.start(), new IndexedSpan(span, index));
      }
    }
  }

  private GroupIndex(List<GroupState> groups, NavigableMap<Bytes, IndexedSpan> spansByStart) {
    this.groups = groups;
    this.spansByStart = spansByStart;
  }

  /** Returns the index of {@code newGroups}, which shares this one's spans if they are the same. */
  GroupIndex updateGroups(List<GroupState> newGroups) {
    boolean hasSameSpans =
        groups.size() == newGroups.size()
            && IntStream.range(0, groups.size())
                .allMatch(
                    index ->
                        groups.get(index).id().equals(newGroups.get(index).id())
                            && groups.get(index).spans().equals(newGroups.get(index).spans()));
    return hasSameSpans ? new GroupIndex(newGroups, spansByStart) : new GroupIndex(newGroups);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean sharesSpansWith(GroupIndex other) {
    return spansByStart == other.spansByStart;
  }

  @Nullable GroupState findOwner(Bytes key) {
    Map.Entry<Bytes, IndexedSpan> entry = spansByStart.floorEntry(key);
    return entry != null && entry.getValue().span().contains(key)
        ? groups.get(entry.getValue().groupIndex())
        : null;
  }

  /** Cuts {@code span} at group boundaries. */
  List<OwnedSpan> partitionSpan(Span span) {
    Bytes first = Objects.requireNonNullElse(spansByStart.floorKey(span.start()), span.start());
    List<OwnedSpan> parts = new ArrayList<>();
    for (IndexedSpan owned : spansByStart.subMap(first, span.end()).values()) {
      Span common = owned.span().intersect(span);
      if (common != null) {
        parts.add(new OwnedSpan(common, groups.get(owned.groupIndex())));
      }
    }
    return parts;
  }
}
