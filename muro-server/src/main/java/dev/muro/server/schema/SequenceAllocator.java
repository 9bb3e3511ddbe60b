package dev.muro.server.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.Clock;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.types.SequenceAccess;
import dev.muro.types.SqlType;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves the values of sequences from blocks that this node has reserved in the system group. The
 * next block is reserved in the background, so only a node's first value waits for that group.
 * Thread-safe.
 */
public final class SequenceAllocator {
  private static final long MIN_BLOCK_SIZE = 100;
  private static final long MAX_BLOCK_SIZE = 1 << 20;

  /** A restart loses the node's blocks, so one is at most this fraction of the sequence's range. */
  private static final long MIN_BLOCKS_PER_RANGE = 1 << 18;

  /**
   * A block that is half used within this time is followed by a larger one. Its other half then
   * outlasts a failover of the system group.
   */
  private static final long TARGET_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int GROWTH_FACTOR = 8;

  /**
   * The third and later blocks of a bigint column's own sequence. A node's keys then stay in one
   * range of the column's index, which the allocator can lead in the node's site.
   */
  private static final long KEY_RANGE_SIZE = 1L << 30;

  private static final int BLOCKS_BEFORE_KEY_RANGE = 2;

  private static final long INVALIDATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Codec<Counter> COUNTER_CODEC = Codec.ofStored(Counter.class);

  /**
   * The stored state of a sequence: {@code value} was reserved last if {@code isCalled}, and is the
   * next one otherwise.
   */
  record Counter(long value, boolean isCalled) {}

  /** Asks a node to discard its blocks of a sequence. The response repeats it. */
  record Invalidation(String sequenceName) {}

  private record Block(long firstValue, long size) {}

  private final KvClient client;
  private final Clock clock;
  private final Executor executor;
  private final List<NodeId> nodes;
  private final Rpc<Invalidation, Invalidation> rpc;

  /** By sequence name. A cache of another descriptor is replaced. */
  private final Map<String, BlockCache> caches = new ConcurrentHashMap<>();

  /** Creates an allocator whose reservations block threads of {@code executor}. */
  public SequenceAllocator(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      KvClient client,
      Executor executor) {
    this.client = client.withoutSampling();
    this.clock = environment.clock();
    this.executor = executor;
    this.nodes = List.copyOf(topology.getNodeIds());
    Codec<Invalidation> codec = Codec.of(Invalidation.class);
    this.rpc = new Rpc<>(environment, transport, Service.SEQUENCES, codec, codec);
    rpc.serve(
        (_, request) -> {
          caches.remove(request.sequenceName());
          return CompletableFuture.completedFuture(request);
        });
  }

  /** Returns the sequences of {@code catalog}. */
  public SequenceAccess createAccess(Catalog catalog) {
    return new SequenceAccess() {
      @Override
      public long getNextValue(String sequenceName) {
        SequenceDescriptor sequence = catalog.getSequence(sequenceName);
        BlockCache cache = caches.get(sequenceName);
        if (cache == null || !cache.sequence.equals(sequence)) {
          cache =
              caches.compute(
                  sequenceName,
                  (_, current) ->
                      current != null
                              && current.sequence.withOwner(sequence.owner()).equals(sequence)
                          ? current
                          : new BlockCache(sequence, catalog));
        }
        return cache.takeValue();
      }

      @Override
      public void setValue(String sequenceName, long value, boolean isCalled) {
        setCounter(catalog.getSequence(sequenceName), new Counter(value, isCalled));
      }

      @Override
      public @Nullable String findOwnedSequence(String tableName, String columnName) {
        return catalog
            .findOwnedSequence(tableName, catalog.getTable(tableName).getColumnIndex(columnName))
            .map(SequenceDescriptor::name)
            .orElse(null);
      }
    };
  }

