package dev.muro.table.read;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.storage.cache.RowCache;
import dev.muro.table.IndexKeys;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves a seek of a local index under one parent without that index, if the parent has few rows:
 * it scans them all and sorts them. That is one range of keys instead of two, so a cache miss costs
 * half, and the index takes no memory. Thread-safe. See journal/full-bank-on-41-sites.md.
 */
final class SiblingScan {
  /** A parent with this many rows is large. A shorter scan fits one entry of the row cache. */
  static final int LARGE_ROW_COUNT = RowCache.MAX_SCAN_ENTRY_COUNT - 1;

  /** For fewer rows, the index reads less even if the parent is small. */
  private static final int MIN_ROW_LIMIT = 4;

  private static final int MAX_READ_BYTES = 12 << 10;

  private record KeyedMatch(Bytes indexKey, TableCursor.Match match) {}

  private final TableScan indexScan;
  private final CompiledSeek clusteredSeek;
  private final Comparator<KeyedMatch> order;
  private final LargeParents largeParents = new LargeParents();

  private SiblingScan(TableScan indexScan, CompiledSeek clusteredSeek) {
    this.indexScan = indexScan;
    this.clusteredSeek = clusteredSeek;
    Comparator<KeyedMatch> ascending = Comparator.comparing(KeyedMatch::indexKey);
    order = indexScan.reverse() ? ascending.reversed() : ascending;
  }

  /** Returns null unless ranges of {@code keyLength} values name exactly the rows of one parent. */
  static @Nullable SiblingScan compile(
      Catalog catalog, TableScan scan, int keyLength, BitSet decodedColumns) {
    TableDescriptor table = scan.table();
    IndexDescriptor index = scan.index();
    IndexDescriptor clustered = table.getClusteredIndex();
    if (index.kind() != IndexDescriptor.Kind.LOCAL
        || !index.isPlain()
        || index.options() != null
        || index.coversColumns(table, scan.projection())
        || table.layout().isSliced()
        || keyLength == 0
        || keyLength != index.requiredEqualityColumns()
        || keyLength != clustered.requiredEqualityColumns()
        || keyLength >= Math.min(index.columns().size(), clustered.columns().size())
        || !index
            .columns()
            .subList(0, keyLength)
            .equals(clustered.columns().subList(0, keyLength))) {
      return null;
    }
    BitSet projection = addKeyColumns(scan, scan.projection());
    TableScan clusteredScan = new TableScan(table, clustered, projection, false, false);
    CompiledSeek seek =
        clusteredScan.readsParts()
            ? null
            : CompiledSeek.compile(
                catalog, clusteredScan, keyLength, addKeyColumns(scan, decodedColumns));
    return seek == null ? null : new SiblingScan(scan, seek);
  }

  /** Returns {@code columns} and those that determine the order of the index of {@code scan}. */
  static BitSet addKeyColumns(TableScan scan, BitSet columns) {
    BitSet result = (BitSet) columns.clone();
    scan.index().columns().forEach(result::set);
    scan.table().primaryKey().forEach(result::set);
    return result;
  }

  /** Returns whether {@link #readRows} is likely to be cheaper than the index. */
  boolean isPromising(List<IndexRange> ranges, long rowLimit) {
    return ranges.size() == 1
        && rowLimit >= MIN_ROW_LIMIT
        && ranges.getFirst().lowerBound() == null
        && ranges.getFirst().upperBound() == null
        && !largeParents.shouldSkip(hashParent(ranges));
  }

  /**
   * Like {@link CompiledSeek#readRows}, for promising ranges. If the parent is large, it returns
   * the result of {@code indexSeek}.
   */
  @Nullable List<TableCursor.Match> readRows(
      List<IndexRange> ranges, long rowLimit, SeekExecution execution, CompiledSeek indexSeek) {
    SeekExecution attempt = execution.beginAttempt(MAX_READ_BYTES);
    List<TableCursor.Match> matches = clusteredSeek.readIndex(ranges, LARGE_ROW_COUNT, attempt);
    if (attempt.isOversized() || (matches != null && matches.size() >= LARGE_ROW_COUNT)) {
      largeParents.recordLargeParent(hashParent(ranges));
      return indexSeek.readIndex(ranges, rowLimit, execution);
    }
    if (matches == null || !execution.acceptAttempt(attempt)) {
      return null;
    }
    largeParents.recordSmallParent();
    return selectFirstMatches(matches, rowLimit);
  }

  private List<TableCursor.Match> selectFirstMatches(
      List<TableCursor.Match> matches, long rowLimit) {
    List<KeyedMatch> keyed = new ArrayList<>(matches.size());
    for (TableCursor.Match match : matches) {
      Bytes key =
          IndexKeys.encodeEntry(indexScan.table(), indexScan.index(), Bytes.EMPTY, match.getRow());
      keyed.add(new KeyedMatch(key, match));
    }
    keyed.sort(order);
    List<TableCursor.Match> first = new ArrayList<>(keyed.size());
    while (first.size() < Math.min(rowLimit, keyed.size())) {
      first.add(keyed.get(first.size()).match());
    }
    return first;
  }

  private static int hashParent(List<IndexRange> ranges) {
    return KeyCodec.encode(ranges.getFirst().values().toArray()).hashCode();
  }
}
