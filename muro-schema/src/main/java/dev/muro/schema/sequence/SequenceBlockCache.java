package dev.muro.schema.sequence;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.Clock;
import dev.muro.common.Futures;
import dev.muro.schema.sequence.SequenceCounters.Block;
import dev.muro.types.AttemptAccess;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The current and the next block of one cached sequence on this node. Thread-safe. */
final class SequenceBlockCache {
  /** A block is usable for this long after the start of a read that found its epoch current. */
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The rest of a lease outlasts a failover of the counter's group. */
  private static final long RENEWAL_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MIN_BLOCK_SIZE = 100;
  private static final long MAX_BLOCK_SIZE = 1 << 20;

  /** A restart loses the node's blocks, so one is at most this fraction of the sequence's range. */
  private static final long MIN_BLOCKS_PER_RANGE = 1 << 18;

  /**
   * A block that is half used within this time is followed by a larger one. Its other half then
   * outlasts a failover of the counter's group.
   */
  private static final long TARGET_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int GROWTH_FACTOR = 8;

  /**
   * The third and later blocks of a bigint column's own sequence. A node's keys then stay in one
   * range of the column's index, which the allocator can lead in the node's site.
   */
  private static final long KEY_RANGE_SIZE = 1L << 30;

  private static final int BLOCKS_BEFORE_KEY_RANGE = 2;

  private final SequenceDescriptor sequence;
  private final SequenceCounters counters;
  private final Clock clock;
  private final Executor executor;
  private final long maxBlockSize;
  private final boolean usesKeyRanges;

  private long blockCount;
  private Block current = Block.NONE;

  /** Negative after the return of values that directly precede {@link #current}. */
  private long usedCount;

  /** The values that were taken and not returned. */
  private long issuedCount;

  private long startedAtNanos;
  private @Nullable CompletableFuture<Block> next;
  private long epoch;
  private long leaseStartNanos;
  private CompletableFuture<Void> renewal = CompletableFuture.completedFuture(null);

  SequenceBlockCache(
      SequenceDescriptor sequence,
      Catalog catalog,
      SequenceCounters counters,
      Clock clock,
      Executor executor) {
    this.sequence = sequence;

    this.counters = counters;
    this.clock = clock;
    this.executor = executor;
    long rangeFraction =
        SequenceCounters.countSteps(sequence, SequenceCounters.getFirstBound(sequence))
            / MIN_BLOCKS_PER_RANGE;
    this.maxBlockSize = Math.clamp(rangeFraction, 1, MAX_BLOCK_SIZE);
    this.usesKeyRanges = rangeFraction >= KEY_RANGE_SIZE && isOwnedByBigint(sequence, catalog);
    this.leaseStartNanos = clock.getMonotonicNanos() - LEASE_NANOS;
  }

  SequenceDescriptor getSequence() {
    return sequence;
  }

  boolean isUsableFor(SequenceDescriptor definition) {
    return sequence.hasSameValuesAs(definition) && sequence.cacheSize() == definition.cacheSize();
  }

  long takeValue(@Nullable AttemptAccess attempt) {
    while (true) {
      CompletableFuture<?> awaited;
      synchronized (this) {
        advanceBlock();
        long leaseAgeNanos = clock.getMonotonicNanos() - leaseStartNanos;
        if (!hasValue()) {
          next = next == null ? startReservation() : next;
          awaited = next;
        } else {
          if (leaseAgeNanos >= RENEWAL_AGE_NANOS && renewal.isDone()) {
            renewal = CompletableFuture.runAsync(this::renewLease, executor);
          }
          if (leaseAgeNanos < LEASE_NANOS) {
            return issueValue(attempt);
          }
          awaited = renewal;
        }
      }
      Futures.await(counters.client().applyDeadline(awaited, sequence.getCounterKey()));
    }
  }

  /** Makes the blocks from before {@code newEpoch} unusable. */
  synchronized void raiseEpoch(long newEpoch) {
    if (newEpoch > epoch) {
      epoch = newEpoch;
      discardCurrentBlock();
    }
  }

