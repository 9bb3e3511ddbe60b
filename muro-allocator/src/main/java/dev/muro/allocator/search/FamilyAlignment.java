package dev.muro.allocator.search;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that are not in the group of their family's root rows, their <em>anchor</em>. They
 * are a table or index that was created after a split, or history that a move left behind.
 */
final class FamilyAlignment {
  final GroupIndex index;

  private final Families families;
  private final Map<GroupId, Map<GroupId, List<Span>>> detachedSpans;

  /** A key of each group's anchor. */
  private final Map<GroupId, Bytes> anchorKeys;

  /** Reuses the work of the {@code previous} round, unless spans or families have changed. */
  FamilyAlignment(ClusterState cluster, @Nullable FamilyAlignment previous) {
    families = cluster.families();
    index =
        previous == null
            ? new GroupIndex(cluster.groups())
            : previous.index.updateGroups(cluster.groups());
    if (previous != null
        && index.sharesSpansWith(previous.index)
        && families.hasSameKeySpaces(previous.families)) {
      detachedSpans = previous.detachedSpans;
      anchorKeys = previous.anchorKeys;
    } else {
      detachedSpans = new HashMap<>();
      anchorKeys = new HashMap<>();
      alignGroups(cluster);
    }
  }

  private void alignGroups(ClusterState cluster) {
    for (GroupState group : cluster.groups()) {
      Map<GroupId, List<Span>> spansByAnchor = new TreeMap<>();
      GroupState anchor = group;
      for (Map.Entry<Integer, List<Span>> entry :
          cluster.families().cutByKeySpace(group.spans()).entrySet()) {
        int rootId = cluster.families().getFamily(entry.getKey()).keySpaceIds().getFirst();
        for (Span span : entry.getValue()) {
          for (GroupIndex.OwnedSpan root :
              index.partitionSpan(Families.translateSpan(span, rootId))) {
            anchor = root.owner();
            spansByAnchor
                .computeIfAbsent(anchor.id(), _ -> new ArrayList<>())
                .add(Families.translateSpan(root.span(), entry.getKey()));
          }
        }
      }
      if (spansByAnchor.size() == 1 && !anchor.id().equals(group.id())) {
        anchorKeys.put(group.id(), anchor.spans().getFirst().start());
      } else if (spansByAnchor.size() > 1) {
        // The group keeps its own rows, or else those of one anchor.
        spansByAnchor.remove(spansByAnchor.containsKey(group.id()) ? group.id() : anchor.id());
        detachedSpans.put(group.id(), spansByAnchor);
      }
    }
  }

  /** Returns the anchor of all rows of {@code group}, if it is one other group. */
  Optional<GroupState> findAnchor(GroupState group) {
    return Optional.ofNullable(anchorKeys.get(group.id())).map(index::findOwner);
  }

  /** Returns the parts to split off {@code group} so that each group has one anchor. */
  List<List<Span>> listDetachedParts(GroupState group) {
    return List.copyOf(detachedSpans.getOrDefault(group.id(), Map.of()).values());
  }
}
