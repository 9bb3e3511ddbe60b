package dev.muro.table.read;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.table.hint.HintedParents;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads several ranges of one index in parallel rounds. Each range's rows are in index order, but
 * rows of different ranges interleave.
 */
public final class TableCursor implements MatchCursor {
  /** A row of the range at {@code rangeIndex}. Columns outside the projection may be null. */
  public static final class Match {
    private final int rangeIndex;
    private final @Nullable Object[] row;

    Match(int rangeIndex, @Nullable Object[] row) {
      this.rangeIndex = rangeIndex;
      this.row = row;
    }

    public int getRangeIndex() {
      return rangeIndex;
    }

    public @Nullable Object[] getRow() {
      return row;
    }
  }

  /**
   * The unread keys of one range. A point range has only its start key.
   *
   * @param parts reads the range instead, if its rows are assembled from several key spaces
   */
  record Pending(int rangeIndex, Span span, boolean isPoint, @Nullable PartReader parts) {
    Pending(int rangeIndex, Span span, boolean isPoint) {
      this(rangeIndex, span, isPoint, null);
    }
  }

  private static final int ROUND_BYTES = 512 * 1024;
  private static final int LARGE_ROUND_FACTOR = 4;
  private static final int MIN_SCAN_BYTES = 4096;
  private static final int MIN_SCAN_ROWS = 8;
  private static final int PAGE_ROWS = 1024;

  private final TableReader reader;
  private final TableScan scan;
  private Supplier<@Nullable Bytes> filterSource = () -> null;
  private List<Pending> pending;
  private List<Match> readyMatches;
  private int maxRoundFactor = 1;

  /** The index entries whose rows are not read yet, and the range of each. */
  private final List<KeyValue> entries = new ArrayList<>();

  private final List<Integer> entryRanges = new ArrayList<>();

  /** The parents that the first round must verify; null after that round. */
  private @Nullable HintedParents hintedParents;

  TableCursor(
      TableReader reader,
      TableScan scan,
      List<Pending> pending,
      List<Match> readyMatches,
      @Nullable HintedParents hintedParents) {
    this.hintedParents = hintedParents;
    this.reader = reader;
    this.scan = scan;
    this.pending = attachPartReaders(pending);
    this.readyMatches = readyMatches;
  }

  /** Returns the key of each point range among {@code ranges}. */
  static List<Bytes> listPointKeys(List<Pending> ranges) {
    List<Bytes> keys = new ArrayList<>(ranges.size());
    for (Pending range : ranges) {
      if (range.isPoint()) {
        keys.add(range.span().start());
      }
    }
    return keys;
  }

  @Override
  public @Nullable List<Match> readNext(int rowCount) {
    List<Match> matches = readyMatches;
    readyMatches = new ArrayList<>();
    if (!entries.isEmpty()) {
      addIndexedRows(matches);
      return matches;
    }
    if (pending.isEmpty()) {
      return matches.isEmpty() ? null : matches;
    }

    List<Pending> current = pending;
    int[] requestEnds = new int[current.size()];
    List<ReadRequest> requests = buildRequests(rowCount, requestEnds);
    int rangeRequestCount = requests.size();
    HintedParents unverified = hintedParents;
    hintedParents = null;
    if (unverified != null) {
      unverified.appendRequests(requests);
    }
    List<ReadResult> results =
        reader.readFirst(requests, scan.forUpdate(), scan, Math.max(1, requestEnds[0]));
    SortedMap<Integer, IndexRange> wrongRanges =
        unverified == null
            ? Collections.emptySortedMap()
            : unverified.findWrongRanges(
                results.size() == requests.size()
                    ? results.subList(rangeRequestCount, results.size())
                    : reader.read(
                        requests.subList(rangeRequestCount, requests.size()), scan.forUpdate()));
    pending =
        wrongRanges.isEmpty()
            ? new ArrayList<>()
            : attachPartReaders(reader.resolveRanges(scan, wrongRanges));
    Iterator<ReadResult> unread = results.iterator();
    for (int position = 0; position < current.size(); position++) {
      Pending range = current.get(position);
      int rangeIndex = range.rangeIndex();
      boolean isWrong = wrongRanges.containsKey(rangeIndex);
      if (requestEnds[position] > results.size()) {
        if (!isWrong) {
          pending.add(range);
        }
        continue;
      }
      if (range.parts() != null) {
        range
            .parts()
            .consumeResults(
                unread, isWrong ? _ -> {} : row -> matches.add(new Match(rangeIndex, row)));
        if (!isWrong && !range.parts().isDone()) {
          pending.add(range);
        }
        continue;
      }
      ReadResult result = unread.next();
      if (isWrong) {
        continue;
      }
      if (result.resumeSpan() != null) {
        pending.add(new Pending(rangeIndex, result.resumeSpan(), false));
      }
      for (KeyValue entry : result.rows()) {
        if (scan.index().kind() == IndexDescriptor.Kind.CLUSTERED) {
          matches.add(new Match(rangeIndex, scan.decodeRow(entry)));
          continue;
        }
        if (range.isPoint() && scan.index().kind() == IndexDescriptor.Kind.GLOBAL) {
          reader.getHints().recordSuffix(entry.key(), entry.value());
        }
        entryRanges.add(rangeIndex);
        entries.add(entry);
      }
    }
    addIndexedRows(matches);
    return matches;
  }

