package dev.muro.catalog;

import dev.muro.types.TypeKind;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The further column groups of an unsliced table that hold only numbers and other values of a fixed
 * size. The leader of such a group updates its entries without group 0, which may be in another
 * site. So a locking clause locks them too, which would be too costly for documents.
 */
public final class FixedSizeGroups {
  private FixedSizeGroups() {}

  /** Returns whether such a group may have the column at {@code columnIndex}. */
  public static boolean admitsColumn(TableDescriptor table, int columnIndex) {
    TypeKind kind = table.columns().get(columnIndex).type().kind();
    return kind.getLengthBytes() > 0 || kind.isNumber();
  }

  /** Returns the key spaces of all such groups of {@code table}. */
  public static List<Integer> listKeySpaces(TableDescriptor table) {
    return streamGroups(table).mapToObj(group -> table.layout().getKeySpaceId(0, group)).toList();
  }

  /**
   * Returns the key space of the group that has all {@code columns}. It is empty during a rewrite,
   * whose shadow needs the whole row.
   */
  public static OptionalInt findKeySpace(TableDescriptor table, BitSet columns) {
    return streamGroups(table)
        .filter(_ -> !table.isBeingRewritten() && table.shadow() == null)
        .filter(
            group -> columns.stream().allMatch(table.layout().columnGroups().get(group)::contains))
        .map(group -> table.layout().getKeySpaceId(0, group))
        .findFirst();
  }

  private static IntStream streamGroups(TableDescriptor table) {
    List<List<Integer>> groups = table.layout().columnGroups();
    return IntStream.range(1, table.layout().isSliced() ? 1 : groups.size())
        .filter(
            group -> groups.get(group).stream().allMatch(column -> admitsColumn(table, column)));
  }
}
