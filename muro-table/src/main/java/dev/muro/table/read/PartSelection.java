package dev.muro.table.read;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.types.RowCodec;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The column groups that a scan reads, and the columns that it decodes from each. */
final class PartSelection {
  private final TableScan scan;
  private final List<Integer> groups;
  private final BitSet[] projections;

  PartSelection(TableScan scan) {
    this.scan = scan;
    TableLayout layout = scan.table().layout();
    groups = layout.listGroups(scan.projection());
    projections = new BitSet[groups.size()];
    for (int position = 0; position < projections.length; position++) {
      projections[position] = new BitSet();
      layout.columnGroups().get(groups.get(position)).forEach(projections[position]::set);
      projections[position].and(scan.projection());
    }
    if (layout.isSliced()) {
      projections[0].set(layout.sliceColumn());
    }
    if (layout.isIndexSliced(scan.index())) {
      // A slice that does not store the index computes its keys from these.
      scan.table().primaryKey().forEach(projections[0]::set);
    }
  }

  TableScan getScan() {
    return scan;
  }

  /** Returns the number of selected groups. The one at position 0 is group 0. */
  int getGroupCount() {
    return projections.length;
  }

  int getKeySpaceId(int slice, int position) {
    return scan.table().layout().getKeySpaceId(slice, groups.get(position));
  }

  /**
   * Decodes the row of {@code suffix} from its {@code value} in group 0 of {@code slice}. Returns
   * null for a row that a rewrite has moved to another slice and not yet deleted.
   */
  @Nullable Object @Nullable [] decodeRow(int slice, Bytes suffix, Bytes value) {
    TableDescriptor table = scan.table();
    @Nullable Object[] row = new Object[table.columns().size() + 1];
    RowCodec.decodeInto(value, projections[0], row);
    row[row.length - 1] = StorageKeys.createKey(table.id(), suffix);
    return table.isBeingRewritten() && table.layout().findSlice(row) != slice ? null : row;
  }

  void decodeGroup(int position, Bytes value, @Nullable Object[] row) {
    RowCodec.decodeInto(value, projections[position], row);
  }
}
