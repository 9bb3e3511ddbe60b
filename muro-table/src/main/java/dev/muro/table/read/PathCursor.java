package dev.muro.table.read;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.table.IndexKeys;
import dev.muro.types.KeyCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges along a {@link KeyPath}, one after the other. A transaction locks the range of the
 * anchor's index and the children of the anchors in it, so no row can enter the range unnoticed.
 */
public final class PathCursor implements MatchCursor {
  /** One end of a range, with the values of the index's columns from the first on. */
  private record Limit(List<Object> values, boolean inclusive) {
    static Limit of(IndexRange range, IndexRange.@Nullable Bound bound) {
      return bound == null
          ? new Limit(range.values(), true)
          : new Limit(
              Stream.concat(range.values().stream(), bound.values().stream()).toList(),
              bound.inclusive());
    }
  }

  private final TableReader reader;
  private final TableScan scan;
  private final KeyPath path;
  private final List<IndexRange> ranges;
  private final Supplier<@Nullable Bytes> filterSource;

  /** The number of columns of the anchor's primary key. */
  private final int keySize;

  private final Queue<@Nullable Object[]> rows = new ArrayDeque<>();
  private final Queue<@Nullable Object[]> orphanRows = new ArrayDeque<>();
  private int rangeIndex = -1;
  private int anchorPageSize;
  private @Nullable TableCursor anchors;
  private @Nullable OrderedCursor<Span> children;
  private @Nullable TableCursor orphans;

  /** Creates a cursor; see {@link TableCursor#setFilterSource} for {@code filterSource}. */
  public PathCursor(
      TableReader reader,
      TableScan scan,
      KeyPath path,
      List<IndexRange> ranges,
      Supplier<@Nullable Bytes> filterSource) {
    this.reader = reader;
    this.scan = scan;
    this.path = path;
    this.ranges = ranges;
    this.filterSource = filterSource;
    this.keySize = path.anchor() == null ? 0 : path.anchor().primaryKey().size();
  }

  @Override
  public @Nullable List<TableCursor.Match> readNext(int rowCount) {
    if (rows.isEmpty() && orphanRows.isEmpty() && !hasUnreadRows() && orphans == null) {
      if (rangeIndex + 1 == ranges.size()) {
        return null;
      }
      openRange(ranges.get(++rangeIndex));
    }
    if (orphanRows.isEmpty()) {
      readOrphans(rowCount);
    }
    if (rows.isEmpty()) {
      readChildren(rowCount);
    }
    return mergeRows();
  }

  @Override
  public void skipRanges(IntPredicate isSkipped) {
    if (rangeIndex >= 0 && isSkipped.test(rangeIndex)) {
      rows.clear();
      orphanRows.clear();
      anchors = null;
      children = null;
      orphans = null;
    }
  }

  private boolean hasUnreadRows() {
    return anchors != null || children != null;
  }

  private boolean mayHaveOrphans() {
    return path.isInferred() || reader.allowsOrphans();
  }

  private void openRange(IndexRange range) {
    TableDescriptor anchor = path.anchor();
    if (anchor == null) {
      children =
          new OrderedCursor<>(
              encodeSpan(range, limit -> KeyCodec.encode(limit.values().toArray())),
              this::scanSuffixes);
      return;
    }
    int valueCount = Math.min(keySize, range.values().size());
    IndexRange anchorRange =
        new IndexRange(
            range.values().subList(0, valueCount),
            truncateBound(range.lowerBound(), keySize - valueCount),
            truncateBound(range.upperBound(), keySize - valueCount));
    anchors =
        reader.seek(
            new TableScan(anchor, path.getAnchorIndex(), new BitSet(), scan.reverse(), false),
            List.of(anchorRange));
    if (mayHaveOrphans()) {
      orphans = scanSuffixes(encodeSpan(range, this::encodeOrphanPrefix));
    }
  }

  private static IndexRange.@Nullable Bound truncateBound(
      IndexRange.@Nullable Bound bound, int valueCount) {
    if (bound == null || valueCount == 0) {
      return null;
    }
    return bound.values().size() <= valueCount
        ? bound
        : new IndexRange.Bound(bound.values().subList(0, valueCount), true);
  }

  private TableCursor scanSuffixes(List<Span> suffixSpans) {
    TableCursor cursor = reader.scanSuffixes(scan, suffixSpans);
    cursor.setFilterSource(filterSource);
    return cursor;
  }

  private void readChildren(int rowCount) {
    if (children == null && anchors != null) {
      // An anchor can have many children, so its pages grow more slowly than the caller's.
      anchorPageSize = anchorPageSize == 0 ? rowCount : Math.min(rowCount, 2 * anchorPageSize);
      List<Span> spans = new ArrayList<>();
      for (TableCursor.Match anchor : readPage(anchors, anchorPageSize)) {
        // The children of an anchor with NULL in its path are read as orphans.
        if (!(mayHaveOrphans() && hasOrphanSuffix(anchor.getRow()))) {
          spans.addAll(encodeChildSpan(anchor.getRow()));
        }
      }
      anchors = anchors.isFinished() ? null : anchors;
      children = new OrderedCursor<>(spans, this::scanSuffixes);
    }
    if (children != null) {
      readPage(children, rowCount).forEach(match -> rows.add(match.getRow()));
      children = children.isFinished() ? null : children;
    }
  }

