package dev.muro.table.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.BytesWriter;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.RowCodec;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Sums the checksums of the rows that a rewrite has copied, in one of the two forms of a table. The
 * sums are equal at any one timestamp, whatever the order of the rows, if the shadow is complete.
 */
public final class RowChecksums {
  private static final int BATCH_ROWS = 16_384;

  private final TableDescriptor table;
  private final TableDescriptor form;
  private final SliceRange copiedSlices;
  private final Catalog scannedCatalog;
  private final TableScan scan;
  private final @Nullable SliceChange sliceChange;

  /** Creates the checksums of {@code backfill}, whose pass is read-only. */
  public RowChecksums(TableBackfill backfill) {
    table = backfill.table();
    sliceChange = SliceChange.findChange(table);
    Shadow shadow = requireNonNull(table.shadow());
    form = shadow.table();
    copiedSlices =
        form.layout().hasWholeSlices() || table.usesKeySpace(form.id())
            ? backfill.findMovedSlices(form)
            : SliceRange.ALL;
    if (backfill.pass() == TableBackfill.Pass.CHECKSUM_SHADOW) {
      scannedCatalog = Rewrites.switchForms(backfill.catalog(), shadow.rewriteId());
      scan =
          TableScan.ofWholeRows(scannedCatalog.getTable(form.id()), false)
              .withSlices(findShadowSlices());
    } else {
      scannedCatalog = backfill.catalog();
      scan = TableScan.ofWholeRows(table, false).withSlices(copiedSlices);
    }
  }

  /** Compares both forms of {@code table} within {@code source}, as {@link #checkEqual} does. */
  public static void verifyShadow(
      Catalog catalog, TableDescriptor table, KvTransaction source, Runnable cancellationCheck) {
    ToLongFunction<TableBackfill.Pass> summation =
        pass -> {
          RowChecksums checksums = new RowChecksums(new TableBackfill(catalog, table, pass));
          LongAdder sum = new LongAdder();
          Span suffixes =
              checksums.findSourceKeySpace().isPresent() ? StorageKeys.ALL_SUFFIXES : null;
          while (suffixes != null) {
            cancellationCheck.run();
            suffixes = checksums.readBatch(source, suffixes, sum::add);
          }
          // A transaction that has lost its locks can read the writes of another.
          Futures.await(source.confirmReads());
          return sum.sum();
        };
    checkEqual(table.name(), summation);
  }

  /** Fails with XX001 unless {@code summation} gives the same sum for both read-only passes. */
  public static void checkEqual(String tableName, ToLongFunction<TableBackfill.Pass> summation) {
    long expected = summation.applyAsLong(TableBackfill.Pass.CHECKSUM_TABLE);
    long actual = summation.applyAsLong(TableBackfill.Pass.CHECKSUM_SHADOW);
    if (actual != expected) {
      throw new MuroException(
          SqlState.DATA_CORRUPTED,
          "the rewritten rows of table \"%s\" have checksum %x, expected %x; the table is unchanged"
              .formatted(tableName, actual, expected));
    }
  }

  Optional<Integer> findSourceKeySpace() {
    return copiedSlices.start() < copiedSlices.end()
        ? TableBackfill.findLastKeySpace(scan.table().layout(), scan.slices())
        : Optional.empty();
  }

  /**
   * Passes the checksum of each row of the first batch of {@code suffixes} to {@code consumer}.
   * Returns the suffixes that are left, or null.
   */
  public @Nullable Span readBatch(KvReader source, Span suffixes, LongConsumer consumer) {
    return TableBackfill.readBatch(
        new TableReader(scannedCatalog, source, KeyHints.NONE),
        scan,
        sliceChange,
        suffixes,
        BATCH_ROWS,
        row -> {
          if (copiedSlices.containsSlice(table.layout().findSlice(row))) {
            consumer.accept(computeChecksum(row));
          }
          return 0;
        });
  }

  /** The result is positive, so that no missing row leaves the sum unchanged. */
  private long computeChecksum(@Nullable Object[] row) {
    @Nullable Object[] values = new Object[form.columns().size()];
    for (int column = 0; column < values.length; column++) {
      values[column] = form.columns().get(column).hidden() ? null : row[column];
    }
    BytesWriter writer = new BytesWriter();
    RowCodec.writeRow(writer, values, values.length);
    CRC32C checksum = new CRC32C();
    checksum.update(writer.toBytes().unwrap());
    return checksum.getValue() + 1;
  }

  /** Returns the slices of the shadow that can have rows of the copied slices. */
  private SliceRange findShadowSlices() {
    TableLayout layout = table.layout();
    if (layout.sliceColumn() != form.layout().sliceColumn()
        || copiedSlices.start() >= copiedSlices.end()) {
      return SliceRange.ALL;
    }
    IntUnaryOperator toShadowSlice =
        slice -> form.layout().findSlice(layout.slices().get(slice).lowerBound());
    return new SliceRange(
        toShadowSlice.applyAsInt(copiedSlices.start()),
        copiedSlices.end() < layout.slices().size()
            ? toShadowSlice.applyAsInt(copiedSlices.end()) + 1
            : Integer.MAX_VALUE);
  }
}
