package dev.muro.replica.directory;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The newest known route of each group, and the layout derived from them. Merging is commutative
 * and idempotent: the higher generation wins, and separately the higher leader term. A group is
 * dropped while another lists it as merged.
 *
 * <p>The newest routes overlap or leave a gap while only one half of a split is known. The layout
 * then keeps its previous spans, so that its readers never meet either case. It omits a group that
 * a forced recovery of an earlier release has left without spans.
 */
final class RouteTable {
  private final Map<GroupId, GroupRoute> newestRoutes = new LinkedHashMap<>();

  /** For each group that no longer exists, a group that it was merged into. */
  private final Map<GroupId, GroupId> successors = new LinkedHashMap<>();

  /**
   * The groups that have appeared, disappeared or changed their spans since the layout's spans did.
   */
  private final Set<GroupId> pendingIds = new LinkedHashSet<>();

  private Layout layout;
  private long digest;

  /** Creates a table of {@code initialRoutes}, whose spans define the key space. */
  RouteTable(List<GroupRoute> initialRoutes) {
    initialRoutes.forEach(route -> newestRoutes.put(route.getGroupId(), route));

    layout = new Layout(1, initialRoutes);
    digest = initialRoutes.stream().mapToLong(RouteTable::hashVersion).sum();
  }

  /** Merges {@code routes}, and returns whether any of them was news. */
  boolean merge(List<GroupRoute> routes) {
    boolean changed = false;
    List<GroupRoute> changedRoutes = new ArrayList<>();
    for (GroupRoute route : routes) {
      if (isMerged(route.getGroupId())) {
        continue;
      }
      GroupRoute known = newestRoutes.get(route.getGroupId());
      GroupRoute merged = known == null ? route : selectNewest(known, route);
      if (!merged.equals(known)) {
        changed = true;
        putRoute(merged);
        GroupRoute published = layout.findGroup(merged.getGroupId());
        if (published != null && hasSameKeys(published.descriptor(), merged.descriptor())) {
          changedRoutes.add(merged);
        } else {
          pendingIds.add(merged.getGroupId());
          if (published != null) {
            changedRoutes.add(
                new GroupRoute(published.descriptor(), merged.leader(), merged.leaderTerm()));
          }
        }
      }
    }
    if (changed) {
      layout = layout.withRoutes(changedRoutes);
      publishPendingGroups();
    }
    return changed;
  }

  private void putRoute(GroupRoute route) {
    digest += hashVersion(route);
    forgetRoute(newestRoutes.put(route.getGroupId(), route));
    for (GroupId mergedId : route.descriptor().mergedGroups()) {
      successors.put(mergedId, route.getGroupId());
      forgetRoute(newestRoutes.remove(mergedId));
      if (layout.findGroup(mergedId) != null) {
        pendingIds.add(mergedId);
      }
    }
  }

  private void forgetRoute(@Nullable GroupRoute replaced) {
    if (replaced != null) {
      digest -= hashVersion(replaced);
      replaced
          .descriptor()
          .mergedGroups()
          .forEach(mergedId -> successors.remove(mergedId, replaced.getGroupId()));
    }
  }

  private static boolean hasSameKeys(GroupDescriptor first, GroupDescriptor second) {
    return first.spans().equals(second.spans())
        && first.mergedGroups().equals(second.mergedGroups());
  }

  private static GroupRoute selectNewest(GroupRoute known, GroupRoute other) {
    GroupDescriptor descriptor =
        other.descriptor().generation() > known.descriptor().generation()
            ? other.descriptor()
            : known.descriptor();
    GroupRoute hint = other.leaderTerm() > known.leaderTerm() ? other : known;
    return new GroupRoute(descriptor, hint.leader(), hint.leaderTerm());
  }

  /** Publishes the pending groups if their newest spans partition their published ones. */
  private void publishPendingGroups() {
    List<GroupRoute> published =
        pendingIds.stream().map(layout::findGroup).filter(Objects::nonNull).toList();
    List<GroupRoute> newest =
        pendingIds.stream()
            .map(newestRoutes::get)
            .filter(Objects::nonNull)
            .filter(route -> !route.descriptor().spans().isEmpty())
            .toList();
    if (!pendingIds.isEmpty() && isPartition(collectSpans(newest), collectSpans(published))) {
      layout = layout.replaceGroups(pendingIds, newest);
      pendingIds.clear();
    }
  }

  private static boolean isPartition(List<Span> spans, List<Span> whole) {
    spans.sort(Comparator.comparing(Span::start));
    for (int index = 1; index < spans.size(); index++) {
      if (spans.get(index - 1).end().compareTo(spans.get(index).start()) > 0) {
        return false;
      }
    }
    return SpanSets.normalize(spans).equals(SpanSets.normalize(whole));
  }

  private static List<Span> collectSpans(Collection<GroupRoute> routes) {
    List<Span> spans = new ArrayList<>();
    routes.forEach(route -> spans.addAll(route.descriptor().spans()));
    return spans;
  }

  Layout getLayout() {
    return layout;
  }

  /** Returns whether the layout shows all of the newest routes. */
  boolean isConsistent() {
    return pendingIds.isEmpty();
  }

  /** Returns a hash of the versions of all routes. It does not depend on their order. */
  long getDigest() {
    return digest;
  }

  private static long hashVersion(GroupRoute route) {
    long hash = mixBits(route.getGroupId().value());
    return mixBits(mixBits(hash + route.descriptor().generation()) + route.leaderTerm());
  }

  private static long mixBits(long value) {
    long product = value * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }

  @Nullable GroupRoute findNewest(GroupId groupId) {
    return newestRoutes.get(groupId);
  }

  boolean isMerged(GroupId groupId) {
    return successors.containsKey(groupId);
  }

  /** Returns the newest route of {@code groupId}, or of the group that it was merged into. */
  @Nullable GroupRoute findNewestOrSuccessor(GroupId groupId) {
    return newestRoutes.get(successors.getOrDefault(groupId, groupId));
  }

  List<GroupRoute> getNewestRoutes() {
    return List.copyOf(newestRoutes.values());
  }
}
