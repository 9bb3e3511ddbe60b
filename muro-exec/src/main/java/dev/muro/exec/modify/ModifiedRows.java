package dev.muro.exec.modify;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.SpillingKeySet;
import dev.muro.table.write.UniqueKeys;
import dev.muro.types.KeyCodec;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows that one statement has decided to change and has not yet written. */
public final class ModifiedRows {
  private final Set<Integer> conflictTableIds;
  private final SpillingKeySet replacedRows;
  private final SpillingKeySet newUniqueKeys;

  /**
   * Creates an empty set, which records new unique keys only for the tables {@code
   * conflictTableIds}.
   */
  public ModifiedRows(TaskContext context, Set<Integer> conflictTableIds) {
    this.replacedRows = new SpillingKeySet(context);
    this.newUniqueKeys = new SpillingKeySet(context);
    this.conflictTableIds = conflictTableIds;
  }

  /**
   * Records that the stored row with {@code primaryKey} is updated or deleted. Returns false if it
   * already was.
   */
  public boolean claimKey(TableDescriptor table, @Nullable Object[] primaryKey) {
    return replacedRows.addKey(encodeIdentity(table.id(), primaryKey));
  }

  boolean claimRow(TableDescriptor table, @Nullable Object[] row) {
    return claimKey(table, selectPrimaryKey(table, row));
  }

  boolean isReplaced(TableDescriptor table, @Nullable Object[] row) {
    return replacedRows.containsKey(encodeIdentity(table.id(), selectPrimaryKey(table, row)));
  }

  void addNewRow(TableDescriptor table, @Nullable Object[] row) {
    if (conflictTableIds.contains(table.id())) {
      for (IndexDescriptor index : table.indexes()) {
        Bytes key = index.unique() ? UniqueKeys.encodeKey(index, row) : null;
        if (key != null) {
          newUniqueKeys.addKey(key);
        }
      }
    }
  }

  boolean hasNewKey(Bytes uniqueKey) {
    return newUniqueKeys.containsKey(uniqueKey);
  }

  static @Nullable Object[] selectPrimaryKey(TableDescriptor table, @Nullable Object[] row) {
    @Nullable Object[] values = new Object[table.primaryKey().size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = row[table.primaryKey().get(index)];
    }
    return values;
  }

  static Bytes encodeIdentity(int tableId, @Nullable Object[] primaryKey) {
    return StorageKeys.createKey(tableId, KeyCodec.encode(primaryKey));
  }
}