  /** Later reservations start from the smallest size again. */
  private void discardCurrentBlock() {
    current = Block.NONE;
    usedCount = 0;
    blockCount = 0;
  }

  /** Gives up the values that this node has reserved and not issued, and returns them. */
  synchronized CompletableFuture<List<Block>> releaseBlocks() {
    Block rest =
        new Block(
            current.getValue(usedCount),
            current.size() - usedCount,
            current.increment(),
            current.epoch(),
            usedCount > 0 || (usedCount == 0 && current.hasPredecessor()));
    List<Block> unused = rest.size() > 0 ? List.of(rest) : List.of();
    CompletableFuture<Block> reservation = next;
    discardCurrentBlock();
    next = null;
    return reservation == null
        ? CompletableFuture.completedFuture(unused)
        : reservation.handle(
            (block, _) -> Stream.concat(unused.stream(), Stream.ofNullable(block)).toList());
  }

  private boolean hasValue() {
    return usedCount < current.size() && current.epoch() == epoch;
  }

  private void advanceBlock() {
    if (!hasValue() && next != null && next.isDone()) {
      // A reservation that failed in the background is repeated by the caller, and then reported.
      if (!next.isCompletedExceptionally() && next.join().epoch() == epoch) {
        current = next.join();
        usedCount = 0;
        blockCount++;
        startedAtNanos = clock.getMonotonicNanos();
      }
      next = null;
    }
  }

  private long issueValue(@Nullable AttemptAccess attempt) {
    long value = current.getValue(usedCount++);
    long number = ++issuedCount;
    long valueEpoch = epoch;
    if (attempt != null) {
      attempt.addReplayAction(() -> returnValue(value, number, valueEpoch));
    }
    if (current.size() > 1
        && usedCount > current.size() / 2
        && (next == null || next.isCompletedExceptionally())) {
      next = startReservation();
    }
    return value;
  }

  /** Only the last issued value can return, since a node's values ascend. */
  private synchronized void returnValue(long value, long number, long valueEpoch) {
    if (number == issuedCount
        && valueEpoch == current.epoch()
        && value == current.getValue(usedCount - 1)) {
      issuedCount--;
      usedCount--;
    }
  }

  private void renewLease() {
    long startNanos = clock.getMonotonicNanos();
    recordEpoch(counters.readCounter(sequence).epoch(), startNanos);
  }

  /** Returns whether unused values have a lease that no recent call has renewed. */
  synchronized boolean needsRenewal() {
    return (hasValue() || next != null)
        && clock.getMonotonicNanos() - leaseStartNanos >= RENEWAL_AGE_NANOS;
  }

  synchronized void recordEpoch(long readEpoch, long readStartNanos) {
    raiseEpoch(readEpoch);
    leaseStartNanos = Math.max(leaseStartNanos, readStartNanos);
  }

  private CompletableFuture<Block> startReservation() {
    boolean isShortLived = clock.getMonotonicNanos() - startedAtNanos < TARGET_HALF_LIFE_NANOS;
    long size =
        usesKeyRanges && blockCount >= BLOCKS_BEFORE_KEY_RANGE
            ? KEY_RANGE_SIZE
            : Math.min(
                maxBlockSize,
                Math.max(
                    MIN_BLOCK_SIZE,
                    isShortLived ? current.size() * GROWTH_FACTOR : current.size()));
    long startNanos = clock.getMonotonicNanos();
    return CompletableFuture.supplyAsync(
        () -> {
          Block block = counters.reserveBlock(sequence, Math.max(size, sequence.cacheSize()));
          recordEpoch(block.epoch(), startNanos);
          return block;
        },
        executor);
  }

  private static boolean isOwnedByBigint(SequenceDescriptor sequence, Catalog catalog) {
    SequenceDescriptor.Owner owner = sequence.owner();
    return owner != null
        && catalog
            .findTable(owner.tableName())
            .filter(table -> table.columns().get(owner.columnIndex()).type().equals(SqlType.INT8))
            .isPresent();
  }
}
