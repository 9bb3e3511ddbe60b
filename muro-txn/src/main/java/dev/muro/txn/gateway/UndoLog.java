package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The buffered writes that the open savepoints of a transaction restore. */
final class UndoLog {
  private static final long ENTRY_HEAP_BYTES = 128;

  private final BiConsumer<Bytes, Optional<Write>> restorer;

  /** Oldest first. */
  private final List<Savepoint> savepoints = new ArrayList<>(0);

  private long heapBytes;

  /** Creates a log whose {@code restorer} gives a key its earlier write, or none. */
  UndoLog(BiConsumer<Bytes, Optional<Write>> restorer) {
    this.restorer = restorer;
  }

  boolean hasSavepoint() {
    return !savepoints.isEmpty();
  }

  KvSavepoint createSavepoint() {
    savepoints.add(new Savepoint());
    return savepoints.getLast();
  }

  void recordWrite(Bytes key, @Nullable Write replaced) {
    if (hasSavepoint()
        && savepoints.getLast().earlierWrites.putIfAbsent(key, Optional.ofNullable(replaced))
            == null) {
      savepoints.getLast().addHeapBytes(estimateHeapBytes(replaced));
    }
  }

  private static long estimateHeapBytes(@Nullable Write replaced) {
    return ENTRY_HEAP_BYTES + (replaced == null ? 0 : replaced.getSizeBytes());
  }

  /** Returns the estimated heap of the replaced writes that the savepoints retain. */
  long getHeapBytes() {
    return heapBytes;
  }

  /** Ends all savepoints. */
  void clear() {
    savepoints.forEach(Savepoint::discardWrites);
    savepoints.clear();
  }

  /**
   * Moves the {@code writes} whose keys are not {@code retainedKeys} to the spill, with their
   * history. Each savepoint gets the spill's state at its time, which an undo then returns to.
   */
  void spillWrites(
      NavigableMap<Bytes, Write> writes, Set<Bytes> retainedKeys, TransactionSpill spill) {
    NavigableMap<Bytes, Write> state = new TreeMap<>(writes);
    state.keySet().removeAll(retainedKeys);
    // Newest first: for each savepoint the last writes before the next, and then the earlier ones.
    List<List<Write>> layers = new ArrayList<>();
    for (Savepoint savepoint : savepoints.reversed()) {
      List<Write> layer = new ArrayList<>();
      savepoint.earlierWrites.forEach(
          (key, earlier) -> {
            Write later = state.get(key);
            if (later != null) {
              layer.add(later);
              state.compute(key, (_, _) -> earlier.orElse(null));
            }
          });
      layer.sort(Comparator.comparing(Write::key));
      layers.add(layer);
    }
    spill.addWrites(
        List.copyOf(state.values()), hasSavepoint() && savepoints.getFirst().spillRestorer != null);
    for (Savepoint savepoint : savepoints) {
      if (savepoint.spillRestorer == null) {
        savepoint.spillRestorer = spill.createUndoAction();
      }
      spill.addWrites(layers.removeLast(), true);
    }
    savepoints.forEach(savepoint -> savepoint.retainKeys(retainedKeys));
  }

  private final class Savepoint implements KvSavepoint {
    /** The write that each key had before its first write between this savepoint and the next. */
    private final Map<Bytes, Optional<Write>> earlierWrites = new LinkedHashMap<>();

    private long ownHeapBytes;

    /** Undoes the spills since this savepoint. Null until the first. */
    private @Nullable Runnable spillRestorer;

    @Override
    public void undoWrites() {
      int index = savepoints.lastIndexOf(this);
      if (index < 0) {
        throw new MuroException(SqlState.INTERNAL_ERROR, "the savepoint has already ended");
      }
      releaseFrom(index + 1);
      earlierWrites.forEach(restorer);
      discardWrites();
      if (spillRestorer != null) {
        spillRestorer.run();
      }
    }

    private void retainKeys(Set<Bytes> keys) {
      earlierWrites.keySet().retainAll(keys);
      addHeapBytes(
          earlierWrites.values().stream()
                  .mapToLong(write -> estimateHeapBytes(write.orElse(null)))
                  .sum()
              - ownHeapBytes);
    }

    private void addHeapBytes(long byteCount) {
      ownHeapBytes += byteCount;
      heapBytes += byteCount;
    }

    private void discardWrites() {
      earlierWrites.clear();
      addHeapBytes(-ownHeapBytes);
    }

    @Override
    public void release() {
      int index = savepoints.lastIndexOf(this);
      if (index >= 0) {
        releaseFrom(index);
      }
    }

    private void releaseFrom(int index) {
      while (savepoints.size() > index) {
        Savepoint released = savepoints.removeLast();
        released.earlierWrites.forEach((key, write) -> recordWrite(key, write.orElse(null)));
        released.discardWrites();
      }
    }
  }
}
