package dev.muro.allocator.design;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The key spaces with a row whose writers would queue if they had to lock it. They have to while
 * its table is being rewritten.
 */
record HotRows(Set<Integer> keySpaceIds) {
  /** A lock that is held for a wide-area round trip passes on about this often. */
  private static final double MAX_WRITES_PER_SECOND = 10;

  /** One sample can stand for more than that rate, and a few can coincide. */
  private static final int MIN_SAMPLE_COUNT = 4;

  static HotRows of(Workload workload) {
    Map<Bytes, DoubleSummaryStatistics> weightsByKey = new HashMap<>();
    for (Workload.Batch batch : workload.batches()) {
      for (OperationSample sample : batch.samples()) {
        sample.accesses().stream()
            .filter(access -> access.kind() == KeyAccess.Kind.WRITE)
            .forEach(
                access ->
                    weightsByKey
                        .computeIfAbsent(access.key(), _ -> new DoubleSummaryStatistics())
                        .accept(sample.weight()));
      }
    }
    weightsByKey
        .values()
        .removeIf(
            weights ->
                weights.getCount() < MIN_SAMPLE_COUNT
                    || weights.getSum() <= MAX_WRITES_PER_SECOND * workload.durationSeconds());
    return new HotRows(
        weightsByKey.keySet().stream().map(StorageKeys::getKeySpaceId).collect(Collectors.toSet()));
  }

  /** Returns whether {@code change} would rewrite a table with a hot row. */
  boolean isAffectedBy(Catalog catalog, LayoutChange change) {
    return switch (change) {
      case LayoutChange.Fragment _ -> hasHotRow(catalog.getTable(change.tableName()));
      case LayoutChange.Recluster _ ->
          hasHotDescendant(catalog, catalog.getTable(change.tableName()));
      case LayoutChange.ReclusterTables(var changes) ->
          changes.stream().anyMatch(each -> isAffectedBy(catalog, each));
    };
  }

  private boolean hasHotDescendant(Catalog catalog, TableDescriptor table) {
    return hasHotRow(table)
        || catalog.listChildren(table).stream().anyMatch(child -> hasHotDescendant(catalog, child));
  }

  private boolean hasHotRow(TableDescriptor table) {
    return !Collections.disjoint(keySpaceIds, table.layout().listKeySpaces());
  }
}
