package dev.muro.table.read;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.IndexValues;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one row from its parts in one round. If its slice is unknown, an earlier round asks the key
 * directory and the slices that cover the key, which suffices if one of those has all needed
 * columns.
 */
final class PartLookup implements PartReader {
  static final int UNKNOWN_SLICE = -1;

  private final PartSelection selection;
  private final TableDescriptor table;
  private final Bytes suffix;
  private int slice;
  private boolean hasKeyEntry;
  private boolean done;
  private long readBytes;

  /** The slices that can have the row without a directory entry. */
  private final List<Integer> probedSlices;

  /**
   * Creates the lookup of {@code suffix}, or of the value of an index entry, whose row is in {@code
   * slice} if it exists.
   */
  PartLookup(PartSelection selection, Bytes suffix, int slice) {
    this.selection = selection;
    this.table = selection.getScan().table();
    this.suffix = IndexValues.getSuffix(suffix);
    this.slice = table.layout().slices().size() == 1 ? 0 : slice;
    if (this.slice == UNKNOWN_SLICE && table.layout().hasWholeSlices()) {
      SliceLocator locator = new SliceLocator(table, suffix);
      probedSlices = locator.listProbedSlices();
      this.slice = locator.usesDirectory() ? UNKNOWN_SLICE : probedSlices.getFirst();
    } else {
      probedSlices = List.of();
    }
  }

  /**
   * Returns the slice of the row that the entry {@code key} of the secondary {@code index} names,
   * if the key tells.
   */
  static int findSlice(TableDescriptor table, IndexDescriptor index, Bytes key) {
    int position =
        index.columns().indexOf(table.layout().sliceColumn()) - index.requiredEqualityColumns();
    if (position < 0) {
      return UNKNOWN_SLICE;
    }
    int prefixDepth = index.requiredEqualityColumns() > 0 ? table.getParentDepth() : 0;
    Object value = KeyCodec.decode(StorageKeys.getSuffix(key)).get(prefixDepth + position);
    return table.layout().findSlice(KeyCodec.encode(new Object[] {value}));
  }

  @Override
  public void appendRequests(List<ReadRequest> requests, int maxRows, int maxBytes) {
    if (slice == UNKNOWN_SLICE) {
      requests.add(new ReadRequest.Get(StorageKeys.createKey(table.id(), suffix)));
      for (int probed : probedSlices) {
        requests.add(
            new ReadRequest.Get(StorageKeys.createKey(selection.getKeySpaceId(probed, 0), suffix)));
      }
      return;
    }
    for (int position = 0; position < selection.getGroupCount(); position++) {
      requests.add(
          new ReadRequest.Get(
              StorageKeys.createKey(selection.getKeySpaceId(slice, position), suffix)));
    }
  }

  @Override
  public void consumeResults(Iterator<ReadResult> results, Consumer<@Nullable Object[]> sink) {
    Bytes first = results.next().getValue();
    if (slice == UNKNOWN_SLICE) {
      slice = first == null ? UNKNOWN_SLICE : table.layout().findSlice(RowCodec.decode(first));
      // A shadow's entry in a shared directory is deleted later in the statement than its row.
      hasKeyEntry =
          first != null && !table.layout().mayHaveStaleKeys() && !table.isBeingRewritten();
      done = first == null;
      consumeProbes(results, sink);
      return;
    }
    done = true;
    readBytes = first == null ? 0 : first.length();
    @Nullable Object[] row = first == null ? null : selection.decodeRow(slice, suffix, first);
    for (int position = 1; position < selection.getGroupCount(); position++) {
      Bytes value = results.next().getValue();
      if (row != null && value != null) {
        selection.decodeGroup(position, value, row);
        readBytes += value.length();
      }
    }
    if (row != null) {
      sink.accept(row);
    } else if (hasKeyEntry) {
      // Only a transaction that has lost its locks can see a key without its row.
      throw new MuroException(
          SqlState.SERIALIZATION_FAILURE,
          "a row of " + table.name() + " changed its slice concurrently");
    }
  }

  private void consumeProbes(Iterator<ReadResult> results, Consumer<@Nullable Object[]> sink) {
    @Nullable Object[] found = null;
    for (int probed : probedSlices) {
      Bytes value = results.next().getValue();
      @Nullable Object[] row = value == null ? null : selection.decodeRow(probed, suffix, value);
      if (row != null) {
        found = row;
        slice = probed;
        hasKeyEntry = true;
        done = selection.getGroupCount() == 1;
      }
    }
    if (found != null && done) {
      sink.accept(found);
    }
  }

  /** Returns the size of the values that the last round has read. */
  long getReadBytes() {
    return readBytes;
  }

  @Override
  public boolean isDone() {
    return done;
  }
}
