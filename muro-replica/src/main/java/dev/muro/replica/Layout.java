package dev.muro.replica;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from keys to groups, as one node knows it. It may be stale, but its groups are
 * always disjoint and cover {@link Span#SYSTEM} and {@link Span#USER} completely.
 */
public final class Layout {
  /** A span that lies within one group. */
  public record Segment(Span span, GroupRoute route) {}

  private final long version;
  private final List<GroupRoute> routes;
  private final Map<GroupId, GroupRoute> routesById = new LinkedHashMap<>();
  private final Map<GroupId, GroupRoute> routesByMergedId = new LinkedHashMap<>();
  private final List<Segment> segments;
  private final Bytes[] segmentStarts;

  /** Creates a layout of {@code routes}, whose spans must be disjoint. */
  public Layout(long version, Collection<GroupRoute> routes) {
    this(
        version,
        routes,
        routes.stream()
            .flatMap(
                route -> route.descriptor().spans().stream().map(span -> new Segment(span, route)))
            .sorted(Comparator.comparing(segment -> segment.span().start()))
            .toList());
  }

  private Layout(long version, Collection<GroupRoute> routes, List<Segment> segments) {
    this.version = version;
    this.routes = routes.stream().sorted(Comparator.comparing(GroupRoute::getGroupId)).toList();
    for (GroupRoute route : this.routes) {
      routesById.put(route.getGroupId(), route);
      route.descriptor().mergedGroups().forEach(merged -> routesByMergedId.put(merged, route));
    }
    this.segments = segments;
    segmentStarts = segments.stream().map(segment -> segment.span().start()).toArray(Bytes[]::new);
  }

  /** Returns the next version with {@code newRoutes}, which have the same groups and spans. */
  public Layout withRoutes(Map<GroupId, GroupRoute> newRoutes) {
    return new Layout(
        version + 1,
        newRoutes.values(),
        segments.stream()
            .map(
                segment ->
                    new Segment(
                        segment.span(),
                        requireNonNull(newRoutes.get(segment.route().getGroupId()))))
            .toList());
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
    return segments;
  }

  public @Nullable GroupRoute findGroup(GroupId groupId) {
    return routesById.get(groupId);
  }

  /** Returns the group {@code groupId}, or the one that it was merged into. */
  public @Nullable GroupRoute findGroupOrSuccessor(GroupId groupId) {
    GroupRoute route = routesById.get(groupId);
    return route != null ? route : routesByMergedId.get(groupId);
  }

  /** Returns the group that owns {@code key}. */
  public GroupRoute locateKey(Bytes key) {
    return locateSegment(key).route();
  }

  /** Returns the whole span of the owning group that contains {@code key}. */
  public Segment locateSegment(Bytes key) {
    Segment segment = segments.get(findFloorIndex(key));
    Invariants.check(segment.span().contains(key), "no group owns key %s", key);
    return segment;
  }

  /** Cuts {@code span} at group boundaries. The segments are in key order and not empty. */
  public List<Segment> partitionSpan(Span span) {
    List<Segment> result = new ArrayList<>(1);
    for (Segment segment : segments.subList(findFloorIndex(span.start()), segments.size())) {
      Span owned = segment.span();
      if (owned.start().compareTo(span.end()) >= 0) {
        break;
      }
      Span common = owned.intersect(span);
      if (common != null) {
        result.add(new Segment(common, segment.route()));
      }
    }
    return result;
  }

  private int findFloorIndex(Bytes key) {
    int index = Arrays.binarySearch(segmentStarts, key);
    return index >= 0 ? index : Math.max(0, -index - 2);
  }

  @Override
  public String toString() {
    return "Layout[version=" + version + ", routes=" + routes + "]";
  }
}
