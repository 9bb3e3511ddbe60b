package dev.muro.bench.bank;

import java.util.stream.IntStream;

/** Hands out a table's batches in ascending order within each of its equal ranges. Thread-safe. */
final class BatchQueue {
  private final int[] nextIndexes;
  private final int[] endIndexes;

  BatchQueue(int batchCount, int rangeCount) {
    nextIndexes = new int[rangeCount];
    endIndexes =
        IntStream.rangeClosed(1, rangeCount)
            .map(range -> (int) ((long) range * batchCount / rangeCount))
            .toArray();
    System.arraycopy(endIndexes, 0, nextIndexes, 1, rangeCount - 1);
  }

  /** Returns the next batch of the range of {@code connectionIndex}, or -1 after its last. */
  synchronized int takeBatch(int connectionIndex) {
    int range = connectionIndex % nextIndexes.length;
    return nextIndexes[range] < endIndexes[range] ? nextIndexes[range]++ : -1;
  }

  /** Ends all ranges. */
  synchronized void cancel() {
    System.arraycopy(endIndexes, 0, nextIndexes, 0, nextIndexes.length);
  }
}
