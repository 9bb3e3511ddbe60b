package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.Layout;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Assigns each span of an index's groups to two nodes of every site, by rendezvous hashing of its
 * start key. A split or a change of membership therefore reassigns few hints.
 */
final class HintOwners {
  private static final int OWNERS_PER_SITE = 2;

  private HintOwners() {}

  /** Returns those of {@code siteNodes} that store the hints of {@code range}. */
  static List<NodeId> selectOwners(List<NodeId> siteNodes, Layout.Segment range) {
    if (siteNodes.size() <= OWNERS_PER_SITE) {
      return siteNodes;
    }
    long hash = HintTable.hashKey(range.span().start());
    return siteNodes.stream()
        .sorted(Comparator.comparingLong(node -> HashCommon.murmurHash3(hash + node.value())))
        .limit(OWNERS_PER_SITE)
        .toList();
  }

  /** Returns the mean share of an index's hints that one of {@code siteNodes} stores. */
  static double computeOwnedShare(List<NodeId> siteNodes) {
    return Math.min(1, (double) OWNERS_PER_SITE / siteNodes.size());
  }

  /** Returns the part of the index that one group owns and that contains {@code indexKey}. */
  static Layout.Segment locateRange(Layout layout, Bytes indexKey) {
    Layout.Segment whole = layout.locateSegment(indexKey);
    Span index = StorageKeys.createSpan(StorageKeys.getKeySpaceId(indexKey));
    return new Layout.Segment(Objects.requireNonNull(whole.span().intersect(index)), whole.route());
  }
}
