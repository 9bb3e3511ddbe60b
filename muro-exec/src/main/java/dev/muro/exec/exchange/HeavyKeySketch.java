package dev.muro.exec.exchange;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/**
 * Finds the key hashes that hold at least a given share of a stream, from a Misra-Gries summary of
 * a sample. Counts are lower bounds, and are halved periodically so that late skew shows too.
 */
public final class HeavyKeySketch {
  /** Fewer samples of a key may be chance. */
  private static final int MIN_SAMPLE_COUNT = 24;

  /** One row in this many is sampled, on average. */
  private static final int MEAN_STRIDE = 8;

  private static final int HALVING_SAMPLE_COUNT = 1 << 17;

  private final double minShare;
  private final int capacity;
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();

  /** A fixed stride could miss a key that recurs with the same period. */
  private final SplittableRandom random = new SplittableRandom(1);

  private int sampleCount;
  private int nextIndex;

  /** Creates a sketch that reports every key with more than 1.25 times {@code minShare}. */
  public HeavyKeySketch(double minShare) {
    this.minShare = minShare;
    this.capacity = (int) Math.ceil(4 / minShare);
  }

  /** Samples the first {@code count} of {@code hashes}, and reports the heavy ones among them. */
  public void addHashes(long[] hashes, int count, LongConsumer onHeavyHash) {
    for (; nextIndex < count; nextIndex += random.nextInt(1, 2 * MEAN_STRIDE)) {
      long hash = hashes[nextIndex];
      int hashCount = counts.addTo(hash, 1) + 1;
      if (hashCount >= Math.max(MIN_SAMPLE_COUNT, minShare * ++sampleCount)) {
        onHeavyHash.accept(hash);
      }
      if (sampleCount == HALVING_SAMPLE_COUNT) {
        sampleCount /= 2;
        reduceCounts(2, 0);
      } else if (counts.size() > capacity) {
        reduceCounts(1, 1);
      }
    }
    nextIndex -= count;
  }

  private void reduceCounts(int divisor, int subtrahend) {
    for (var entries = counts.long2IntEntrySet().fastIterator(); entries.hasNext(); ) {
      Long2IntMap.Entry entry = entries.next();
      int count = entry.getIntValue() / divisor - subtrahend;
      if (count > 0) {
        entry.setValue(count);
      } else {
        entries.remove();
      }
    }
  }
}
