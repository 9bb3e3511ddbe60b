package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Samples the reads of a {@link RowCache}, hits and misses alike. Thread-safe. */
public final class ReadSampler {
  private static final int MAX_QUEUED_COUNT = 4096;

  /** A point read of a present key, the start of a scan, or a tail if it has {@code tailShape}. */
  public record Sample(Bytes key, boolean isScan, @Nullable TailShape tailShape) {}

  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedCount = new AtomicInteger();
  private volatile int readsPerSample = Integer.MAX_VALUE;

  /** Any thread increments it, and a lost increment is harmless. */
  private int readCount;

  public void setReadsPerSample(int count) {
    readsPerSample = count;
  }

  void recordRead(Bytes key, boolean isScan) {
    countRead(key, isScan, null);
  }

  void recordTailRead(Bytes parentKey, TailShape shape) {
    countRead(parentKey, /* isScan= */ true, shape);
  }

  private void countRead(Bytes key, boolean isScan, @Nullable TailShape tailShape) {
    if (++readCount >= readsPerSample) {
      readCount = 0;
      if (queuedCount.get() < MAX_QUEUED_COUNT) {
        queuedCount.incrementAndGet();
        samples.add(new Sample(key, isScan, tailShape));
      }
    }
  }

  /** Passes the samples since the last call to {@code consumer}. One thread may call it. */
  public void drainSamples(Consumer<Sample> consumer) {
    for (Sample sample; (sample = samples.poll()) != null; ) {
      queuedCount.decrementAndGet();
      consumer.accept(sample);
    }
  }
}