  private void readOrphans(int rowCount) {
    if (orphans != null) {
      readPage(orphans, rowCount).stream()
          .map(TableCursor.Match::getRow)
          .filter(this::hasOrphanSuffix)
          .forEach(orphanRows::add);
      orphans = orphans.isFinished() ? null : orphans;
    }
  }

  private static List<TableCursor.Match> readPage(MatchCursor cursor, int rowCount) {
    return Objects.requireNonNullElse(cursor.readNext(rowCount), List.of());
  }

  /** Removes the buffered rows that no unread row precedes. */
  private List<TableCursor.Match> mergeRows() {
    List<TableCursor.Match> matches = new ArrayList<>();
    while (!(rows.isEmpty() && (hasUnreadRows() || orphanRows.isEmpty()))
        && !(orphanRows.isEmpty() && orphans != null)) {
      boolean isOrphanNext =
          rows.isEmpty()
              || (!orphanRows.isEmpty()
                  && (encodeAnchorKey(orphanRows.element())
                              .compareTo(encodeAnchorKey(rows.element()))
                          < 0)
                      != scan.reverse());
      matches.add(new TableCursor.Match(rangeIndex, (isOrphanNext ? orphanRows : rows).remove()));
    }
    return matches;
  }

  /** Returns the suffixes of the current range under {@code anchorRow}, as at most one span. */
  private List<Span> encodeChildSpan(@Nullable Object[] anchorRow) {
    Bytes suffix = IndexKeys.getSuffix(anchorRow);
    IndexRange range = ranges.get(rangeIndex);
    Limit lower = restrictToAnchor(Limit.of(range, range.lowerBound()), anchorRow);
    Limit upper = restrictToAnchor(Limit.of(range, range.upperBound()), anchorRow);
    return encodeSpan(
        lower, upper, limit -> suffix.concat(KeyCodec.encode(limit.values().toArray())));
  }

  /** Returns the part of {@code limit} that applies among the children of {@code anchorRow}. */
  private Limit restrictToAnchor(Limit limit, @Nullable Object[] anchorRow) {
    List<Object> values = limit.values();
    return values.size() > keySize
            && KeyCodec.encode(values.subList(0, keySize).toArray())
                .equals(encodeAnchorKey(anchorRow))
        ? new Limit(values.subList(keySize, values.size()), limit.inclusive())
        : new Limit(List.of(), true);
  }

  /** Returns the common prefix of the suffixes of the orphans with the values of {@code limit}. */
  private Bytes encodeOrphanPrefix(Limit limit) {
    List<Object> values = limit.values();
    List<@Nullable Object> prefix = new ArrayList<>();
    for (int position : path.keyPositions()) {
      if (position >= values.size()) {
        break;
      }
      prefix.add(position == KeyPath.OTHER_COLUMN ? null : values.get(position));
    }
    prefix.addAll(values.subList(Math.min(keySize, values.size()), values.size()));
    return KeyCodec.encode(prefix.toArray());
  }

  private static List<Span> encodeSpan(IndexRange range, Function<Limit, Bytes> encoder) {
    return encodeSpan(
        Limit.of(range, range.lowerBound()), Limit.of(range, range.upperBound()), encoder);
  }

  private static List<Span> encodeSpan(Limit lower, Limit upper, Function<Limit, Bytes> encoder) {
    Bytes first = encoder.apply(lower);
    Bytes last = encoder.apply(upper);
    Bytes start = lower.inclusive() ? first : first.prefixEnd();
    Bytes end =
        last.isEmpty()
            ? StorageKeys.ALL_SUFFIXES.end()
            : upper.inclusive() ? last.prefixEnd() : last;
    return start.compareTo(end) < 0 ? List.of(new Span(start, end)) : List.of();
  }

  private boolean hasOrphanSuffix(@Nullable Object[] row) {
    return selectSuffixValues(row, /* isKey= */ false).allMatch(Objects::isNull);
  }

  private Bytes encodeAnchorKey(@Nullable Object[] row) {
    return KeyCodec.encode(selectSuffixValues(row, /* isKey= */ true).toArray());
  }

  /**
   * Returns the key values, or the others, of the anchor's suffix with which that of row begins.
   */
  private Stream<@Nullable Object> selectSuffixValues(@Nullable Object[] row, boolean isKey) {
    List<@Nullable Object> values = KeyCodec.decode(IndexKeys.getSuffix(row));
    return IntStream.range(0, path.keyPositions().size())
        .filter(index -> (path.keyPositions().get(index) != KeyPath.OTHER_COLUMN) == isKey)
        .mapToObj(values::get);
  }
}
