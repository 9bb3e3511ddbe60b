package dev.muro.allocator.search;

import dev.muro.catalog.LayoutChange;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import java.util.List;

/** A change to one replica group, or to the storage of one table. */
public sealed interface Action {
  /** Moves each of {@code parts} to a new group on the same nodes. Copies nothing. */
  record Split(List<List<Span>> parts) implements Action {}

  /** Changes the group's copies, leader and read leases to {@code target}. */
  record Reassign(Assignment target) implements Action {}

  /**
   * Adds the spans of {@code sourceId}, which has the same voters, to the group. Copies nothing.
   */
  record Merge(GroupId sourceId) implements Action {}

  /** Changes a table's column groups, slices or clustering path, in all its groups. */
  record Rewrite(LayoutChange change) implements Action {}
}
