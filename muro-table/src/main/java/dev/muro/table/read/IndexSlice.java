package dev.muro.table.read;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.resource.HeapGuard;
import dev.muro.table.IndexKeys;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A span of one index in one slice, which is read in pages. If the slice does not store the index,
 * its entries are computed from the rows, one whole parent at a time.
 */
final class IndexSlice {
  /** The least rows of a page that must be sorted, since no entry is known before its last. */
  private static final int MIN_SORTED_PAGE_ROWS = 64;

  private static final int MIN_SORTED_PAGE_BYTES = 16 << 10;

  /** An estimate for a decoded row without its values, and for its entry. */
  private static final int ENTRY_HEAP_BYTES = 256;

  /** An index entry, whose {@code key} has no key space. */
  static final class Entry {
    final Bytes key;
    final int slice;
    final Bytes rowSuffix;

    /** Null until the row is read. */
    @Nullable Object @Nullable [] row;

    Entry(Bytes key, int slice, Bytes rowSuffix) {
      this.key = key;
      this.slice = slice;
      this.rowSuffix = rowSuffix;
    }
  }

  private final PartSelection selection;
  private final TableScan scan;
  private final int slice;
  private final Span keys;
  private final boolean isStored;
  private final PriorityQueue<Entry> buffer;
  private @Nullable Span unread;
  private boolean isStarted;
  private int lastPageRowCount;

  /** Creates the reader of {@code keys}, which have no key space, in the order of the scan. */
  IndexSlice(PartSelection selection, int slice, Span keys, Comparator<Entry> order) {
    this.selection = selection;
    this.scan = selection.getScan();
    this.slice = slice;
    this.keys = keys;
    TableLayout layout = scan.table().layout();
    int keySpaceId = layout.getIndexKeySpaceId(slice, scan.index());
    isStored = keySpaceId != TableLayout.NOT_STORED;
    buffer = new PriorityQueue<>(order);
    unread =
        isStored
            ? StorageKeys.createSpan(keySpaceId, keys)
            : StorageKeys.createSpan(layout.getKeySpaceId(slice, 0), extendToParents(keys));
  }

  private Span extendToParents(Span span) {
    Bytes start = truncateToParent(span.start());
    return !start.isEmpty() && Span.ofPrefix(start).contains(span)
        ? Span.ofPrefix(start)
        : new Span(start, extendEndToParent(span.end()));
  }

  private Bytes truncateToParent(Bytes suffix) {
    return StorageKeys.truncateSuffix(suffix, scan.table().getParentDepth());
  }

  private Bytes extendEndToParent(Bytes end) {
    Bytes parent = truncateToParent(end);
    return parent.length() < end.length() ? parent.prefixEnd() : end;
  }

  boolean hasUnreadKeys() {
    return unread != null;
  }

  /** Refilling only empty buffers would cost a round for each of several equally dense slices. */
  boolean needsPage() {
    return unread != null
        && (buffer.size() <= lastPageRowCount / 2 || !precedes(buffer.element(), getFrontier()));
  }

  ReadRequest createRequest(int maxRows, int maxBytes) {
    return new ReadRequest.Scan(
        requireNonNull(unread),
        scan.reverse(),
        isStored ? maxRows : Math.max(maxRows, Math.max(MIN_SORTED_PAGE_ROWS, buffer.size())),
        isStored ? maxBytes : Math.max(maxBytes, MIN_SORTED_PAGE_BYTES));
  }

  void addPage(ReadResult result) {
    isStarted = true;
    unread = result.resumeSpan();
    lastPageRowCount = result.rows().size();
    if (!isStored && !buffer.isEmpty()) {
      HeapGuard.PROCESS.checkRoomFor((long) ENTRY_HEAP_BYTES * lastPageRowCount);
    }
    for (KeyValue stored : result.rows()) {
      Bytes suffix = StorageKeys.getSuffix(stored.key());
      Entry entry =
          isStored
              ? new Entry(suffix, slice, stored.value())
              : computeEntry(suffix, stored.value());
      if (entry != null) {
        buffer.add(entry);
      }
    }
  }

  private @Nullable Entry computeEntry(Bytes rowSuffix, Bytes value) {
    @Nullable Object[] row = selection.decodeRow(slice, rowSuffix, value);
    if (row == null) {
      return null;
    }
    TableDescriptor table = scan.table();
    IndexDescriptor index = scan.index();
    Bytes key =
        StorageKeys.getSuffix(
            IndexKeys.encodeEntry(table, index, truncateToParent(rowSuffix), row));
    if (!keys.contains(key)) {
      return null;
    }
    Entry entry = new Entry(key, slice, rowSuffix);
    entry.row = selection.getGroupCount() == 1 ? row : null;
    return entry;
  }

  /** Returns the key up to which, in scan order, all entries are read. Needs unread keys. */
  Bytes getFrontier() {
    Span suffixes = isStarted ? StorageKeys.getSuffixes(requireNonNull(unread)) : keys;
    if (isStored || !isStarted) {
      return scan.reverse() ? suffixes.end() : suffixes.start();
    }
    return scan.reverse() ? extendEndToParent(suffixes.end()) : truncateToParent(suffixes.start());
  }

  /** Removes the entries before {@code frontier} in scan order, or all if that is null. */
  List<Entry> takeEntries(@Nullable Bytes frontier) {
    List<Entry> entries = new ArrayList<>(buffer.size());
    while (!buffer.isEmpty() && (frontier == null || precedes(buffer.element(), frontier))) {
      entries.add(buffer.remove());
    }
    return entries;
  }

  private boolean precedes(Entry entry, Bytes frontier) {
    return (entry.key.compareTo(frontier) < 0) != scan.reverse();
  }
}