  private void setCounter(SequenceDescriptor sequence, Counter counter) {
    if (counter.value() < sequence.minValue() || counter.value() > sequence.maxValue()) {
      throw new MuroException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
              .formatted(
                  counter.value(), sequence.name(), sequence.minValue(), sequence.maxValue()));
    }
    changeCounter(
        sequence,
        (transaction, key) -> {
          transaction.put(key, COUNTER_CODEC.encode(counter));
          return counter;
        });
    // An unreachable node keeps its blocks, as a PostgreSQL session keeps its cached values.
    CompletableFuture<List<Boolean>> invalidations =
        Futures.collectAll(
            nodes.stream()
                .map(
                    node ->
                        rpc.call(
                                node,
                                new Invalidation(sequence.name()),
                                TrafficClass.QUERY,
                                INVALIDATION_TIMEOUT_NANOS)
                            .handle((_, error) -> error == null))
                .toList());
    CancellationScope.runUncancellable(() -> Futures.await(invalidations));
  }

  private Block reserveBlock(SequenceDescriptor sequence, long maxSize) {
    return changeCounter(
        sequence,
        (transaction, key) -> {
          Bytes stored =
              Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(key))))
                  .getFirst()
                  .getValue();
          long firstValue =
              stored == null
                  ? sequence.firstValue()
                  : computeNextValue(sequence, COUNTER_CODEC.decode(stored));
          long size = 1 + Math.clamp(countSteps(sequence, firstValue), 0, maxSize - 1);
          transaction.put(
              key,
              COUNTER_CODEC.encode(
                  new Counter(firstValue + (size - 1) * sequence.increment(), true)));
          return new Block(firstValue, size);
        });
  }

  private <T> T changeCounter(
      SequenceDescriptor sequence, BiFunction<KvTransaction, Bytes, T> change) {
    Bytes key = SystemKeys.createCounterKey(sequence.counterId());
    try {
      return Transactions.runWithRetries(
              client, KvClient.ANY_SCHEMA_VERSION, transaction -> change.apply(transaction, key))
          .value();
    } catch (MuroException e) {
      throw CatalogStore.toNotApplied(e, "the counter of sequence " + sequence.name());
    }
  }

  private static long computeNextValue(SequenceDescriptor sequence, Counter counter) {
    if (!counter.isCalled()) {
      return counter.value();
    }
    if (countSteps(sequence, counter.value()) > 0) {
      return Math.clamp(
          counter.value() + sequence.increment(), sequence.minValue(), sequence.maxValue());
    }
    if (!sequence.cycles()) {
      throw new MuroException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "nextval: reached %s value of sequence \"%s\""
              .formatted(sequence.increment() > 0 ? "maximum" : "minimum", sequence.name()));
    }
    return getFirstBound(sequence);
  }

  private static boolean isOwnedByBigint(SequenceDescriptor sequence, Catalog catalog) {
    SequenceDescriptor.Owner owner = sequence.owner();
    return owner != null
        && catalog
            .findTable(owner.tableName())
            .filter(table -> table.columns().get(owner.columnIndex()).type().equals(SqlType.INT8))
            .isPresent();
  }

  private static long getFirstBound(SequenceDescriptor sequence) {
    return sequence.increment() > 0 ? sequence.minValue() : sequence.maxValue();
  }

  /** Returns how often the increment can be added to {@code value} within the bounds. */
  private static long countSteps(SequenceDescriptor sequence, long value) {
    return BigInteger.valueOf(sequence.increment() > 0 ? sequence.maxValue() : sequence.minValue())
        .subtract(BigInteger.valueOf(value))
        .divide(BigInteger.valueOf(sequence.increment()))
        .max(BigInteger.ZERO)
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValue();
  }

  /** The current and the next block of one sequence. */
  private final class BlockCache {
    private final SequenceDescriptor sequence;
    private final long maxBlockSize;
    private final boolean usesKeyRanges;
    private long blockCount;
    private Block current = new Block(0, 0);
    private long usedCount;
    private long startedAtNanos;
    private @Nullable CompletableFuture<Block> next;

    BlockCache(SequenceDescriptor sequence, Catalog catalog) {
      this.sequence = sequence;
      long rangeFraction = countSteps(sequence, getFirstBound(sequence)) / MIN_BLOCKS_PER_RANGE;
      this.maxBlockSize = Math.clamp(rangeFraction, 1, MAX_BLOCK_SIZE);
      this.usesKeyRanges = rangeFraction >= KEY_RANGE_SIZE && isOwnedByBigint(sequence, catalog);
    }

    long takeValue() {
      while (true) {
        CompletableFuture<Block> reservation;
        synchronized (this) {
          if (usedCount == current.size() && next != null && next.isDone()) {
            // A reservation that failed in the background is repeated below, and then reported.
            if (!next.isCompletedExceptionally()) {
              current = next.join();
              usedCount = 0;
              blockCount++;
              startedAtNanos = clock.getMonotonicNanos();
            }
            next = null;
          }
          if (usedCount < current.size()) {
            long value = current.firstValue() + usedCount++ * sequence.increment();
            if (current.size() > 1
                && usedCount > current.size() / 2
                && (next == null || next.isCompletedExceptionally())) {
              next = startReservation();
            }
            return value;
          }
          next = next == null ? startReservation() : next;
          reservation = next;
        }
        Futures.await(reservation);
      }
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
      return CompletableFuture.supplyAsync(() -> reserveBlock(sequence, size), executor);
    }
  }
}
