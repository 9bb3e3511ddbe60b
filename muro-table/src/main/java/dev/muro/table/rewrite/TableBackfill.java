package dev.muro.table.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.Constraints;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.table.IndexExpressions;
import dev.muro.table.IndexKeys;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.table.write.ViolationFactory;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.Values;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One of the passes of a rewrite over the rows of a table, a batch per call. */
public record TableBackfill(Catalog catalog, TableDescriptor table, Pass pass) {
  /** Bounds a batch's writes well below the limit of a transaction. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  /** What each entry of an inverted index takes of that limit, besides its term. */
  private static final long TERM_ENTRY_BYTES = 200;

  /** What is done to each row. */
  public enum Pass {
    /** Checks it against the shadow's constraints, and writes it to the shadow. */
    COPY,
    /** Deletes it from a key space that another slice has kept. */
    TRIM,
    /** Adds it to the {@link RowChecksums checksum} of the form that readers use. */
    CHECKSUM_TABLE,
    /** Adds its copy in the shadow to that form's checksum. */
    CHECKSUM_SHADOW;

    public boolean isReadOnly() {
      return this == CHECKSUM_TABLE || this == CHECKSUM_SHADOW;
    }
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
    if (pass.isReadOnly()) {
      return new RowChecksums(this).findSourceKeySpace();
    }
    return findLastKeySpace(table.layout(), findSlices());
  }

