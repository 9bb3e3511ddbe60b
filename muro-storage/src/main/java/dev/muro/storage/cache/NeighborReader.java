package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Reads keys that lie close together with one seek, such as the newest rows under one parent.
 * Thread-safe.
 */
final class NeighborReader {
  /** A seek costs about three point reads. */
  static final int MIN_KEY_COUNT = 4;

  /** A point read costs about this many steps. */
  private static final int MAX_STEPS_PER_KEY = 6;

  private static final int SKIPPED_CALL_COUNT = 16;

  /** By key space, the calls to skip after keys that lay far apart. A lost update is harmless. */
  private final int[] skipCounts;

  NeighborReader(int keySpaceCount) {
    skipCounts = new int[keySpaceCount];
  }

  /** Passes the value and the index of some or all of the present {@code sortedKeys} on. */
  void readKeys(
      StoreReader source,
      int keySpaceIndex,
      List<Bytes> sortedKeys,
      ObjIntConsumer<Bytes> consumer) {
    int skipCount = skipCounts[keySpaceIndex];
    if (skipCount > 0) {
      skipCounts[keySpaceIndex] = skipCount - 1;
      return;
    }
    Span range = new Span(sortedKeys.getFirst(), sortedKeys.getLast().successor());
    try (StoreIterator iterator = source.openIterator(range, Direction.FORWARD)) {
      int index = 0;
      for (int stepCount = 0; index < sortedKeys.size() && iterator.next(); stepCount++) {
        if (stepCount > MAX_STEPS_PER_KEY * sortedKeys.size()) {
          skipCounts[keySpaceIndex] = SKIPPED_CALL_COUNT;
          return;
        }
        for (Bytes key = iterator.getKey();
            index < sortedKeys.size() && sortedKeys.get(index).compareTo(key) <= 0;
            index++) {
          if (sortedKeys.get(index).equals(key)) {
            consumer.accept(iterator.getValue(), index);
          }
        }
      }
    } catch (ColdReadException _) {
      skipCounts[keySpaceIndex] = SKIPPED_CALL_COUNT;
    }
  }
}
