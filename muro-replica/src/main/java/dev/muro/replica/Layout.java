package dev.muro.replica;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from keys to groups, as one node knows it. It may be stale, but its groups are
 * always disjoint and cover {@link Span#SYSTEM} and {@link Span#USER} completely.
 */
public final class Layout {
  /** A span that lies within one group. */
  public record Segment(Span span, GroupRoute route) {}

  private static final Layout EMPTY =
      new Layout(0, List.of(), new long[0], Map.of(), SpanIndex.EMPTY);

  private final long version;
  private final List<GroupRoute> routes;

  /** The identifiers of {@link #routes}, which ascend. */
  private final long[] groupIds;

  /** For each group that was merged, the group that has its keys. */
  private final Map<GroupId, GroupId> successorIds;

  private final SpanIndex spans;

  /** Computed at its first use. */
  private volatile @Nullable Set<NodeId> voters;

  /** Creates a layout of {@code routes}, whose spans must be disjoint. */
  public Layout(long version, Collection<GroupRoute> routes) {
    this(version, EMPTY.replaceGroups(Set.of(), routes));
  }

  private Layout(long version, Layout source) {
    this(version, source.routes, source.groupIds, source.successorIds, source.spans);
  }

  private Layout(
      long version,
      List<GroupRoute> routes,
      long[] groupIds,
      Map<GroupId, GroupId> successorIds,
      SpanIndex spans) {
    this.version = version;
    this.routes = routes;
    this.groupIds = groupIds;
    this.successorIds = successorIds;
    this.spans = spans;
  }

  /**
   * Returns the next version with {@code changedRoutes}, which keep their spans and merged groups.
   */
  public Layout withRoutes(Collection<GroupRoute> changedRoutes) {
    List<GroupRoute> newRoutes = new ArrayList<>(routes);
    changedRoutes.forEach(route -> newRoutes.set(findRouteIndex(route.getGroupId()), route));
    return new Layout(version + 1, newRoutes, groupIds, successorIds, spans);
  }

  /** Returns the next version, in which {@code addedRoutes} own the keys of {@code removedIds}. */
  public Layout replaceGroups(Set<GroupId> removedIds, Collection<GroupRoute> addedRoutes) {
    // Only whole arrays are copied: reading thousands of routes would miss the cache for each.
    List<GroupRoute> newRoutes = new ArrayList<>(routes);
    int[] newIndexes = new int[routes.size()];
    for (GroupId removedId : new TreeSet<>(removedIds).reversed()) {
      int index = findRouteIndex(removedId);
      if (index >= 0) {
        newRoutes.remove(index);
        newIndexes[index] = -1;
      }
    }
    List<GroupRoute> sortedRoutes =
        addedRoutes.stream().sorted(Comparator.comparing(GroupRoute::getGroupId)).toList();
    long[] newIds = mergeGroupIds(sortedRoutes, newIndexes);
    Map<GroupId, GroupId> newSuccessorIds = new HashMap<>(successorIds);
    List<SpanIndex.Entry> addedSpans = new ArrayList<>();
    for (GroupRoute route : sortedRoutes) {
      int index = Arrays.binarySearch(newIds, route.getGroupId().value());
      newRoutes.add(index, route);
      route.descriptor().spans().forEach(span -> addedSpans.add(new SpanIndex.Entry(span, index)));
      route
          .descriptor()
          .mergedGroups()
          .forEach(merged -> newSuccessorIds.put(merged, route.getGroupId()));
    }
    addedSpans.sort(Comparator.comparing(entry -> entry.span().start()));
    return new Layout(
        version + 1,
        newRoutes,
        newIds,
        newSuccessorIds,
        spans.replaceSpans(newIndexes, addedSpans));
  }

  /**
   * Returns the identifiers of {@code sortedRoutes} and of the present routes whose element of
   * {@code newIndexes} is not negative. Sets those elements to the indexes in the result.
   */
  private long[] mergeGroupIds(List<GroupRoute> sortedRoutes, int[] newIndexes) {
    long[] addedIds =
        sortedRoutes.stream().mapToLong(route -> route.getGroupId().value()).toArray();
    long[] mergedIds = new long[groupIds.length + addedIds.length];
    int addedCount = 0;
    int count = 0;
    for (int index = 0; index <= groupIds.length; index++) {
      while (addedCount < addedIds.length
          && (index == groupIds.length || addedIds[addedCount] < groupIds[index])) {
        mergedIds[count++] = addedIds[addedCount++];
      }
      if (index < groupIds.length && newIndexes[index] >= 0) {
        newIndexes[index] = count;
        mergedIds[count++] = groupIds[index];
      }
    }
    return Arrays.copyOf(mergedIds, count);
  }

  /** Returns a number that rises with every change on this node, including a leader change. */
  public long getVersion() {
    return version;
  }

  /** Returns all groups, ordered by identifier. */
  public List<GroupRoute> getRoutes() {
    return Collections.unmodifiableList(routes);
  }

  /** Returns the nodes that are a voter of any group, in no particular order. */
  public Set<NodeId> getVoters() {
    Set<NodeId> nodes = voters;
    if (nodes == null) {
      nodes =
          routes.stream()
              .flatMap(route -> route.descriptor().voters().stream())
              .collect(Collectors.toUnmodifiableSet());
      voters = nodes;
    }
    return nodes;
  }

  /** Returns the spans of all groups, in key order. */
  public List<Segment> getSegments() {
    return IntStream.range(0, spans.getSpanCount()).mapToObj(this::getSegment).toList();
  }

  private Segment getSegment(int spanIndex) {
    return new Segment(spans.getSpan(spanIndex), routes.get(spans.getOwnerIndex(spanIndex)));
  }

  public @Nullable GroupRoute findGroup(GroupId groupId) {
    int index = findRouteIndex(groupId);
    return index < 0 ? null : routes.get(index);
  }

  private int findRouteIndex(GroupId groupId) {
    return Arrays.binarySearch(groupIds, groupId.value());
  }

  /** Returns the group {@code groupId}, or the one that it was merged into. */
  public @Nullable GroupRoute findGroupOrSuccessor(GroupId groupId) {
    GroupRoute route = findGroup(groupId);
    return route != null ? route : findGroup(successorIds.getOrDefault(groupId, groupId));
  }

  /** Returns the group that owns {@code key}. */
  public GroupRoute locateKey(Bytes key) {
    return routes.get(spans.getOwnerIndex(locateSpanIndex(key)));
  }

  /** Returns the whole span of the owning group that contains {@code key}. */
  public Segment locateSegment(Bytes key) {
    return getSegment(locateSpanIndex(key));
  }

  private int locateSpanIndex(Bytes key) {
    int spanIndex = findFloorIndex(key);
    Invariants.check(spans.getSpan(spanIndex).contains(key), "no group owns key %s", key);
    return spanIndex;
  }

  /** Cuts {@code span} at group boundaries. The segments are in key order and not empty. */
  public List<Segment> partitionSpan(Span span) {
    List<Segment> result = new ArrayList<>(1);
    for (int i = findFloorIndex(span.start()); i < spans.getSpanCount(); i++) {
      Span owned = spans.getSpan(i);
      if (owned.start().compareTo(span.end()) >= 0) {
        break;
      }
      Span common = owned.intersect(span);
      if (common != null) {
        result.add(new Segment(common, routes.get(spans.getOwnerIndex(i))));
      }
    }
    return result;
  }

  private int findFloorIndex(Bytes key) {
    return Math.max(0, spans.findFloorIndex(key));
  }

  @Override
  public String toString() {
    return "Layout[version=" + version + ", routes=" + routes + "]";
  }
}
