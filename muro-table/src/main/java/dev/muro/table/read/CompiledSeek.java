package dev.muro.table.read;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.cache.TailShape;
import dev.muro.table.IndexKeys;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.IndexValues;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A seek of a few rows through one index, in at most two rounds. It gives up on a missing or wrong
 * hint, which {@link TableReader} can resolve. Thread-safe.
 *
 * <p>A row has an element for each column. That of a <em>deferred</em> column is not its value, but
 * the stored entry that contains it, so that the value can be copied without being decoded.
 */
public final class CompiledSeek {
  /** The most rows of one range, and the most ranges and rows of one seek. */
  public static final int MAX_ROW_COUNT = 64;

  /** A key that more slices cover is left to the operators. */
  private static final int MAX_PROBED_SLICE_COUNT = 4;

  private final TableScan scan;
  private final TableDescriptor table;
  private final IndexDescriptor index;
  private final boolean isPoint;
  private final boolean readsParts;

  /** Whether a range is one row's key, and a {@link SliceLocator} tells where that can be. */
  private final boolean probesSlices;

  /** Whether the index entries have all columns, so that no row is read. */
  private final boolean isCovering;

  /** Set if the rows are found through hints, and not through the index. */
  private final @Nullable GlobalKeyCheck ownKey;

  /** Set if the ranges begin with the primary key of this table. */
  private final @Nullable TableDescriptor parent;

  /** Set if the suffix of the parent comes from a hint. */
  private final @Nullable GlobalKeyCheck parentKey;

  private final boolean isSupported;

  /** Null if the seek has no tail. */
  private final @Nullable SeekTail tail;

  /**
   * Whether only the tail can answer, since the rows lie in slices that the index does not name.
   */
  private final boolean needsTail;

  private final Part[] parts;
  private final BitSet deferredColumns = new BitSet();

  /** The columns to take from the entry of the column group at {@code groupIndex}. */
  private record Part(int groupIndex, BitSet decodedColumns, BitSet deferredColumns) {}

  /**
   * A range that is being read, with the index key and suffix of an unverified hint.
   *
   * @param probedSliceCount the number of slices whose parts its first round reads
   */
  private record OpenRange(
      int rangeIndex, @Nullable Bytes hintedKey, Bytes hintedSuffix, int probedSliceCount) {}

  /** The matches whose rows the second round reads, and its requests. */
  private record SecondRound(List<TableCursor.Match> matches, List<ReadRequest> requests) {}

  private CompiledSeek(Catalog catalog, TableScan scan, int keyLength, BitSet decodedColumns) {
    this.scan = scan;
    table = scan.table();
    index = scan.index();
    isPoint = index.unique() && keyLength == index.columns().size();
    probesSlices =
        isPoint
            && index.kind() == IndexDescriptor.Kind.CLUSTERED
            && table.layout().hasWholeSlices()
            && !table.isBeingRewritten();
    readsParts = probesSlices || scan.readsParts();
    boolean isHinted = isPoint && index.kind() == IndexDescriptor.Kind.GLOBAL;
    isCovering =
        !isHinted
            && !probesSlices
            && !table.layout().isIndexSliced(index)
            && index.coversColumns(table, scan.projection());
    ownKey = isHinted ? GlobalKeyCheck.compile(table, index) : null;
    parent =
        index.requiredEqualityColumns() > 0 && keyLength > 0 ? catalog.findParent(table) : null;
    boolean hasHintedParent = parent != null && !parent.isKeyedByPrimaryKey();
    parentKey =
        parent != null && hasHintedParent
            ? GlobalKeyCheck.compile(
                parent, parent.findUniqueIndex(parent.primaryKey()).orElseThrow())
            : null;
    tail = isPoint ? null : SeekTail.compile(scan, keyLength, isCovering);
    needsTail = !probesSlices && !canLocateParts();
    isSupported =
        isHinted == (ownKey != null)
            && hasHintedParent == (parentKey != null)
            && !(hasHintedParent && parent != null && parent.layout().hasWholeSlices())
            && (!needsTail || tail != null);
    if (!isCovering) {
      deferredColumns.or(scan.projection());
      deferredColumns.andNot(decodedColumns);
    }
    parts =
        (readsParts ? table.layout().listGroups(scan.projection()) : List.of(0))
            .stream().map(this::createPart).toArray(Part[]::new);
  }

