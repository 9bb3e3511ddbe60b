package dev.muro.exec.block;

import dev.muro.common.Bytes;
import dev.muro.storage.StoreReader;
import dev.muro.storage.mvcc.GetResult;
import dev.muro.storage.mvcc.Mvcc;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write of {@code key}.
 *
 * @param storedEntry what the store got as the key's newest entry; null if it was not kept
 * @param sequence a view that is requested with a higher sequence contains the write
 */
record Change(Bytes key, @Nullable Bytes storedEntry, long sequence) {
  private static final int OVERHEAD_BYTES = 96;

  /**
   * Returns the last of each key's {@code changes} that {@code view} may contain, in key order. The
   * changes of one key must be in the order of their writes.
   */
  static List<Change> selectLatest(List<Change> changes, SourceView view) {
    List<Change> sorted = new ArrayList<>(changes);
    sorted.removeIf(change -> change.sequence >= view.openedSequence());
    sorted.sort(Comparator.comparing(Change::key));
    List<Change> latest = new ArrayList<>(sorted.size());
    for (Change change : sorted) {
      if (!latest.isEmpty() && latest.getLast().key.equals(change.key)) {
        latest.removeLast();
      }
      latest.add(change);
    }
    return latest;
  }

  /** Reads the key through a {@code reader} of the {@code view} of {@link #selectLatest}. */
  GetResult readVersion(SourceView view, StoreReader reader) {
    if (storedEntry != null) {
      GetResult version = Mvcc.resolveEntry(reader, key, storedEntry, view.timestamp());
      // A view that may lack the write may also lack the history entry of the superseded version.
      if (sequence < view.requestSequence() || version.newestTimestamp() <= view.timestamp()) {
        return version;
      }
    }
    return Mvcc.get(reader, key, view.timestamp());
  }

  Change withoutEntry() {
    return new Change(key, null, sequence);
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES + key.length() + (storedEntry == null ? 0L : storedEntry.length());
  }
}
