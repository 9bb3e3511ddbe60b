package dev.muro.types.window;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The sorted rows of one partition, divided into groups of peers, whose sort keys are equal. */
public final class Partition {
  private final List<@Nullable Object[]> rows;
  private final BitSet groupStarts;
  private final Supplier<List<@Nullable Object[]>> listFactory;

  /**
   * Creates a partition of {@code rows}.
   *
   * @param groupStarts the index of each group's first row
   * @param listFactory creates empty lists that can become as long as the partition
   */
  public Partition(
      List<@Nullable Object[]> rows,
      BitSet groupStarts,
      Supplier<List<@Nullable Object[]>> listFactory) {
    this.rows = rows;
    this.groupStarts = groupStarts;
    this.listFactory = listFactory;
  }

  int size() {
    return rows.size();
  }

  @Nullable Object[] getRow(int index) {
    return rows.get(index);
  }

  ValueList createList() {
    return new ValueList(listFactory.get());
  }

  /** Returns the index after the group of {@code rowIndex}. */
  int findGroupEnd(int rowIndex) {
    int nextStart = groupStarts.nextSetBit(rowIndex + 1);
    return nextStart < 0 ? size() : nextStart;
  }

  GroupCursor openGroupCursor() {
    return new GroupCursor();
  }

  /** Finds groups by their index, in a time that depends on the distance from the last one. */
  final class GroupCursor {
    private int groupIndex;
    private int groupStart;

    /** Returns the first row of a group; {@code targetIndex} may lie outside the partition. */
    int findGroupStart(long targetIndex) {
      for (; groupIndex < targetIndex && groupStart < size(); groupIndex++) {
        groupStart = findGroupEnd(groupStart);
      }
      for (; groupIndex > Math.max(0, targetIndex); groupIndex--) {
        groupStart = groupStarts.previousSetBit(groupStart - 1);
      }
      return groupStart;
    }
  }
}
