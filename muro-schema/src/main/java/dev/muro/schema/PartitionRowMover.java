package dev.muro.schema;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.AttachedTables;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.Partitioning;
import dev.muro.catalog.Partitions;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.catalog.TablePartition;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks and copies the rows that a new partition concerns. They stay locked to the commit. */
record PartitionRowMover(
    BoundStatement.AddPartition addition, KvTransaction transaction, EvaluationContext evaluation) {
  /**
   * Fails with 23514 if the default partition has a row of the new one. Returns the rewrite that
   * takes its other rows out of the new one's slices, if it may have any.
   */
  Optional<LayoutChange> checkDefaultRows(Catalog catalog) {
    // An invalid partition must fail before any row is read.
    var _ = addition.applyTo(catalog);
    TableDescriptor parent = catalog.getTable(addition.parentName());
    TableLayout layout = parent.layout();
    Span values = addition.partition().values();
    Partitioning.Partition fallback =
        requireNonNull(layout.partitioning()).findDefault().orElse(null);
    if (values == null || fallback == null) {
      return Optional.empty();
    }
    int last = layout.findSlice(values.end());
    boolean endsAtBound = layout.slices().get(last).lowerBound().equals(values.end());
    SliceRange slices =
        new SliceRange(layout.findSlice(values.start()), last + (endsAtBound ? 0 : 1));
    visitPages(
        catalog,
        TableScan.ofWholeRows(parent, false).withSlices(slices),
        rows -> {
          for (@Nullable Object[] row : rows) {
            if (values.contains(KeyCodec.encode(new Object[] {row[layout.sliceColumn()]}))) {
              throw new MuroException(
                  SqlState.CHECK_VIOLATION,
                  "updated partition constraint for default partition \"%s\" would be violated by some row"
                      .formatted(fallback.name()));
            }
          }
        });
    return Optional.of(Partitions.addBounds(parent, addition.partition()));
  }

  /** Inserts into the partition in {@code after} the rows of the table that it has replaced. */
  void copyAttachedRows(Catalog before, Catalog after) {
    if (!addition.replacesTable()) {
      return;
    }
    String name = addition.partition().name();
    TableDescriptor source = before.getTable(name);
    TableDescriptor target = TablePartition.find(after, name).orElseThrow().restrictParent();
    List<Integer> sourceColumns = AttachedTables.mapColumns(target, source);
    TableWriter writer =
        new TableWriter(after, transaction, KeyHints.NONE, evaluation, DeferredChecks.NONE);
    visitPages(
        before,
        TableScan.ofWholeRows(source, false),
        rows -> {
          List<@Nullable Object[]> copies = new ArrayList<>(rows.size());
          for (@Nullable Object[] row : rows) {
            @Nullable Object[] copy = new Object[sourceColumns.size() + 1];
            for (int column = 0; column < sourceColumns.size(); column++) {
              copy[column] = sourceColumns.get(column) < 0 ? null : row[sourceColumns.get(column)];
            }
            copies.add(copy);
          }
          writer.insertRows(target, copies);
        });
  }

  private void visitPages(
      Catalog catalog, TableScan scan, Consumer<List<@Nullable Object[]>> visitor) {
    new TableReader(catalog, transaction, KeyHints.NONE)
        .scanSuffixes(scan, StorageKeys.ALL_SUFFIXES)
        .forEachPage(
            rows -> {
              evaluation.checkCancellation();
              visitor.accept(rows);
            });
  }
}
