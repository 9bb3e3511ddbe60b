package dev.muro.table;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One of the passes of a rewrite over the rows of a table, a batch per call. */
public record TableBackfill(Catalog catalog, TableDescriptor table, Pass pass) {
  /** Bounds a batch's writes well below the limit of a transaction. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  /** What is done to each row. */
  public enum Pass {
    /** Checks it against the shadow's constraints, and writes it to the shadow. */
    COPY,
    /** Deletes it from a key space that another slice has kept. */
    TRIM
  }

  /**
   * The result of a batch.
   *
   * @param remainder the suffixes that are left, or null
   */
  public record Batch(@Nullable Span remainder, long writtenBytes) {}

  /**
   * Returns the key space at whose groups the pass should run, or empty if it has nothing to do.
   */
  public Optional<Integer> findSourceKeySpace() {
    SliceRange range = findSlices();
    int end = Math.min(range.end(), table.layout().slices().size());
    return range.start() < end
        ? Optional.of(table.layout().getKeySpaceId(end - 1, 0))
        : Optional.empty();
  }

  /**
   * Returns the suffix before which the first batch of about {@code rowCount} rows of {@code
   * suffixes} ends.
   */
  public Bytes findBatchEnd(KvSnapshot snapshot, Span suffixes, int rowCount) {
    BitSet projection = new BitSet();
    table.layout().columnGroups().getFirst().forEach(projection::set);
    Span remainder =
        readRows(
            snapshot,
            new TableScan(table, table.getClusteredIndex(), projection, false, false),
            suffixes,
            rowCount,
            new ArrayList<>());
    return remainder == null ? suffixes.end() : remainder.start();
  }

  /**
   * Processes about {@code rowCount} rows from the start of {@code suffixes}, and locks all of that
   * span.
   */
  public Batch processBatch(
      KvTransaction transaction, EvaluationContext evaluation, Span suffixes, int rowCount) {
    boolean updatesRows = pass == Pass.COPY && !table.listUnfilledColumns().isEmpty();
    List<@Nullable Object[]> rows = new ArrayList<>();
    Span remainder =
        readRows(transaction, TableScan.ofWholeRows(table, updatesRows), suffixes, rowCount, rows);
    TableWriter writer =
        new TableWriter(catalog, transaction, KeyHints.NONE, evaluation, DeferredChecks.NONE);
    List<@Nullable Object[]> newRows = rows;
    if (updatesRows) {
      // The writer fills in the defaults of the added columns.
      newRows = rows.stream().map(Object[]::clone).toList();
      writer.updateRows(table, rows, newRows);
    }
    ShadowWriter shadows = writer.getShadowWriter(requireNonNull(table.shadow()));
    // After the switch the shadow is delete-only, so an update without a change trims the row.
    shadows.replaceRows(table, pass == Pass.TRIM ? rows : List.of(), newRows);
    return new Batch(remainder, shadows.getWrittenBytes());
  }

  /** Adds a batch to {@code rows}, and returns the suffixes after it, or null at the end. */
  private @Nullable Span readRows(
      KvReader source, TableScan scan, Span suffixes, int rowCount, List<@Nullable Object[]> rows) {
    TableCursor cursor =
        new TableReader(catalog, source, KeyHints.NONE)
            .scanSuffixes(scan.withSlices(findSlices()), suffixes);
    long heapBytes = 0;
    for (var page = cursor.readNext(rowCount);
        page != null;
        page = cursor.readNext(rowCount - rows.size())) {
      for (TableCursor.Match match : page) {
        rows.add(match.getRow());
        for (Object value : match.getRow()) {
          heapBytes += Values.estimateHeapBytes(value);
        }
      }
      if (rows.size() >= rowCount || heapBytes >= MAX_BATCH_BYTES) {
        return new Span(IndexKeys.getSuffix(rows.getLast()).successor(), suffixes.end());
      }
    }
    return null;
  }

  /** Returns the slices that have rows to process. */
  private SliceRange findSlices() {
    TableDescriptor form = requireNonNull(table.shadow()).table();
    if (pass == Pass.COPY && needsEveryRow(form)) {
      return SliceRange.ALL;
    }
    TableLayout layout = table.layout();
    int start = Integer.MAX_VALUE;
    int end = 0;
    for (int slice = 0; slice < layout.slices().size(); slice++) {
      for (int other = 0; other < form.layout().slices().size(); other++) {
        boolean sharesRows =
            layout.sliceColumn() != form.layout().sliceColumn()
                || layout.getSliceValues(slice).overlaps(form.layout().getSliceValues(other));
        if (sharesRows
            && needsPass(layout.slices().get(slice), form.layout().slices().get(other))) {
          start = Math.min(start, slice);
          end = slice + 1;
        }
      }
    }
    return new SliceRange(start, end);
  }

  /**
   * Returns whether the rows of both slices must be put into, or deleted from, a key space of
   * {@code shadowSlice}.
   */
  private boolean needsPass(TableLayout.Slice slice, TableLayout.Slice shadowSlice) {
    List<Integer> used = table.listKeySpaces();
    return shadowSlice.keySpaceIds().stream()
        .filter(id -> id != table.id() && !slice.keySpaceIds().contains(id))
        .anyMatch(id -> pass == Pass.COPY || used.contains(id));
  }

  private boolean needsEveryRow(TableDescriptor form) {
    List<Integer> used = table.listKeySpaces();
    return form.indexes().stream().anyMatch(index -> !used.contains(index.keySpaceId()))
        || !table.checks().containsAll(form.checks())
        || !form.listForeignKeysNotIn(table).isEmpty()
        || !table.listUnfilledColumns().isEmpty()
        || IntStream.range(0, form.columns().size())
            .anyMatch(
                column ->
                    form.columns().get(column).notNull() && !table.columns().get(column).notNull());
  }
}
