package dev.muro.allocator.search;

import dev.muro.common.GroupId;
import dev.muro.common.SiteId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of the groups' histories that is stored, so that a failover does not end a back-off. */
public record SearchMemory(Map<GroupId, Entry> groups) {
  public static final SearchMemory EMPTY = new SearchMemory(Map.of());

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
      int returnCount) {}
}
