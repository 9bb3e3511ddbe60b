package dev.muro.exec.block;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.exec.column.BatchCodec;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.storage.StoreReader;
import dev.muro.storage.mvcc.GetResult;
import dev.muro.storage.mvcc.HistorySkippingReader;
import dev.muro.storage.mvcc.VersionCursor;
import dev.muro.types.RowCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Puts a block into a {@link BlockReader}, exact at a view's timestamp, and offers the work that
 * this took to the index. Not thread-safe.
 */
final class BlockLoader implements AutoCloseable {
  /** The decoded size at which a block of wide rows ends. */
  static final long MAX_BLOCK_BYTES = 2 << 20;

  /** A patch is merged into the base when it has this fraction of a block's rows. */
  private static final int MAX_PATCH_DIVISOR = 16;

  private static final Bytes EMPTY_ROW = RowCodec.encode(new Object[0]);

  private final ColumnStore store;
  private final BatchCodec codec = new BatchCodec();
  private final BytesWriter writer = new BytesWriter();
  private final BlockReader reader = new BlockReader(codec);
  private ColumnBatch mergedRows = new ColumnBatch(0);

  /** The keys just read that have a version above the view's timestamp. */
  private final List<Change> newerKeys = new ArrayList<>();

  /** The highest version of the other keys just read. */
  private long maxTimestamp;

  private long rowBytes;

  /** The view of the last patch, and its reader. */
  private @Nullable SourceView patchedView;

  private @Nullable StoreReader versionReader;

  BlockLoader(ColumnStore store) {
    this.store = store;
  }

  BlockReader getReader() {
    return reader;
  }

  /** Returns whether scanning the span is cheaper than patching, or the block should be cut. */
  boolean isWorthRebuilding(ColumnBlock block, List<Change> changes) {
    return isTooManyToPatch(changes.size())
        || block.base.rowCount() > 2 * store.limits.blockRowCount();
  }

  /** Reads the first rows of {@code span} from the store, and caches them if {@code mayCache}. */
  ColumnBlock buildBlock(Span span, int[] columns, SourceView view, boolean mayCache) {
    ColumnBatch rows = reader.startBase(ColumnBlock.computeWidth(columns));
    startReading(0);
    Bytes end = span.end();
    long deletionTimestamp = 0;
    try (VersionCursor cursor = new VersionCursor(view.store(), span, view.timestamp())) {
      while (cursor.next()) {
        if (recordVersion(cursor.getNewestTimestamp(), view)) {
          newerKeys.add(new Change(cursor.copyKey(), null, view.requestSequence() - 1));
        }
        BytesReader values = cursor.openValue();
        long timestamp = getRowTimestamp(cursor.getNewestTimestamp(), view);
        if (values != null) {
          appendRow(rows, columns, timestamp, cursor.openKey(), values);
        } else {
          deletionTimestamp = Math.max(deletionTimestamp, timestamp);
        }
        if (Math.max(rows.getRowCount(), newerKeys.size()) >= store.limits.blockRowCount()
            || rowBytes >= MAX_BLOCK_BYTES) {
          end = cursor.copyKey().successor();
          break;
        }
      }
    }
    store.builtRowCount.addAndGet(rows.getRowCount());
    // Below a bulk write, the next scan would rebuild the block at any timestamp.
    BlockFile file =
        mayCache && !isTooManyToPatch(newerKeys.size()) && store.index.makeRoom()
            ? store.writeFile(rows, codec, writer)
            : null;
    ColumnBlock block =
        new ColumnBlock(
            new Span(span.start(), end),
            columns,
            file == null ? BlockFile.describeUnwritten(rows.getRowCount()) : file,
            maxTimestamp,
            deletionTimestamp,
            BlockPatch.EMPTY,
            view.openedSequence());
    reader.finishBase(block.base);
    if (file != null && !store.index.installBlock(block, null, view, newerKeys)) {
      file.deleteFile();
    }
    return block;
  }

  /**
   * Returns {@code block} with the {@link Change#selectLatest latest} {@code changes} applied, or
   * null if its file is unreadable or the rows to patch are too many or too large. Rows above the
   * timestamp of {@code view} are replaced by their older versions, for this reader only.
   */
  @Nullable ColumnBlock openBlock(ColumnBlock block, List<Change> changes, SourceView view) {
    reader.openBase(block.base, ColumnBlock.computeWidth(block.columns));
    boolean hasNewerRows =
        Math.max(block.baseTimestamp, block.patch.timestamp()) > view.timestamp();
    if (changes.isEmpty() && !hasNewerRows) {
      reader.setPatch(block.patch);
      return block;
    }
    try {
      List<Change> patchedKeys = hasNewerRows ? addNewerRows(block, changes, view) : changes;
      if (isTooManyToPatch(patchedKeys.size())) {
        return null;
      }
      BlockPatch patch = buildPatch(block, patchedKeys, view);
      if (patch == null) {
        store.index.dropBlock(block);
        return null;
      }
      reader.setPatch(patch);
      ColumnBlock patched =
          new ColumnBlock(
              block.span,
              block.columns,
              block.base,
              block.baseTimestamp,
              block.deletionTimestamp,
              patch,
              view.openedSequence());
      if (!hasNewerRows) {
        installPatch(block, patched, view);
      }
      return patched;
    } catch (UncheckedIOException _) {
      store.index.dropBlock(block);
      return null;
    }
  }