  static Optional<Integer> findLastKeySpace(TableLayout layout, SliceRange range) {
    int end = Math.min(range.end(), layout.slices().size());
    return range.start() < end ? Optional.of(layout.getKeySpaceId(end - 1, 0)) : Optional.empty();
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
            null,
            suffixes,
            rowCount,
            _ -> 0);
    return remainder == null ? suffixes.end() : remainder.start();
  }

  /**
   * Processes about {@code rowCount} rows from the start of {@code suffixes}, and locks all of that
   * span.
   */
  public Batch processBatch(
      KvTransaction transaction, EvaluationContext session, Span suffixes, int rowCount) {
    return processBatch(transaction, session, suffixes, rowCount, DeferredChecks.NONE);
  }

  /**
   * As above. With {@code deferredChecks}, the commit fails if a unique key of the shadow exists,
   * even for the same row.
   */
  public Batch processBatch(
      KvTransaction transaction,
      EvaluationContext session,
      Span suffixes,
      int rowCount,
      DeferredChecks deferredChecks) {
    EvaluationContext evaluation = PostgresCatalog.attachCatalog(session, catalog);
    boolean updatesRows = pass == Pass.COPY && !table.listUnfilledColumns().isEmpty();
    TableWriter writer =
        new TableWriter(catalog, transaction, KeyHints.NONE, evaluation, DeferredChecks.NONE);
    Consumer<@Nullable Object[]> filler = createColumnFiller(table, evaluation);
    Shadow shadow = requireNonNull(table.shadow());
    List<IndexDescriptor> newIndexes =
        pass == Pass.TRIM
            ? List.of()
            : shadow.table().indexes().stream()
                .filter(index -> !table.indexes().contains(index))
                .toList();
    List<@Nullable Object[]> rows = new ArrayList<>();
    List<@Nullable Object[]> newRows = new ArrayList<>();
    // A trim deletes the entries of the groups that a row lacks, so it needs whole rows.
    SliceChange sliceChange = pass == Pass.COPY ? SliceChange.findChange(table) : null;
    Span remainder =
        readRows(
            transaction,
            TableScan.ofWholeRows(table, updatesRows),
            sliceChange,
            suffixes,
            rowCount,
            row -> {
              @Nullable Object[] newRow = updatesRows ? row.clone() : row;
              filler.accept(newRow);
              rows.add(row);
              newRows.add(newRow);
              return estimateAddedBytes(row, newRow, newIndexes);
            });
    if (updatesRows) {
      writer.replaceEntries(table, rows, newRows);
    }
    ShadowWriter shadows = writer.getShadowWriter(shadow);
    if (pass == Pass.TRIM) {
      // After the switch the shadow is delete-only, so an update without a change trims the row.
      shadows.replaceRows(table, rows, rows);
    } else if (sliceChange != null) {
      shadows.backfillSlices(table, rows);
    } else {
      try {
        shadows.backfillRows(table, newRows, deferredChecks);
      } catch (ConstraintViolationException e) {
        // A filled or moved row, or one that a function has written, can depend on other rows.
        boolean isStoredRow = !shadow.changesPath() && rows.contains(e.getRow());
        throw ViolationFactory.describeStoredRow(e).setRow(isStoredRow ? e.getRow() : null);
      }
    }
    return new Batch(remainder, shadows.getWrittenBytes());
  }

  /**
   * Returns the action that gives a row's NULLs in the columns that are being added their defaults,
   * and erases its dropped columns.
   */
  public static Consumer<@Nullable Object[]> createColumnFiller(
      TableDescriptor table, EvaluationContext evaluation) {
    List<Integer> columns = table.listUnfilledColumns();
    List<Evaluator> defaults = new ArrayList<>(columns.size());
    for (int column : columns) {
      defaults.add(
          ExpressionCompiler.compile(requireNonNull(table.columns().get(column).defaultValue())));
    }
    List<Integer> droppedColumns = table.listDroppedColumns();
    return row -> {
      droppedColumns.forEach(column -> row[column] = null);
      for (int index = 0; index < columns.size(); index++) {
        if (row[columns.get(index)] == null) {
          row[columns.get(index)] = defaults.get(index).evaluate(row, evaluation);
        }
      }
    };
  }

  /** Returns the size of the filled values of {@code newRow} and of its keys in {@code indexes}. */
  private static long estimateAddedBytes(
      @Nullable Object[] row, @Nullable Object[] newRow, List<IndexDescriptor> indexes) {
    long heapBytes =
        estimateHeapBytes(Arrays.asList(newRow)) - estimateHeapBytes(Arrays.asList(row));
    for (IndexDescriptor index : indexes) {
      if (IndexExpressions.hasEntry(index, newRow)) {
        List<@Nullable Object> key = IndexExpressions.computeKey(index, newRow);
        heapBytes += estimateHeapBytes(key);
        if (index.isInverted() && key.getFirst() instanceof SqlArray terms) {
          heapBytes += TERM_ENTRY_BYTES * terms.getElements().size();
        }
      }
    }
    return heapBytes;
  }

  private static long estimateHeapBytes(List<@Nullable Object> values) {
    long heapBytes = 0;
    for (Object value : values) {
      heapBytes += Values.estimateHeapBytes(value);
    }
    return heapBytes;
  }

  private @Nullable Span readRows(
      KvReader source,
      TableScan scan,
      @Nullable SliceChange sliceChange,
      Span suffixes,
      int rowCount,
      ToLongFunction<@Nullable Object[]> consumer) {
    return readBatch(
        new TableReader(catalog, source, KeyHints.NONE),
        scan.withSlices(findSlices()),
        sliceChange,
        suffixes,
        rowCount,
        consumer);
  }

  /**
   * Passes a batch to {@code consumer}, which returns the heap bytes that it has derived from a
   * row. Returns the suffixes after the batch, or null at the end.
   */
  static @Nullable Span readBatch(
      TableReader reader,
      TableScan scan,
      @Nullable SliceChange sliceChange,
      Span suffixes,
      int rowCount,
      ToLongFunction<@Nullable Object[]> consumer) {
    TableCursor cursor =
        reader.scanSuffixes(sliceChange == null ? scan : sliceChange.narrowScan(scan), suffixes);
    long heapBytes = 0;
    int remainingCount = rowCount;
    for (var page = cursor.readNext(rowCount);
        page != null;
        page = cursor.readNext(remainingCount)) {
      Iterator<@Nullable Object[]> rows =
          sliceChange == null
              ? page.stream().map(TableCursor.Match::getRow).iterator()
              : sliceChange.completeRows(page, reader, scan);
      while (rows.hasNext()) {
        @Nullable Object[] row = rows.next();
        heapBytes += estimateHeapBytes(Arrays.asList(row)) + consumer.applyAsLong(row);
        if (--remainingCount == 0 || heapBytes >= MAX_BATCH_BYTES) {
          return new Span(IndexKeys.getSuffix(row).successor(), suffixes.end());
        }
      }
    }
    return null;
  }

  /** Returns the slices that have rows to process. */
  private SliceRange findSlices() {
    TableDescriptor form = requireNonNull(table.shadow()).table();
    if (pass == Pass.COPY && needsEveryRow(Constraints.removeUnvalidated(form))) {
      return SliceRange.ALL;
    }
    return findSlices(
        form,
        (slice, other) ->
            movesEntries(form, slice, other) || addsDirectoryEntries(form, slice, other));
  }

  /** Returns the finder of the rows that this pass can skip, or null if that is unlikely to pay. */
  public @Nullable UnchangedRows findUnchangedRows() {
    Shadow shadow = requireNonNull(table.shadow());
    TableDescriptor form = shadow.table();
    boolean changesOnlySlices =
        !pass.isReadOnly()
            && !shadow.changesPath()
            && (form.layout().hasWholeSlices() || table.layout().hasWholeSlices())
            && form.layout().columnGroups().equals(table.layout().columnGroups())
            && form.indexes().size() == table.indexes().size()
            && (pass == Pass.TRIM || !needsEveryRow(Constraints.removeUnvalidated(form)));
    return changesOnlySlices ? new UnchangedRows(this, findSlices()) : null;
  }

  /** Returns whether the pass changes a part or an index entry of each row of both slices. */
  boolean movesEntries(TableDescriptor form, int slice, int shadowSlice) {
    return movesRows(form, slice, shadowSlice) || movesIndexEntries(form, slice, shadowSlice);
  }

  /** Returns the slices with rows that {@code form} stores in another key space. */
  SliceRange findMovedSlices(TableDescriptor form) {
    return findSlices(form, (slice, other) -> movesRows(form, slice, other));
  }

  /** Returns the slices that share rows with a slice of {@code form} and meet {@code needsPass}. */
  private SliceRange findSlices(TableDescriptor form, BiPredicate<Integer, Integer> needsPass) {
    TableLayout layout = table.layout();
    int start = Integer.MAX_VALUE;
    int end = 0;
    for (int slice = 0; slice < layout.slices().size(); slice++) {
      for (int other = 0; other < form.layout().slices().size(); other++) {
        boolean sharesRows =
            layout.sliceColumn() != form.layout().sliceColumn()
                || layout.getSliceValues(slice).overlaps(form.layout().getSliceValues(other));
        if (sharesRows && needsPass.test(slice, other)) {
          start = Math.min(start, slice);
          end = slice + 1;
        }
      }
    }
    return new SliceRange(start, end);
  }

  private boolean movesRows(TableDescriptor form, int slice, int shadowSlice) {
    List<Integer> ownIds = table.layout().slices().get(slice).keySpaceIds();
    return form.layout().slices().get(shadowSlice).keySpaceIds().stream()
        .anyMatch(id -> id != table.id() && !ownIds.contains(id) && isChangedByPass(id));
  }

  private boolean movesIndexEntries(TableDescriptor form, int slice, int shadowSlice) {
    List<Integer> ownIds = listIndexKeySpaces(table, slice);
    return listIndexKeySpaces(form, shadowSlice).stream()
        .anyMatch(id -> !ownIds.contains(id) && isChangedByPass(id));
  }

  private static List<Integer> listIndexKeySpaces(TableDescriptor form, int slice) {
    return form.indexes().stream()
        .skip(1)
        .map(index -> form.layout().getIndexKeySpaceId(slice, index))
        .filter(id -> id != TableLayout.NOT_STORED)
        .toList();
  }

  /** Returns whether only {@code form} has a directory entry for some rows of both slices. */
  private boolean addsDirectoryEntries(TableDescriptor form, int slice, int shadowSlice) {
    if (!form.layout().isSliced() || !isChangedByPass(form.id())) {
      return false;
    }
    SliceState own = form.id() == table.id() ? getState(table, slice) : SliceState.PROBED;
    return !getState(form, shadowSlice).coversKeysOf(own);
  }

  private static SliceState getState(TableDescriptor form, int slice) {
    SliceState state = form.layout().slices().get(slice).state();
    if (state == null) {
      return SliceState.LISTED;
    }
    return SliceLocator.usesDirectory(form) ? state : SliceState.PROBED;
  }

  /** A trim leaves a key space that only the shadow has, since that is cleared as a whole. */
  boolean isChangedByPass(int shadowKeySpaceId) {
    return pass != Pass.TRIM || table.usesKeySpace(shadowKeySpaceId);
  }

  private boolean needsEveryRow(TableDescriptor form) {
    return (!form.layout().hasWholeSlices() && !table.usesKeySpace(form.id()))
        || !table.checks().containsAll(form.checks())
        || !form.listForeignKeysNotIn(table).isEmpty()
        || !table.listUnfilledColumns().isEmpty()
        || IntStream.range(0, form.columns().size())
            .anyMatch(
                column ->
                    form.columns().get(column).notNull() && !table.columns().get(column).notNull());
  }
}
