package dev.muro.allocator.search;

import dev.muro.common.AddedField;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of the groups' histories that is stored, so that a failover neither ends a back-off nor
 * forgets which rows a load has placed together, or the nodes' measured CPU curves.
 */
public record SearchMemory(
    Map<GroupId, Entry> groups, @AddedField Map<NodeId, List<CpuCurves.Point>> cpuPointsByNode) {
  public static final SearchMemory EMPTY = new SearchMemory(Map.of(), Map.of());

  /**
   * One group's history. Its ages do not advance while it is stored, which can only prolong a
   * back-off and needs no wall clock.
   */
  public record Entry(
      @Nullable SiteId provenLeader,
      double provenSeconds,
      double provenRequestsPerSecond,
      @Nullable SiteId previousLeader,
      boolean hadReadLeases,
      int reversalCount,
      double moveAgeSeconds,
      List<SiteId> outageSites,
      int returnCount,
      @AddedField @Nullable SiteId loaderSite,
      @AddedField boolean isSplitForLoad,
      @AddedField double maxSpanningCommitsPerSecond) {

    /** Returns whether a new history would decide alike. */
    boolean isEmpty() {
      return provenLeader == null
          && previousLeader == null
          && outageSites.isEmpty()
          && loaderSite == null
          && maxSpanningCommitsPerSecond == 0;
    }

    private Entry removeAddedFields() {
      return new Entry(
          provenLeader,
          provenSeconds,
          provenRequestsPerSecond,
          previousLeader,
          hadReadLeases,
          reversalCount,
          moveAgeSeconds,
          outageSites,
          returnCount,
          null,
          false,
          0);
    }
  }

  /** Returns the part that nodes of protocol version 9 can read. */
  public SearchMemory removeAddedFields() {
    Map<GroupId, Entry> entries = new TreeMap<>(groups);
    entries.replaceAll((_, entry) -> entry.removeAddedFields());
    return new SearchMemory(entries, Map.of());
  }
}