  /**
   * Checks that {@code block}, which was just opened, has exactly the rows of {@code view}.
   *
   * @return false if its file is unreadable
   * @throws IllegalStateException if they differ, after all blocks were dropped
   */
  boolean verifyBlock(ColumnBlock block, SourceView view) {
    ColumnBatch expected = new ColumnBatch(ColumnBlock.computeWidth(block.columns));
    try (VersionCursor cursor = new VersionCursor(view.store(), block.span, view.timestamp())) {
      while (cursor.next()) {
        BytesReader values = cursor.openValue();
        if (values != null) {
          appendRow(expected, block.columns, 0, cursor.openKey(), values);
        }
      }
    }
    try {
      if (hasRows(block, expected)) {
        return true;
      }
    } catch (UncheckedIOException _) {
      return false;
    }
    store.index.dropBlocksUnusedFor(0);
    throw new IllegalStateException(
        "the column block of %s differs from the store at timestamp %d"
            .formatted(block.span, view.timestamp()));
  }

  private boolean hasRows(ColumnBlock block, ColumnBatch expected) {
    int rowCount = reader.listRows(block.span, 0, block.base.rowCount(), block.base.rowCount());
    boolean isEqual = rowCount == expected.getRowCount();
    for (int column = 0; isEqual && column < expected.getWidth(); column++) {
      if (column == block.columns.length) {
        // The timestamps differ for keys that were written above the view's timestamp.
        continue;
      }
      Vector actual = reader.getColumn(column);
      for (int row = 0; isEqual && row < rowCount; row++) {
        isEqual =
            Objects.equals(
                actual.getValue(reader.getOrderedRows()[row]),
                expected.getColumn(column).getValue(row));
      }
    }
    return isEqual;
  }

  @Override
  public void close() {
    reader.close();
  }

  private boolean isTooManyToPatch(int keyCount) {
    return keyCount > store.limits.blockRowCount() / 4;
  }

  private void startReading(long timestamp) {
    newerKeys.clear();
    maxTimestamp = timestamp;
    rowBytes = 0;
  }

  /** Returns true if {@code newestTimestamp} is above the view's, so that its key stays changed. */
  private boolean recordVersion(long newestTimestamp, SourceView view) {
    boolean isNewer = newestTimestamp > view.timestamp();
    maxTimestamp = isNewer ? maxTimestamp : Math.max(maxTimestamp, newestTimestamp);
    return isNewer;
  }

  /** A key with a version above the view's timestamp stays changed, and so needs no timestamp. */
  private static long getRowTimestamp(long newestTimestamp, SourceView view) {
    return newestTimestamp > view.timestamp() ? 0 : newestTimestamp;
  }

  /** Returns {@code changes} and the keys of the open block's rows above the view's timestamp. */
  private List<Change> addNewerRows(ColumnBlock block, List<Change> changes, SourceView view) {
    List<Change> keys = new ArrayList<>();
    int timestampColumn = block.columns.length;
    if (block.baseTimestamp > view.timestamp()) {
      collectNewerKeys(reader.decodeColumn(timestampColumn), reader.getBaseKeys(), view, keys);
    }
    if (block.patch.timestamp() > view.timestamp()) {
      collectNewerKeys(
          block.patch.rows().getColumn(timestampColumn), block.patch.getKeys(), view, keys);
    }
    keys.addAll(changes);
    return Change.selectLatest(keys, view);
  }

  private static void collectNewerKeys(
      Vector timestamps, Vector keys, SourceView view, List<Change> output) {
    for (int row = 0; row < timestamps.size(); row++) {
      if (timestamps.getLongs()[row] > view.timestamp()) {
        output.add(new Change((Bytes) Objects.requireNonNull(keys.getValue(row)), null, 0));
      }
    }
  }

  /** Appends the {@code columns} of an encoded row, which are NULL if it is too short. */
  private void appendRow(
      ColumnBatch rows, int[] columns, long timestamp, BytesReader key, BytesReader values) {
    int valueCount = RowCodec.readValueCount(values);
    int nextColumn = 0;
    for (int index = 0; index < columns.length; index++) {
      for (; nextColumn < Math.min(columns[index], valueCount); nextColumn++) {
        RowCodec.skipValue(values);
      }
      int start = values.position();
      if (nextColumn++ < valueCount) {
        RowCodec.transferValue(values, rows.getColumn(index));
      } else {
        rows.getColumn(index).appendNull();
      }
      rowBytes += Math.max(Long.BYTES, values.position() - start);
    }
    rows.getColumn(columns.length).appendInteger(timestamp);
    rows.getColumn(columns.length + 1)
        .appendSlice(VectorKind.BINARY, key.unwrap(), key.position(), key.remaining());
    rowBytes += key.remaining();
    rows.setRowCount(rows.getRowCount() + 1);
  }

