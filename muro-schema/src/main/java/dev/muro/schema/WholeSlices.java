package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.sql.plan.BoundStatement;
import java.util.function.ToDoubleFunction;

/** Makes the slices that a client sets whole, once every node can read such slices. */
record WholeSlices(ClusterTopology topology, ToDoubleFunction<TableDescriptor> tableSizes) {
  BoundStatement.SchemaChange adaptChange(BoundStatement.SchemaChange change, Catalog catalog) {
    if (change
            instanceof BoundStatement.SetLayout(LayoutChange.Fragment fragment, boolean isComplete)
        && topology.isActive(ClusterFeature.WHOLE_SLICES)) {
      TableDescriptor table = catalog.getTable(fragment.tableName());
      return new BoundStatement.SetLayout(
          fragment.withWholeSlices(table, tableSizes.applyAsDouble(table) > 0), isComplete);
    }
    return change;
  }

  /** Fails if {@code catalog} has a partitioned table that some node could not read. */
  void checkPartitionsAllowed(Catalog catalog) {
    if (catalog.tables().values().stream()
        .anyMatch(table -> table.layout().partitioning() != null)) {
      topology.requireActive(ClusterFeature.PARTITIONS);
    }
  }
}
