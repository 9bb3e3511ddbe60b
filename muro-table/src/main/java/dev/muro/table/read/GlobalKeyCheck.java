package dev.muro.table.read;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.txn.api.ReadResult;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Verifies the hints of one unique global index against stored rows. Thread-safe. */
final class GlobalKeyCheck {
  private final TableScan scan;

  private GlobalKeyCheck(TableScan scan) {
    this.scan = scan;
  }

  /** Returns null unless an entry of the clustered index has the columns of {@code index}. */
  static @Nullable GlobalKeyCheck compile(TableDescriptor table, IndexDescriptor index) {
    TableScan scan = new TableScan(table, index, new BitSet(), false, false).withKeyColumns();
    return index.kind() != IndexDescriptor.Kind.GLOBAL || !index.isValid() || scan.readsParts()
        ? null
        : new GlobalKeyCheck(scan);
  }

  IndexDescriptor getIndex() {
    return scan.index();
  }

  /**
   * Returns whether {@code result}, of a point read of the clustered index, has {@code indexKey}.
   */
  boolean hasKey(ReadResult result, Bytes indexKey) {
    return !result.rows().isEmpty()
        && scan.hasGlobalKey(scan.decodeRow(result.rows().getFirst()), indexKey);
  }
}