  /**
   * Returns the seek of ranges with {@code keyLength} equal values, or null if the table's layout
   * needs more rounds than {@link TableReader} would. No column in {@code decodedColumns} is
   * deferred.
   */
  public static @Nullable CompiledSeek compile(
      Catalog catalog, TableScan scan, int keyLength, BitSet decodedColumns) {
    CompiledSeek seek = new CompiledSeek(catalog, scan, keyLength, decodedColumns);
    return seek.isSupported ? seek : null;
  }

  private boolean canLocateParts() {
    if (table.layout().isIndexSliced(index)) {
      return false;
    }
    if (!readsParts || isCovering) {
      return true;
    }
    if (!table.layout().isSliced()) {
      return isPoint || readsEntries();
    }
    return readsEntries()
        && !table.isBeingRewritten()
        && index.columns().indexOf(table.layout().sliceColumn()) >= index.requiredEqualityColumns();
  }

  private boolean readsEntries() {
    return ownKey == null && index.kind() != IndexDescriptor.Kind.CLUSTERED;
  }

  private Part createPart(int groupIndex) {
    BitSet decoded = (BitSet) scan.projection().clone();
    if (readsParts) {
      BitSet stored = new BitSet();
      table.layout().columnGroups().get(groupIndex).forEach(stored::set);
      decoded.and(stored);
    }
    BitSet deferred = (BitSet) decoded.clone();
    deferred.and(deferredColumns);
    decoded.andNot(deferredColumns);
    return new Part(groupIndex, decoded, deferred);
  }

  public boolean isDeferred(int column) {
    return deferredColumns.get(column);
  }

  /**
   * Returns the first {@code rowLimit} rows of each of {@code ranges}, in the order of the ranges
   * and then of the index, or null if it gives up.
   */
  public @Nullable List<TableCursor.Match> readRows(
      List<IndexRange> ranges, long rowLimit, SeekExecution execution) {
    List<ReadRequest> requests = new ArrayList<>(2 * ranges.size());
    OpenRange[] openRanges = new OpenRange[ranges.size()];
    for (int rangeIndex = 0; rangeIndex < openRanges.length; rangeIndex++) {
      if (!openRange(
          ranges.get(rangeIndex), rangeIndex, rowLimit, execution, requests, openRanges)) {
        return null;
      }
    }
    List<ReadResult> results = execution.readRound(requests);
    if (results == null) {
      return null;
    }
    List<TableCursor.Match> matches = new ArrayList<>(ranges.size());
    SecondRound second = new SecondRound(new ArrayList<>(0), new ArrayList<>(0));
    int position = 0;
    for (OpenRange range : openRanges) {
      if (range == null) {
        continue;
      }
      if (!verifyHint(range, results.get(position), execution)) {
        return null;
      }
      position += range.hintedKey() != null && ownKey == null ? 1 : 0;
      if (probesSlices) {
        position = addProbedMatch(range, results, position, matches, second);
        continue;
      }
      ReadResult result = results.get(position);
      if (needsTail && !result.isTail()) {
        return null;
      }
      if ((result.resumeSpan() != null && !result.isTail() && result.rows().size() < rowLimit)
          || matches.size() + result.rows().size() > MAX_ROW_COUNT) {
        execution.markOversized();
        return null;
      }
      addMatches(range.rangeIndex(), results, position, matches, second);
      position += readsEntries() ? 1 : parts.length;
    }
    return second.requests().isEmpty()
            || fillRows(second.matches(), execution.readRound(second.requests()))
        ? matches
        : null;
  }

