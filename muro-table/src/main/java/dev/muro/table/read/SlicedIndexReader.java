package dev.muro.table.read;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.KeyCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a span of a sliced index in index order. It merges the slices. If the span
 * fixes all columns before the slice column, the slices follow one another, and it opens only a few
 * at a time, so that a reader of the newest rows leaves the older slices unread.
 */
final class SlicedIndexReader implements PartReader {
  /** Doubles with each round, which bounds both the rounds and the needless reads. */
  private static final int INITIAL_SLICE_COUNT = 2;

  /** A reader that asks for this many rows is expected to need all slices. */
  private static final int MIN_UNLIMITED_ROW_COUNT = 256;

  /** The rows of the first lookups, whose size is unknown. */
  private static final int INITIAL_LOOKUP_COUNT = 16;

  private static final int MIN_SLICE_BYTES = 4096;

  private final PartSelection selection;
  private final TableScan scan;
  private final boolean isCovering;
  private final Comparator<Bytes> keyOrder;
  private final Comparator<IndexSlice.Entry> entryOrder;

  /** The values that precede the slice column in all keys, or null if those differ. */
  private final @Nullable Bytes commonPrefix;

  private final Span keys;

  /** The slices that are not yet open, in scan order if they follow one another. */
  private final Deque<Integer> unopenedSlices = new ArrayDeque<>();

  private final List<IndexSlice> openSlices = new ArrayList<>();
  private final List<IndexSlice> requestedSlices = new ArrayList<>();

  /** The next entries in scan order, and the lookups of the first ones without a row. */
  private final Deque<IndexSlice.Entry> readyEntries = new ArrayDeque<>();

  private final List<PartLookup> lookups = new ArrayList<>();
  private int maxOpenSliceCount = INITIAL_SLICE_COUNT;
  private int maxLookupCount = INITIAL_LOOKUP_COUNT;
  private int roundBytes;

  /**
   * Creates the reader of {@code span}, which is in the key space that identifies the index.
   *
   * @param mayUseEntriesAlone whether rows need not be read if the entries have all their columns
   */
  SlicedIndexReader(PartSelection selection, Span span, boolean mayUseEntriesAlone) {
    this.selection = selection;
    scan = selection.getScan();
    TableDescriptor table = scan.table();
    // During a rewrite, only its row tells whether an entry belongs to its slice.
    isCovering =
        mayUseEntriesAlone
            && !table.isBeingRewritten()
            && scan.index().coversColumns(table, scan.projection());
    keyOrder = scan.reverse() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    entryOrder = Comparator.comparing(entry -> entry.key, keyOrder);
    keys = StorageKeys.getSuffixes(span);
    commonPrefix = findCommonPrefix(table, scan.index(), keys);
    boolean isNewestFirst = commonPrefix != null && scan.reverse() != isSliceColumnDescending();
    int sliceCount = table.layout().slices().size();
    for (int position = 0; position < sliceCount; position++) {
      int slice = isNewestFirst ? sliceCount - 1 - position : position;
      if (scan.slices().containsSlice(slice)) {
        unopenedSlices.add(slice);
      }
    }
  }

  private static @Nullable Bytes findCommonPrefix(
      TableDescriptor table, IndexDescriptor index, Span keys) {
    int position =
        index.columns().indexOf(table.layout().sliceColumn()) - index.requiredEqualityColumns();
    int depth = position + (index.requiredEqualityColumns() > 0 ? table.getParentDepth() : 0);
    int offset = position < 0 ? -1 : 0;
    for (int count = 0; count < depth && offset >= 0; count++) {
      offset = KeyCodec.skipValue(keys.start(), offset);
    }
    if (offset <= 0) {
      return offset == 0 ? Bytes.EMPTY : null;
    }
    Bytes prefix = keys.start().slice(0, offset);
    return Span.ofPrefix(prefix).contains(keys) ? prefix : null;
  }

  private boolean isSliceColumnDescending() {
    IndexDescriptor index = scan.index();
    return index.descending().get(index.columns().indexOf(scan.table().layout().sliceColumn()));
  }

  /** Returns the part of {@link #keys} that {@code slice} can have, or null if there is none. */
  private @Nullable Span findSliceKeys(int slice) {
    Bytes prefix = commonPrefix;
    if (prefix == null) {
      return keys;
    }
    Span values = encodeSliceValues(scan.table().layout(), slice, isSliceColumnDescending());
    return keys.intersect(new Span(prefix.concat(values.start()), prefix.concat(values.end())));
  }

