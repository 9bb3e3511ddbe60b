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
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The newest known route of each group, and the layout derived from them. Merging is commutative
 * and idempotent: the higher generation wins, and separately the higher leader term. A group is
 * dropped for good once another lists it as merged.
 *
 * <p>The newest routes overlap or leave a gap while only one half of a split is known. The layout
 * then keeps its previous spans, so that its readers never meet either case.
 */
final class RouteTable {
  private final Map<GroupId, GroupRoute> newestRoutes = new LinkedHashMap<>();

  /** For each group that no longer exists, a group that it was merged into. */
  private final Map<GroupId, GroupId> successors = new LinkedHashMap<>();

  private final List<Span> keySpace;
  private Layout layout;
  private long digest;
  private boolean consistent = true;

  /** Creates a table of {@code initialRoutes}, whose spans define the key space. */
  RouteTable(List<GroupRoute> initialRoutes) {
    initialRoutes.forEach(route -> newestRoutes.put(route.getGroupId(), route));
    keySpace = SpanSets.normalize(collectSpans(initialRoutes));
    layout = new Layout(1, initialRoutes);
    digest = computeDigest();
  }

  /** Merges {@code routes}, and returns whether any of them was news. */
  boolean merge(List<GroupRoute> routes) {
    boolean changed = false;
    boolean keepsSpans = consistent;
    for (GroupRoute route : routes) {
      if (isMerged(route.getGroupId())) {
        continue;
      }
      GroupRoute known = newestRoutes.get(route.getGroupId());
      GroupRoute merged = known == null ? route : selectNewest(known, route);
      if (!merged.equals(known)) {
        newestRoutes.put(route.getGroupId(), merged);
        for (GroupId mergedId : merged.descriptor().mergedGroups()) {
          successors.put(mergedId, merged.getGroupId());
          newestRoutes.remove(mergedId);
        }
        changed = true;
        keepsSpans &=
            known != null && known.descriptor().spans().equals(merged.descriptor().spans());
      }
    }
    if (changed) {
      digest = computeDigest();
      if (keepsSpans && newestRoutes.size() == layout.getRoutes().size()) {
        layout = layout.withRoutes(newestRoutes);
      } else {
        rebuildLayout();
      }
    }
    return changed;
  }

  private static GroupRoute selectNewest(GroupRoute known, GroupRoute other) {
    GroupDescriptor descriptor =
        other.descriptor().generation() > known.descriptor().generation()
            ? other.descriptor()
            : known.descriptor();
    GroupRoute hint = other.leaderTerm() > known.leaderTerm() ? other : known;
    return new GroupRoute(descriptor, hint.leader(), hint.leaderTerm());
  }

  private void rebuildLayout() {
    consistent = partitionsKeySpace(newestRoutes.values());
    if (consistent) {
      layout = new Layout(layout.getVersion() + 1, newestRoutes.values());
      return;
    }
    List<GroupRoute> routes = new ArrayList<>();
    for (GroupRoute published : layout.getRoutes()) {
      GroupRoute newest = newestRoutes.getOrDefault(published.getGroupId(), published);
      boolean sameSpans = newest.descriptor().spans().equals(published.descriptor().spans());
      routes.add(
          sameSpans
              ? newest
              : new GroupRoute(published.descriptor(), newest.leader(), newest.leaderTerm()));
    }
    layout = new Layout(layout.getVersion() + 1, routes);
  }

  private boolean partitionsKeySpace(Collection<GroupRoute> routes) {
    List<Span> spans = collectSpans(routes);
    spans.sort(Comparator.comparing(Span::start));
    for (int index = 1; index < spans.size(); index++) {
      if (spans.get(index - 1).end().compareTo(spans.get(index).start()) > 0) {
        return false;
      }
    }
    return SpanSets.normalize(spans).equals(keySpace);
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
    return consistent;
  }

  /** Returns a hash of the versions of all routes. It does not depend on their order. */
  long getDigest() {
    return digest;
  }

  private long computeDigest() {
    long sum = 0;
    for (GroupRoute route : newestRoutes.values()) {
      long hash = mixBits(route.getGroupId().value());
      sum += mixBits(mixBits(hash + route.descriptor().generation()) + route.leaderTerm());
    }
    return sum;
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
