package dev.muro.table.rewrite;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.RowCodec;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that a pass can skip, in a rewrite that changes only the bounds and states of
 * slices. Closing a slice or adding a bound then locks and decodes hardly any row.
 *
 * <p>Writers maintain the shadow during a pass, so a row that needs nothing at a snapshot needs
 * nothing later. That snapshot must follow all commits of earlier catalog versions.
 */
public final class UnchangedRows {
  /** Of all slices together, so that a call's duration does not depend on their number. */
  private static final int MAX_ROW_COUNT = 16_384;

  private static final int MIN_PAGE_ROW_COUNT = 64;
  private static final int PAGE_BYTES = 2 << 20;

  private final TableBackfill backfill;
  private final TableDescriptor table;
  private final TableDescriptor form;

  private final List<Integer> slices;

  UnchangedRows(TableBackfill backfill, SliceRange range) {
    this.backfill = backfill;
    table = backfill.table();
    form = requireNonNull(table.shadow()).table();
    slices =
        IntStream.range(0, table.layout().slices().size())
            .filter(range::containsSlice)
            .boxed()
            .toList();
  }

  /** Returns the keys that {@link #findPrefix} reads for {@code suffixes}. */
  public List<Span> listSpans(Span suffixes) {
    return slices.stream()
        .map(slice -> StorageKeys.createSpan(table.layout().getKeySpaceId(slice, 0), suffixes))
        .toList();
  }

  /**
   * The first rows of some suffixes, which need no work.
   *
   * @param isFollowedByWork whether the row at {@code end} needs some
   */
  public record Prefix(Bytes end, boolean isFollowedByWork) {}

  /** Reads a page of each slice, and returns the prefix of {@code suffixes} that can be skipped. */
  public Prefix findPrefix(KvReader snapshot, Span suffixes) {
    int pageRowCount = Math.max(MIN_PAGE_ROW_COUNT, MAX_ROW_COUNT / Math.max(1, slices.size()));
    int pageBytes = (int) ((long) PAGE_BYTES * pageRowCount / MAX_ROW_COUNT);
    List<ReadRequest> scans =
        listSpans(suffixes).stream()
            .<ReadRequest>map(
                keys ->
                    new ReadRequest.Scan(
                        keys, false, pageRowCount, pageBytes, ReadRequest.Scan.BULK))
            .toList();
    List<ReadResult> pages = Futures.await(snapshot.read(scans));
    Prefix prefix = new Prefix(suffixes.end(), false);
    for (int index = 0; index < pages.size(); index++) {
      ReadResult page = pages.get(index);
      Bytes changed = findChangedRow(slices.get(index), page.rows());
      Span unread = page.resumeSpan();
      Bytes end =
          changed != null || unread == null ? changed : StorageKeys.getSuffix(unread.start());
      if (end != null && end.compareTo(prefix.end()) < 0) {
        prefix = new Prefix(end, changed != null);
      }
    }
    return prefix;
  }

  /** Returns the suffix of the first of {@code entries} that the pass must process, or null. */
  private @Nullable Bytes findChangedRow(int slice, List<KeyValue> entries) {
    TableLayout layout = form.layout();
    BitSet projection = new BitSet();
    if (layout.isSliced()) {
      projection.set(layout.sliceColumn());
    }
    @Nullable Object[] row = new Object[table.columns().size()];
    Map<Integer, Boolean> isMovedByShadowSlice = new HashMap<>();
    for (KeyValue entry : entries) {
      Bytes suffix = StorageKeys.getSuffix(entry.key());
      if (entry.value().isEmpty()) {
        return suffix;
      }
      projection.stream().forEach(column -> row[column] = null);
      RowCodec.decodeInto(entry.value(), projection, row);
      int shadowSlice = layout.findSlice(row);
      if (isMovedByShadowSlice.computeIfAbsent(
              shadowSlice, other -> backfill.movesEntries(form, slice, other))
          || (hasDirectoryEntry(form, suffix, shadowSlice)
              && backfill.isChangedByPass(form.id())
              && !(form.id() == table.id() && hasDirectoryEntry(table, suffix, slice)))) {
        return suffix;
      }
    }
    return null;
  }

  private static boolean hasDirectoryEntry(TableDescriptor table, Bytes suffix, int slice) {
    return table.layout().hasWholeSlices()
        ? new SliceLocator(table, suffix).needsEntry(slice)
        : table.layout().isSliced();
  }
}