  /** Returns the keys that start with a value of {@code slice}, in either direction. */
  static Span encodeSliceValues(TableLayout layout, int slice, boolean isDescending) {
    Span values = layout.getSliceValues(slice);
    return isDescending
        ? new Span(
            slice == layout.slices().size() - 1
                ? Bytes.EMPTY
                : complement(values.end()).prefixEnd(),
            slice == 0 ? StorageKeys.ALL_SUFFIXES.end() : complement(values.start()).prefixEnd())
        : values;
  }

  private static Bytes complement(Bytes value) {
    byte[] bytes = value.toByteArray();
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) ~bytes[index];
    }
    return Bytes.wrap(bytes);
  }

  @Override
  public void appendRequests(List<ReadRequest> requests, int maxRows, int maxBytes) {
    requestedSlices.clear();
    lookups.clear();
    roundBytes = maxBytes;
    if (!readyEntries.isEmpty()) {
      appendLookups(requests, Math.min(maxRows, maxLookupCount));
      return;
    }
    boolean opensAll = commonPrefix == null || maxRows >= MIN_UNLIMITED_ROW_COUNT;
    while (!unopenedSlices.isEmpty() && (opensAll || openSlices.size() < maxOpenSliceCount)) {
      int slice = unopenedSlices.remove();
      Span sliceKeys = findSliceKeys(slice);
      if (sliceKeys != null) {
        openSlices.add(new IndexSlice(selection, slice, sliceKeys, entryOrder));
      }
    }
    openSlices.stream().filter(IndexSlice::needsPage).forEach(requestedSlices::add);
    for (IndexSlice slice : requestedSlices) {
      requests.add(
          slice.createRequest(
              maxRows, Math.max(MIN_SLICE_BYTES, maxBytes / requestedSlices.size())));
    }
  }

  private void appendLookups(List<ReadRequest> requests, int maxCount) {
    for (IndexSlice.Entry entry : readyEntries) {
      if (entry.row == null) {
        lookups.add(new PartLookup(selection, entry.rowSuffix, entry.slice));
        lookups.getLast().appendRequests(requests, 1, 1);
        if (lookups.size() == maxCount) {
          return;
        }
      }
    }
  }

  @Override
  public void consumeResults(Iterator<ReadResult> results, Consumer<@Nullable Object[]> sink) {
    if (lookups.isEmpty()) {
      requestedSlices.forEach(slice -> slice.addPage(results.next()));
      mergeSlices();
    } else {
      consumeLookups(results, sink);
    }
    emitReadRows(sink);
  }

  /** Moves the entries that every open slice has read past to {@link #readyEntries}. */
  private void mergeSlices() {
    Bytes frontier = null;
    for (IndexSlice slice : openSlices) {
      if (slice.hasUnreadKeys()
          && (frontier == null || keyOrder.compare(slice.getFrontier(), frontier) < 0)) {
        frontier = slice.getFrontier();
      }
    }
    List<IndexSlice.Entry> entries = new ArrayList<>();
    for (IndexSlice slice : openSlices) {
      entries.addAll(slice.takeEntries(frontier));
    }
    if (commonPrefix == null) {
      entries.sort(entryOrder);
    }
    for (IndexSlice.Entry entry : entries) {
      if (isCovering && entry.row == null) {
        Bytes key = StorageKeys.createKey(scan.index().keySpaceId(), entry.key);
        entry.row = scan.decodeIndexEntry(new KeyValue(key, entry.rowSuffix));
      }
      readyEntries.add(entry);
    }
    if (frontier == null) {
      openSlices.clear();
      maxOpenSliceCount *= 2;
    }
  }

  private void consumeLookups(Iterator<ReadResult> results, Consumer<@Nullable Object[]> sink) {
    long readBytes = 1;
    for (PartLookup lookup : lookups) {
      emitReadRows(sink);
      IndexSlice.Entry entry = readyEntries.remove();
      lookup.consumeResults(results, row -> entry.row = row);
      readBytes += lookup.getReadBytes();
      if (entry.row != null) {
        sink.accept(entry.row);
      } else if (!scan.table().isBeingRewritten()) {
        // Only a transaction that has lost its locks can see an entry without its row.
        throw new MuroException(
            SqlState.SERIALIZATION_FAILURE,
            "index " + scan.index().name() + " changed concurrently");
      }
    }
    maxLookupCount =
        Math.clamp((long) roundBytes * lookups.size() / readBytes, 1, 8 * maxLookupCount);
    maxLookupCount = Math.min(maxLookupCount, roundBytes);
  }

  private void emitReadRows(Consumer<@Nullable Object[]> sink) {
    while (!readyEntries.isEmpty()) {
      @Nullable Object[] row = readyEntries.element().row;
      if (row == null) {
        return;
      }
      readyEntries.remove();
      sink.accept(row);
    }
  }

  @Override
  public boolean isDone() {
    return readyEntries.isEmpty() && openSlices.isEmpty() && unopenedSlices.isEmpty();
  }
}
