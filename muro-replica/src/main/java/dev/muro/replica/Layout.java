package dev.muro.replica;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from keys to groups, as one node knows it. It may be stale, but its groups are
 * always disjoint and cover {@link Span#SYSTEM} and {@link Span#USER} completely.
 */
public final class Layout {
  /** A span that lies within one group. */
  public record Segment(Span span, GroupRoute route) {}

  /** The part of a layout that a change of leaders or voters leaves as it is. */
  private static final class Index {
    final Map<GroupId, Integer> indexesById = new HashMap<>();
    final Map<GroupId, Integer> indexesByMergedId = new HashMap<>();
    final Span[] spans;
    final Bytes[] starts;

    /** For each of {@link #spans}, the index of its route. */
    final int[] ownerIndexes;

    Index(List<GroupRoute> routes, List<Segment> segments) {
      for (GroupRoute route : routes) {
        Integer routeIndex = indexesById.size();
        indexesById.put(route.getGroupId(), routeIndex);
        route
            .descriptor()
            .mergedGroups()
            .forEach(merged -> indexesByMergedId.put(merged, routeIndex));
      }
      spans = new Span[segments.size()];
      starts = new Bytes[spans.length];
      ownerIndexes = new int[spans.length];
      for (int i = 0; i < spans.length; i++) {
        spans[i] = segments.get(i).span();
        starts[i] = spans[i].start();
        ownerIndexes[i] = getRouteIndex(segments.get(i).route());
      }
    }

    int getRouteIndex(GroupRoute route) {
      return requireNonNull(indexesById.get(route.getGroupId()));
    }
  }

  private final long version;
  private final List<GroupRoute> routes;
  private final Index index;

  /** Creates a layout of {@code routes}, whose spans must be disjoint. */
  public Layout(long version, Collection<GroupRoute> routes) {
    this(version, new ArrayList<>(), new ArrayList<>(), routes);
  }

  /** Takes over the first two lists. They are sorted, so sorting them again takes linear time. */
  private Layout(
      long version,
      List<GroupRoute> routes,
      List<Segment> segments,
      Collection<GroupRoute> addedRoutes) {
    for (GroupRoute route : addedRoutes) {
      routes.add(route);
      route.descriptor().spans().forEach(span -> segments.add(new Segment(span, route)));
    }
    routes.sort(Comparator.comparing(GroupRoute::getGroupId));
    segments.sort(Comparator.comparing(segment -> segment.span().start()));
    this(version, routes, new Index(routes, segments));
  }

  private Layout(long version, List<GroupRoute> routes, Index index) {
    this.version = version;
    this.routes = Collections.unmodifiableList(routes);
    this.index = index;
  }

  /**
   * Returns the next version with {@code changedRoutes}, which keep their spans and merged groups.
   */
  public Layout withRoutes(Collection<GroupRoute> changedRoutes) {
    List<GroupRoute> newRoutes = new ArrayList<>(routes);
    changedRoutes.forEach(route -> newRoutes.set(index.getRouteIndex(route), route));
    return new Layout(version + 1, newRoutes, index);
  }

  /** Returns the next version, in which {@code addedRoutes} own the keys of {@code removedIds}. */
  public Layout replaceGroups(Set<GroupId> removedIds, Collection<GroupRoute> addedRoutes) {
    List<GroupRoute> keptRoutes = new ArrayList<>(routes);
    keptRoutes.removeIf(route -> removedIds.contains(route.getGroupId()));
    List<Segment> keptSegments = new ArrayList<>(getSegments());
    keptSegments.removeIf(segment -> removedIds.contains(segment.route().getGroupId()));
    return new Layout(version + 1, keptRoutes, keptSegments, addedRoutes);
  }

  /** Returns a number that rises with every change on this node, including a leader change. */
  public long getVersion() {
    return version;
  }

  /** Returns all groups, ordered by identifier. */
  public List<GroupRoute> getRoutes() {
    return routes;
  }

  /** Returns the spans of all groups, in key order. */
  public List<Segment> getSegments() {
    return IntStream.range(0, index.spans.length).mapToObj(this::getSegment).toList();
  }

  private Segment getSegment(int spanIndex) {
    return new Segment(index.spans[spanIndex], routes.get(index.ownerIndexes[spanIndex]));
  }

  public @Nullable GroupRoute findGroup(GroupId groupId) {
    return findRoute(index.indexesById.get(groupId));
  }

  private @Nullable GroupRoute findRoute(@Nullable Integer routeIndex) {
    return routeIndex == null ? null : routes.get(routeIndex);
  }

  /** Returns the group {@code groupId}, or the one that it was merged into. */
  public @Nullable GroupRoute findGroupOrSuccessor(GroupId groupId) {
    GroupRoute route = findGroup(groupId);
    return route != null ? route : findRoute(index.indexesByMergedId.get(groupId));
  }

  /** Returns the group that owns {@code key}. */
  public GroupRoute locateKey(Bytes key) {
    return routes.get(index.ownerIndexes[locateSpanIndex(key)]);
  }

  /** Returns the whole span of the owning group that contains {@code key}. */
  public Segment locateSegment(Bytes key) {
    return getSegment(locateSpanIndex(key));
  }

  private int locateSpanIndex(Bytes key) {
    int spanIndex = findFloorIndex(key);
    Invariants.check(index.spans[spanIndex].contains(key), "no group owns key %s", key);
    return spanIndex;
  }

  /** Cuts {@code span} at group boundaries. The segments are in key order and not empty. */
  public List<Segment> partitionSpan(Span span) {
    List<Segment> result = new ArrayList<>(1);
    for (int i = findFloorIndex(span.start()); i < index.spans.length; i++) {
      Span owned = index.spans[i];
      if (owned.start().compareTo(span.end()) >= 0) {
        break;
      }
      Span common = owned.intersect(span);
      if (common != null) {
        result.add(new Segment(common, routes.get(index.ownerIndexes[i])));
      }
    }
    return result;
  }

  private int findFloorIndex(Bytes key) {
    int found = Arrays.binarySearch(index.starts, key);
    return found >= 0 ? found : Math.max(0, -found - 2);
  }

  @Override
  public String toString() {
    return "Layout[version=" + version + ", routes=" + routes + "]";
  }
}
