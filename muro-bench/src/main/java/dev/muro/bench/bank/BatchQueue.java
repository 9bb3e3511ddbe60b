package dev.muro.bench.bank;

import java.util.stream.IntStream;

/** Hands out a table's batches in ascending order within each of its equal ranges. Thread-safe. */
final class BatchQueue {
  /** A shorter remainder ends sooner than another connection would help. */
  private static final int MIN_SPLIT_BATCH_COUNT = 8;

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
    if (countBatches(range) == 0) {
      splitLongestRange(range);
    }
    return nextIndexes[range] < endIndexes[range] ? nextIndexes[range]++ : -1;
  }

  /** Gives the upper half of the longest remainder to {@code finishedRange}. */
  private void splitLongestRange(int finishedRange) {
    int longest = finishedRange;
    for (int range = 0; range < nextIndexes.length; range++) {
      longest = countBatches(range) > countBatches(longest) ? range : longest;
    }
    if (countBatches(longest) >= MIN_SPLIT_BATCH_COUNT) {
      endIndexes[finishedRange] = endIndexes[longest];
      endIndexes[longest] -= countBatches(longest) / 2;
      nextIndexes[finishedRange] = endIndexes[longest];
    }
  }

  private int countBatches(int range) {
    return endIndexes[range] - nextIndexes[range];
  }

  /** Ends all ranges. */
  synchronized void cancel() {
    System.arraycopy(endIndexes, 0, nextIndexes, 0, nextIndexes.length);
  }
}
