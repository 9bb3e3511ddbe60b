package dev.muro.engine.feed;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.types.RowCodec;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one slice, and the meaning of their values before and after a change. Those differ
 * only at the timestamp of a schema change.
 *
 * @param before null if the slice had no published rows
 * @param after null if it has none any more
 */
record SliceSource(List<Integer> keySpaceIds, @Nullable Decoder before, @Nullable Decoder after) {
  /** Returns whether every row changes, since the slice is replaced. */
  boolean isReplaced() {
    return before == null || after == null;
  }

  /** Returns whether the column group {@code group} must be read. */
  boolean needsGroup(int group) {
    return (before != null && before.neededGroups.get(group))
        || (after != null && after.neededGroups.get(group));
  }

  /** Turns the values of the parts of {@code slice} into rows of the table of {@code target}. */
  static final class Decoder {
    private final PublishedSchema.Slice slice;
    private final PublishedSchema.Target target;
    private final BitSet[] projections;

    /** Those with a key or a published column. */
    private final BitSet neededGroups;

    /** For each column of the target, that of an attached or detached table, or -1. */
    private final @Nullable List<Integer> sourceColumns;

    Decoder(PublishedSchema.Slice slice, PublishedSchema.Target target, boolean changesTable) {
      this.slice = slice;
      this.target = target;
      projections =
          slice.table().layout().columnGroups().stream()
              .map(Decoder::toBitSet)
              .toArray(BitSet[]::new);
      List<String> names = slice.table().listColumnNames();
      sourceColumns =
          changesTable
              ? target.table().listColumnNames().stream()
                  .map(name -> name.isEmpty() ? -1 : names.indexOf(name))
                  .toList()
              : null;
      List<Integer> publishedColumns =
          target.relation().columns().stream()
              .map(
                  column ->
                      sourceColumns == null ? column.index() : sourceColumns.get(column.index()))
              .filter(column -> column >= 0)
              .toList();
      neededGroups = toBitSet(slice.table().layout().listGroups(toBitSet(publishedColumns)));
    }

    private static BitSet toBitSet(List<Integer> columns) {
      BitSet set = new BitSet();
      columns.forEach(set::set);
      return set;
    }

    PublishedSchema.Target getTarget() {
      return target;
    }

    /** Returns the row that {@code parts} have at {@code timestamp}, or null if there is none. */
    @Nullable Object @Nullable [] decodeRow(@Nullable ValueHistory[] parts, long timestamp) {
      TableDescriptor table = slice.table();
      int columnCount = target.table().columns().size();
      @Nullable Object[] row = new Object[Math.max(columnCount, table.columns().size())];
      for (int group = 0; group < parts.length; group++) {
        ValueHistory part = parts[group];
        Bytes value = part == null ? null : part.getValueAt(timestamp);
        if (value != null) {
          RowCodec.decodeInto(value, projections[group], row);
        } else if (group == 0) {
          return null;
        }
      }
      // A rewrite copies a row to its new slice before it deletes it from the old one.
      if (table.isBeingRewritten() && table.layout().findSlice(row) != slice.index()) {
        return null;
      }
      return sourceColumns == null
          ? row
          : sourceColumns.stream().map(column -> column < 0 ? null : row[column]).toArray();
    }
  }
}
