package dev.muro.types.window;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sorted rows of one partition, divided into groups of peers, whose sort keys are equal. */
public final class Partition {
  private final List<@Nullable Object[]> rows;
  private final int[] groupIndexes;

  /** The first row of each group, and then the row count. */
  private final int[] groupStarts;

  private final int groupCount;

  /** Creates a partition of {@code rows}, which are sorted by {@code order}. */
  public Partition(List<@Nullable Object[]> rows, Comparator<@Nullable Object[]> order) {
    this.rows = rows;
    groupIndexes = new int[rows.size()];
    groupStarts = new int[rows.size() + 1];
    int count = 0;
    for (int index = 0; index < rows.size(); index++) {
      if (index == 0 || order.compare(rows.get(index - 1), rows.get(index)) != 0) {
        groupStarts[count++] = index;
      }
      groupIndexes[index] = count - 1;
    }
    groupStarts[count] = rows.size();
    groupCount = count;
  }

  int size() {
    return rows.size();
  }

  @Nullable Object[] getRow(int index) {
    return rows.get(index);
  }

  int getGroupIndex(int rowIndex) {
    return groupIndexes[rowIndex];
  }

  /** Returns the first row of a group; {@code groupIndex} may lie outside the partition. */
  int getGroupStart(long groupIndex) {
    return groupStarts[Math.clamp(groupIndex, 0, groupCount)];
  }
}
