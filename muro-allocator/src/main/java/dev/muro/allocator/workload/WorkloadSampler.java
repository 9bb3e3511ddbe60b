package dev.muro.allocator.workload;

import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.WorkloadObserver;
import dev.muro.txn.api.WorkloadSample;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Samples one gateway's short operations at a bounded rate. Only {@link #drawSampleWeight} may be
 * called off the node loop.
 *
 * <p>Analytic snapshots and large scans are left out, and bulk writes are marked: they come from
 * wherever an auditor or a loader is connected, which is weak evidence of where the rows are
 * needed.
 */
public final class WorkloadSampler implements WorkloadObserver {
  /** An operation that touches more keys, or reads or writes more bytes, is bulk work. */
  private static final int MAX_KEY_COUNT = 60;

  private static final int MAX_BYTE_COUNT = 256 * 1024;

  /** Keys are truncated to this length, which bounds the size of reports and of the window. */
  private static final int MAX_KEY_LENGTH = 96;

  /** The keys that a sample keeps of a bulk write: several for each index of a table. */
  private static final int BULK_KEY_COUNT = 32;

  private static final int COMMIT_ROUND = -1;

  private final int targetCount;
  private final RandomGenerator random;
  private final LongSupplier nowNanos;
  private final SampleReservoir reservoir;
  private final AtomicLong operationCount = new AtomicLong();
  private volatile long previousOperationCount;

  /** With the number of an operation, it determines whether that operation is sampled. */
  private volatile long intervalSeed;

  /** Creates a sampler that yields about {@code targetCount} samples per {@link #drain}. */
  public WorkloadSampler(int targetCount, RandomGenerator random, LongSupplier nowNanos) {
    this.nowNanos = nowNanos;
    this.targetCount = targetCount;
    this.random = random;
    this.reservoir = new SampleReservoir(targetCount, random);
  }

  @Override
  public double drawSampleWeight(boolean analytic) {
    if (analytic) {
      return 0;
    }
    long count = operationCount.incrementAndGet();
    // Taking the larger count lowers the sampling probability during a burst, not only after it.
    double weight = Math.max(1, (double) Math.max(count, previousOperationCount) / targetCount);
    return new SplittableRandom(intervalSeed + count).nextDouble() * weight < 1 ? weight : 0;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos.getAsLong();
  }

  @Override
  public void recordSample(WorkloadSample sample) {
    if (sample.analytic()) {
      return;
    }
    List<KeyAccess> accesses = isBulk(sample) ? listBulkWrites(sample) : listAccesses(sample);
    if (!accesses.isEmpty()) {
      int latencyMicros =
          sample.durationNanos() < 0
              ? 0
              : Math.clamp(sample.durationNanos() / 1000, 1, Integer.MAX_VALUE);
      reservoir.add(new OperationSample(sample.weight(), accesses, latencyMicros));
    }
  }

  private List<KeyAccess> listBulkWrites(WorkloadSample sample) {
    List<Bytes> keys = sample.writtenKeys();
    List<KeyAccess> accesses = new ArrayList<>();
    if (keys.size() > MAX_KEY_COUNT) {
      // The keys are sorted, so all commits of scattered keys would yield the same quantiles.
      int offset = random.nextInt(keys.size());
      List<Bytes> thinned =
          IntStream.range(0, BULK_KEY_COUNT)
              .mapToObj(index -> keys.get((index * keys.size() + offset) / BULK_KEY_COUNT))
              .toList();
      addAccesses(
          accesses, thinned, KeyAccess.Kind.BULK_WRITE, COMMIT_ROUND, sample.writtenBytes());
    }
    return List.copyOf(accesses);
  }

  private static List<KeyAccess> listAccesses(WorkloadSample sample) {
    List<KeyAccess> accesses = new ArrayList<>();
    Set<Integer> writtenKeySpaces = new HashSet<>();
    sample.writtenKeys().forEach(key -> writtenKeySpaces.add(StorageKeys.getKeySpaceId(key)));
    for (int round = 0; round < sample.readRounds().size(); round++) {
      WorkloadSample.ReadRound reads = sample.readRounds().get(round);
      List<Bytes> keys = new ArrayList<>(reads.keys());
      reads.spans().forEach(span -> keys.add(span.start()));
      // A read lease also serves a writer's reads of other tables, but no sequence.
      boolean needsLeader =
          keys.stream()
              .map(StorageKeys::getKeySpaceId)
              .anyMatch(
                  id -> writtenKeySpaces.contains(id) || id >= SequenceDescriptor.FIRST_KEY_SPACE);
      KeyAccess.Kind readKind =
          needsLeader ? KeyAccess.Kind.LOCKING_READ : KeyAccess.Kind.SNAPSHOT_READ;
      addAccesses(accesses, keys, readKind, round, reads.resultBytes());
    }
    addAccesses(
        accesses, sample.writtenKeys(), KeyAccess.Kind.WRITE, COMMIT_ROUND, sample.writtenBytes());
    return List.copyOf(accesses);
  }

  /** Ends the reporting interval and returns its samples. */
  public List<OperationSample> drain() {
    previousOperationCount = operationCount.getAndSet(0);
    intervalSeed = random.nextLong();
    return reservoir.drain();
  }

  private static boolean isBulk(WorkloadSample sample) {
    long keyCount = sample.writtenKeys().size();
    long byteCount = sample.writtenBytes();
    for (WorkloadSample.ReadRound round : sample.readRounds()) {
      keyCount += round.keys().size() + round.spans().size();
      byteCount += round.resultBytes();
    }
    return keyCount > MAX_KEY_COUNT || byteCount > MAX_BYTE_COUNT;
  }

  /** Keeps only complete values, since any prefix of a sampled key can become a boundary. */
  public static Bytes truncateKey(Bytes key) {
    int length = StorageKeys.KEY_SPACE_BYTES;
    int next = KeyCodec.skipValue(key, length);
    while (next >= 0 && next <= MAX_KEY_LENGTH) {
      length = next;
      next = KeyCodec.skipValue(key, length);
    }
    return key.slice(0, length);
  }

  private static void addAccesses(
      List<KeyAccess> accesses, List<Bytes> keys, KeyAccess.Kind kind, int round, long byteCount) {
    for (Bytes key : keys) {
      if (Span.USER.contains(key) && key.length() >= StorageKeys.KEY_SPACE_BYTES) {
        accesses.add(new KeyAccess(truncateKey(key), kind, round, (int) (byteCount / keys.size())));
      }
    }
  }
}