  /**
   * Appends the requests of {@code range}, and sets its element of {@code openRanges} unless it is
   * empty. Returns false without a hint or a tail that it needs.
   */
  private boolean openRange(
      IndexRange range,
      int rangeIndex,
      long rowLimit,
      SeekExecution execution,
      List<ReadRequest> requests,
      OpenRange[] openRanges) {
    TailShape shape =
        tail == null || !execution.servesTails() ? null : tail.findShape(range, rowLimit);
    if (needsTail && shape == null) {
      execution.markOversized();
      return false;
    }
    Bytes hintedKey = null;
    Bytes suffix = Bytes.EMPTY;
    if (ownKey != null) {
      hintedKey = IndexKeys.encodePrefix(index, Bytes.EMPTY, range.values());
      suffix = execution.getHints().findSuffix(hintedKey);
    } else if (parent != null && parentKey != null) {
      Bytes key = encodeParentKey(parent, parentKey.getIndex(), range);
      Bytes verified = execution.findVerifiedSuffix(key);
      hintedKey = verified == null ? key : null;
      suffix = verified == null ? execution.getHints().findSuffix(key) : verified;
    } else if (parent != null) {
      suffix = KeyCodec.encode(range.values().subList(0, parent.primaryKey().size()).toArray());
    }
    if (suffix == null) {
      return false;
    }
    Span span = isPoint ? null : IndexKeys.encodeRange(index, suffix, range);
    if (span == null && !isPoint) {
      return true;
    }
    if (parent != null && hintedKey != null) {
      requests.add(SeekExecution.createGet(StorageKeys.createKey(parent.id(), suffix)));
    }
    int sliceCount =
        probesSlices
            ? appendProbes(IndexKeys.encodePrefix(index, suffix, range.values()), requests)
            : 0;
    openRanges[rangeIndex] = new OpenRange(rangeIndex, hintedKey, suffix, sliceCount);
    if (sliceCount > MAX_PROBED_SLICE_COUNT) {
      execution.markOversized();
      return false;
    }
    if (probesSlices) {
      return true;
    }
    if (span != null && shape != null && needsTail) {
      requests.add(SeekTail.createRequest(shape, span));
    } else if (span != null) {
      requests.add(
          new ReadRequest.Scan(
              span,
              scan.reverse(),
              Math.clamp(rowLimit, 1, MAX_ROW_COUNT),
              SeekExecution.MAX_READ_BYTES,
              readsEntries() && !readsParts && !isCovering ? table.id() : ReadRequest.Scan.NO_ROWS,
              null,
              shape));
    } else if (ownKey != null) {
      appendRowRequests(suffix, 0, requests);
    } else if (readsEntries() || !readsParts) {
      requests.add(SeekExecution.createGet(IndexKeys.encodePrefix(index, suffix, range.values())));
    } else {
      appendRowRequests(
          StorageKeys.getSuffix(IndexKeys.encodePrefix(index, suffix, range.values())),
          0,
          requests);
    }
    return true;
  }

  /** Asks the slices that cover {@code key}, and then the directory. Returns their number. */
  private int appendProbes(Bytes key, List<ReadRequest> requests) {
    Bytes suffix = StorageKeys.getSuffix(key);
    SliceLocator locator = new SliceLocator(table, suffix);
    List<Integer> slices = locator.listProbedSlices();
    slices.forEach(slice -> appendRowRequests(suffix, slice, requests));
    if (locator.usesDirectory()) {
      requests.add(SeekExecution.createGet(key));
    }
    return slices.size();
  }

  /** Consumes the results of {@link #appendProbes} at {@code start}, and returns their end. */
  private int addProbedMatch(
      OpenRange range,
      List<ReadResult> results,
      int start,
      List<TableCursor.Match> matches,
      SecondRound second) {
    int probesEnd = start + range.probedSliceCount() * parts.length;
    int end = probesEnd + (SliceLocator.usesDirectory(table) ? 1 : 0);
    int found = start;
    while (found < end && results.get(found).rows().isEmpty()) {
      found += parts.length;
    }
    if (found >= end) {
      return end;
    }
    @Nullable Object[] row = new Object[table.columns().size()];
    matches.add(new TableCursor.Match(range.rangeIndex(), row));
    if (found < probesEnd) {
      for (int partIndex = 0; partIndex < parts.length; partIndex++) {
        fillPart(parts[partIndex], results.get(found + partIndex).getValue(), row);
      }
    } else {
      // A stale entry names a slice without the row, and the operators then decide.
      KeyValue entry = results.get(found).rows().getFirst();
      second.matches().add(matches.getLast());
      appendRowRequests(
          StorageKeys.getSuffix(entry.key()),
          table.layout().findSlice(RowCodec.decode(entry.value())),
          second.requests());
    }
    return end;
  }

