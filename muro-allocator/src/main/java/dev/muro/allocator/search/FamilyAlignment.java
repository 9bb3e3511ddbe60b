package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the rows that are not in the group of their family's root rows, their <em>anchor</em>. They
 * are a table or index that was created after a split, or history that a move left behind.
 */
final class FamilyAlignment {
  private final Map<GroupId, Map<GroupId, List<Span>>> detachedSpans = new HashMap<>();
  private final Map<GroupId, GroupState> anchors = new HashMap<>();

  FamilyAlignment(ClusterState cluster) {
    GroupIndex index = new GroupIndex(cluster.groups());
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
        anchors.put(group.id(), anchor);
      } else if (spansByAnchor.size() > 1) {
        // The group keeps its own rows, or else those of one anchor.
        spansByAnchor.remove(spansByAnchor.containsKey(group.id()) ? group.id() : anchor.id());
        detachedSpans.put(group.id(), spansByAnchor);
      }
    }
  }

  /** Returns the anchor of all rows of {@code group}, if it is one other group. */
  Optional<GroupState> findAnchor(GroupState group) {
    return Optional.ofNullable(anchors.get(group.id()));
  }

  /** Returns the parts to split off {@code group} so that each group has one anchor. */
  List<List<Span>> listDetachedParts(GroupState group) {
    return List.copyOf(detachedSpans.getOrDefault(group.id(), Map.of()).values());
  }
}