  /**
   * Multiplies the rows and bytes of a round, for ranges that different leaders serve. Returns this
   * cursor.
   */
  TableCursor enlargeRounds() {
    maxRoundFactor = LARGE_ROUND_FACTOR;
    return this;
  }

  @Override
  public void skipRanges(IntPredicate isSkipped) {
    pending = pending.stream().filter(range -> !isSkipped.test(range.rangeIndex())).toList();
  }

  /** Returns the least index of a range with unread rows, or {@link Integer#MAX_VALUE}. */
  int findFirstUnfinishedRange() {
    return Stream.concat(pending.stream().map(Pending::rangeIndex), entryRanges.stream())
        .reduce(Integer.MAX_VALUE, Math::min);
  }

  /** Returns whether {@link #readNext} would return null. */
  public boolean isFinished() {
    return pending.isEmpty() && readyMatches.isEmpty() && entries.isEmpty();
  }

  /** Passes the remaining rows to {@code consumer}, one round's at a time. */
  public void forEachPage(Consumer<List<@Nullable Object[]>> consumer) {
    for (var page = readNext(PAGE_ROWS); page != null; page = readNext(PAGE_ROWS)) {
      consumer.accept(page.stream().map(Match::getRow).toList());
    }
  }

  /** Reads the cursor to its end. */
  public List<@Nullable Object[]> readAllRows() {
    List<@Nullable Object[]> rows = new ArrayList<>();
    forEachPage(rows::addAll);
    return rows;
  }

  private void addIndexedRows(List<Match> matches) {
    List<@Nullable Object @Nullable []> rows = reader.readRows(scan, entries, true);
    for (int position = 0; position < rows.size(); position++) {
      @Nullable Object[] row = rows.get(position);
      if (row == null) {
        // Only a transaction that has lost its locks can see an entry without its row.
        throw new MuroException(
            SqlState.SERIALIZATION_FAILURE,
            "index " + scan.index().name() + " changed concurrently");
      }
      matches.add(new Match(entryRanges.get(position), row));
    }
    entries.subList(0, rows.size()).clear();
    entryRanges.subList(0, rows.size()).clear();
  }

  private List<Pending> attachPartReaders(List<Pending> ranges) {
    boolean isSlicedIndex = scan.table().layout().isIndexSliced(scan.index());
    if (!isSlicedIndex
        && (scan.index().kind() != IndexDescriptor.Kind.CLUSTERED || !scan.readsParts())) {
      return ranges;
    }
    PartSelection selection = new PartSelection(scan);
    List<Pending> result = new ArrayList<>(ranges.size());
    for (Pending range : ranges) {
      PartReader parts;
      if (isSlicedIndex) {
        parts = new SlicedIndexReader(selection, range.span(), reader.readsSnapshot());
      } else if (range.isPoint()) {
        Bytes suffix = StorageKeys.getSuffix(range.span().start());
        parts = new PartLookup(selection, suffix, PartLookup.UNKNOWN_SLICE);
      } else {
        parts = new PartMerger(selection, range.span());
      }
      result.add(new Pending(range.rangeIndex(), range.span(), range.isPoint(), parts));
    }
    return result;
  }

  /** Sets {@code requestEnds} to the index after the last request of each pending range. */
  private List<ReadRequest> buildRequests(int rowCount, int[] requestEnds) {
    int factor = Math.min(maxRoundFactor, pending.size());
    int maxRows = Math.max(Math.min(rowCount, MIN_SCAN_ROWS), factor * rowCount / pending.size());
    int maxBytes = Math.max(MIN_SCAN_BYTES, factor * ROUND_BYTES / pending.size());
    int rowKeySpaceId =
        scan.index().kind() == IndexDescriptor.Kind.CLUSTERED
                || scan.readsParts()
                || scan.index().coversColumns(scan.table(), scan.projection())
            ? ReadRequest.Scan.NO_ROWS
            : scan.table().id();
    List<ReadRequest> requests = new ArrayList<>(pending.size());
    for (int position = 0; position < pending.size(); position++) {
      Pending range = pending.get(position);
      if (range.parts() != null) {
        range.parts().appendRequests(requests, maxRows, maxBytes);
      } else {
        requests.add(
            range.isPoint()
                ? new ReadRequest.Get(range.span().start())
                : new ReadRequest.Scan(
                    range.span(),
                    scan.reverse(),
                    maxRows,
                    maxBytes,
                    rowKeySpaceId,
                    filterSource.get()));
      }
      requestEnds[position] = requests.size();
    }
    return requests;
  }

  /** Sets the source of each scan's {@link ReadRequest.Scan#filter}. */
  public void setFilterSource(Supplier<@Nullable Bytes> source) {
    filterSource = source;
  }
}
