package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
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
      savepoints
          .getLast()
          .addHeapBytes(ENTRY_HEAP_BYTES + (replaced == null ? 0 : replaced.getSizeBytes()));
    }
  }

  /** Returns the estimated heap of the replaced writes that the savepoints retain. */
  long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Makes the savepoints unusable whose writes exceed {@code maxBytes}, and returns the keys that
   * the others can restore.
   */
  Set<Bytes> retainSavepoints(long maxBytes, ToLongFunction<Bytes> writeSizes) {
    Set<Bytes> keys = new HashSet<>();
    long sizeBytes = 0;
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      Set<Bytes> ownKeys = savepoints.get(index).earlierWrites.keySet();
      sizeBytes += ownKeys.stream().filter(key -> !keys.contains(key)).mapToLong(writeSizes).sum();
      if (sizeBytes > maxBytes) {
        List<Savepoint> unusable = savepoints.subList(0, index + 1);
        unusable.forEach(Savepoint::discardWrites);
        unusable.clear();
        break;
      }
      keys.addAll(ownKeys);
    }
    return keys;
  }

  private final class Savepoint implements KvSavepoint {
    /** The write that each key had before its first write between this savepoint and the next. */
    private final Map<Bytes, Optional<Write>> earlierWrites = new LinkedHashMap<>();

    private long ownHeapBytes;

    @Override
    public void undoWrites() {
      int index = savepoints.lastIndexOf(this);
      if (index < 0) {
        throw new MuroException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "cannot roll back to the savepoint: the writes since then exceed the transaction's buffer");
      }
      releaseFrom(index + 1);
      earlierWrites.forEach(restorer);
      discardWrites();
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