  /**
   * Merges the old patch with the changed keys. Returns null once the rows exceed {@link
   * #MAX_BLOCK_BYTES}.
   */
  private @Nullable BlockPatch buildPatch(
      ColumnBlock block, List<Change> changes, SourceView view) {
    BlockPatch old = block.patch;
    int oldCount = old.entries().size();
    IntList entries = new IntArrayList(oldCount + changes.size());
    ColumnBatch rows = new ColumnBatch(ColumnBlock.computeWidth(block.columns));
    rows.reserveRows(oldCount + changes.size());
    startReading(old.timestamp());
    int oldIndex = 0;
    int changeIndex = 0;
    while (oldIndex < oldCount || changeIndex < changes.size()) {
      int order =
          oldIndex == oldCount
              ? 1
              : changeIndex == changes.size()
                  ? -1
                  : BlockReader.compareKey(old.getKeys(), oldIndex, changes.get(changeIndex).key());
      if (order < 0) {
        entries.add(old.entries().getInt(oldIndex));
        rows.appendFrom(old.rows(), oldIndex++);
        continue;
      }
      Change change = changes.get(changeIndex++);
      Bytes key = change.key();
      GetResult version = change.readVersion(view, getVersionReader(view));
      if (recordVersion(version.newestTimestamp(), view)) {
        newerKeys.add(change);
      }
      Bytes row = Objects.requireNonNullElse(version.value(), EMPTY_ROW);
      appendRow(
          rows,
          block.columns,
          getRowTimestamp(version.newestTimestamp(), view),
          new BytesReader(key),
          new BytesReader(row));
      if (rowBytes > MAX_BLOCK_BYTES) {
        return null;
      }
      int position = order == 0 ? old.getBasePosition(oldIndex) : reader.findBaseRow(key);
      boolean replacesBaseRow =
          order == 0 ? old.replacesBaseRow(oldIndex++) : reader.hasBaseKey(position, key);
      entries.add(BlockPatch.encodeEntry(position, replacesBaseRow, version.value() == null));
    }
    return new BlockPatch(entries, rows, maxTimestamp);
  }

  /** Tests the history once per view, instead of once for each row above its timestamp. */
  private StoreReader getVersionReader(SourceView view) {
    if (versionReader == null || !view.equals(patchedView)) {
      patchedView = view;
      versionReader = new HistorySkippingReader(view.store(), view.span());
    }
    return versionReader;
  }

  /** Returns the deletion timestamp of the base that merging the patch of {@code block} gives. */
  private static long computeDeletionTimestamp(ColumnBlock block) {
    long timestamp = block.deletionTimestamp;
    long[] timestamps = block.patch.rows().getColumn(block.columns.length).getLongs();
    for (int index = 0; index < block.patch.entries().size(); index++) {
      if (block.patch.isDeleted(index)) {
        timestamp = Math.max(timestamp, timestamps[index]);
      }
    }
    return timestamp;
  }

  private void installPatch(ColumnBlock original, ColumnBlock patched, SourceView view) {
    if (patched.patch.entries().size() <= store.limits.blockRowCount() / MAX_PATCH_DIVISOR
        && patched.patch.estimateHeapBytes() < MAX_BLOCK_BYTES / MAX_PATCH_DIVISOR * 2
        && !store.isShortOfHeap()) {
      var _ = store.index.installBlock(patched, original, view, newerKeys);
      return;
    }
    int baseRowCount = patched.base.rowCount();
    int count = reader.listRows(patched.span, 0, baseRowCount, baseRowCount);
    int width = ColumnBlock.computeWidth(patched.columns);
    mergedRows = mergedRows.getWidth() == width ? mergedRows : new ColumnBatch(width);
    for (int index = 0; index < width; index++) {
      mergedRows.getColumn(index).gather(reader.getColumn(index), reader.getOrderedRows(), count);
    }
    mergedRows.setRowCount(count);
    BlockFile file = store.writeFile(mergedRows, codec, writer);
    if (file == null
        || file.getSizeBytes() > 2 * MAX_BLOCK_BYTES
        || store.getDiskBytes() > store.limits.diskBytes() + 2 * MAX_BLOCK_BYTES) {
      store.index.dropBlock(original);
    } else {
      long timestamp = Math.max(patched.baseTimestamp, patched.patch.timestamp());
      ColumnBlock merged =
          new ColumnBlock(
              patched.span,
              patched.columns,
              file,
              timestamp,
              computeDeletionTimestamp(patched),
              BlockPatch.EMPTY,
              view.openedSequence());
      if (store.index.installBlock(merged, original, view, newerKeys)) {
        return;
      }
    }
    if (file != null) {
      file.deleteFile();
    }
  }
}