  private static Bytes encodeParentKey(
      TableDescriptor parent, IndexDescriptor primaryIndex, IndexRange range) {
    Object[] values = new Object[primaryIndex.columns().size()];
    for (int position = 0; position < values.length; position++) {
      values[position] =
          range.values().get(parent.primaryKey().indexOf(primaryIndex.columns().get(position)));
    }
    return IndexKeys.encodePrefix(primaryIndex, Bytes.EMPTY, Arrays.asList(values));
  }

  private void appendRowRequests(Bytes suffix, int slice, List<ReadRequest> requests) {
    for (Part part : parts) {
      int keySpaceId =
          readsParts ? table.layout().getKeySpaceId(slice, part.groupIndex()) : table.id();
      requests.add(SeekExecution.createGet(StorageKeys.createKey(keySpaceId, suffix)));
    }
  }

  /** Returns whether the hint of {@code range}, if any, names the row in {@code firstResult}. */
  private boolean verifyHint(OpenRange range, ReadResult firstResult, SeekExecution execution) {
    Bytes hintedKey = range.hintedKey();
    if (hintedKey == null) {
      return true;
    }
    if (!Objects.requireNonNull(ownKey == null ? parentKey : ownKey)
        .hasKey(firstResult, hintedKey)) {
      return false;
    }
    execution.recordVerifiedSuffix(hintedKey, range.hintedSuffix());
    return true;
  }

  /**
   * Adds a match for each entry of the result at {@code position}. The row of an index entry stays
   * empty until {@link #fillRows} gets the results of the {@code second} round.
   */
  private void addMatches(
      int rangeIndex,
      List<ReadResult> results,
      int position,
      List<TableCursor.Match> matches,
      SecondRound second) {
    List<KeyValue> entries = results.get(position).rows();
    for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
      KeyValue entry = entries.get(entryIndex);
      @Nullable Object[] row =
          isCovering ? scan.decodeIndexEntry(entry) : new Object[table.columns().size()];
      matches.add(new TableCursor.Match(rangeIndex, row));
      if (!readsEntries() || (results.get(position).isTail() && !isCovering)) {
        fillPart(parts[0], entry.value(), row);
        for (int partIndex = 1; partIndex < parts.length; partIndex++) {
          fillPart(parts[partIndex], results.get(position + partIndex).getValue(), row);
        }
      } else if (!isCovering) {
        int slice =
            readsParts && table.layout().isSliced()
                ? PartLookup.findSlice(table, index, entry.key())
                : 0;
        second.matches().add(matches.getLast());
        appendRowRequests(IndexValues.getSuffix(entry.value()), slice, second.requests());
      }
    }
  }

  /** Returns false unless {@code results} has the row of each of {@code matches}. */
  private boolean fillRows(List<TableCursor.Match> matches, @Nullable List<ReadResult> results) {
    for (int position = 0; results != null && position < results.size(); position++) {
      Bytes value = results.get(position).getValue();
      if (value == null && position % parts.length == 0) {
        return false;
      }
      fillPart(
          parts[position % parts.length], value, matches.get(position / parts.length).getRow());
    }
    return results != null;
  }

  private static void fillPart(Part part, @Nullable Bytes value, @Nullable Object[] row) {
    if (value == null) {
      return;
    }
    if (!part.decodedColumns().isEmpty()) {
      RowCodec.decodeInto(value, part.decodedColumns(), row);
    }
    BitSet deferred = part.deferredColumns();
    for (int column = deferred.nextSetBit(0);
        column >= 0;
        column = deferred.nextSetBit(column + 1)) {
      row[column] = value;
    }
  }
}
