package dev.muro.schema.sequence;

import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.schema.sequence.SequenceAllocator.Counter;
import dev.muro.schema.sequence.SequenceAllocator.Fallback;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.SystemKeys;
import dev.muro.schema.store.Transactions;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The counters of sequences in the system group. Thread-safe; every method blocks. */
record SequenceCounters(KvClient client, NodeId self) {
  private static final Codec<Counter> COUNTER_CODEC = Codec.ofStored(Counter.class);

  /**
   * {@code size} values that one node has reserved while their counter had {@code epoch}.
   *
   * @param hasPredecessor false at the start of a counter or a cycle
   */
  record Block(long firstValue, long size, long increment, long epoch, boolean hasPredecessor) {
    static final Block NONE = new Block(0, 0, 0, -1, false);

    long getValue(long index) {
      return firstValue + index * increment;
    }
  }

  Block reserveBlock(SequenceDescriptor sequence, long maxSize) {
    try {
      return changeCounter(
          sequence,
          (counter, writer) -> {
            long firstValue = computeNextValue(sequence, counter);
            long size = 1 + Math.clamp(countSteps(sequence, firstValue), 0, maxSize - 1);
            Block block =
                new Block(
                    firstValue,
                    size,
                    sequence.increment(),
                    counter.epoch(),
                    counter.value() + sequence.increment() == firstValue);
            writer.accept(
                new Counter(
                    block.getValue(size - 1),
                    true,
                    counter.epoch(),
                    Stream.concat(counter.holders().stream(), Stream.of(self)).distinct().toList(),
                    findFallback(counter, sequence).isEmpty()
                        ? counter.fallbacks()
                        : replaceFallback(
                            counter.fallbacks(),
                            new Fallback(sequence, block.getValue(size - 1), false))));
            return block;
          });
    } catch (MuroException e) {
      // A reservation that applies later only leaves a gap.
      throw CatalogStore.toNotApplied(e, "the counter of sequence " + sequence.name());
    }
  }

  /** Starts a new epoch at {@code value}. Fails with 40003 if the outcome is unknown. */
  Counter setValue(SequenceDescriptor sequence, long value, boolean isCalled) {
    return changeCounter(
        sequence,
        (counter, writer) -> {
          Counter changed =
              new Counter(
                  value,
                  isCalled,
                  counter.epoch() + 1,
                  counter.holders(),
                  omitFallback(counter.fallbacks(), sequence).toList());
          writer.accept(changed);
          return changed;
        });
  }

  /**
   * Moves the counter back over those of {@code unusedBlocks} that no issued value follows.
   *
   * @param isCommitted whether no rollback can restore a definition before {@code sequence}
   */
  Counter releaseBlocks(
      SequenceDescriptor sequence, List<Block> unusedBlocks, boolean isCommitted) {
    try {
      return changeCounter(
          sequence,
          (counter, writer) -> {
            Map<Long, Block> blocksByLastValue = new HashMap<>();
            unusedBlocks.stream()
                .filter(block -> block.epoch() == counter.epoch())
                .forEach(block -> blocksByLastValue.put(block.getValue(block.size() - 1), block));
            long value = counter.value();
            boolean isCalled = counter.isCalled();
            for (Block block; isCalled && (block = blocksByLastValue.remove(value)) != null; ) {
              isCalled = block.hasPredecessor();
              value = block.getValue(isCalled ? -1 : 0);
            }
            Counter changed =
                new Counter(
                    value,
                    isCalled,
                    counter.epoch(),
                    counter.holders(),
                    replaceFallback(
                        isCommitted ? List.of() : counter.fallbacks(),
                        new Fallback(sequence, value, !isCalled)));
            writer.accept(changed);
            return changed;
          });
    } catch (MuroException e) {
      throw CatalogStore.toNotApplied(e, "the counter of sequence " + sequence.name());
    }
  }

  Counter readCounter(SequenceDescriptor sequence) {
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      return readCounter(sequence, snapshot);
    }
  }

  private static Counter readCounter(SequenceDescriptor sequence, KvReader reader) {
    Bytes key = SystemKeys.createCounterKey(sequence.counterId());
    Bytes stored =
        Futures.await(reader.read(List.of(new ReadRequest.Get(key)))).getFirst().getValue();
    return stored == null
        ? new Counter(sequence.firstValue(), false, 0, List.of(), List.of())
        : applyFallback(COUNTER_CODEC.decode(stored), sequence);
  }

  /**
   * Returns {@code counter} at the last value of {@code sequence}, if it was moved back from that.
   */
  private static Counter applyFallback(Counter counter, SequenceDescriptor sequence) {
    return findFallback(counter, sequence)
        .filter(
            own -> Long.compare(counter.value(), own.value()) != Long.signum(sequence.increment()))
        .map(
            own ->
                new Counter(
                    own.value(),
                    !own.isUnused() || (own.value() == counter.value() && counter.isCalled()),
                    counter.epoch(),
                    counter.holders(),
                    counter.fallbacks()))
        .orElse(counter);
  }

  private static Optional<Fallback> findFallback(Counter counter, SequenceDescriptor sequence) {
    return counter.fallbacks().stream()
        .filter(entry -> entry.definition().hasSameValuesAs(sequence))
        .findFirst();
  }

  private static List<Fallback> replaceFallback(List<Fallback> fallbacks, Fallback replacement) {
    return Stream.concat(omitFallback(fallbacks, replacement.definition()), Stream.of(replacement))
        .toList();
  }

  private static Stream<Fallback> omitFallback(
      List<Fallback> fallbacks, SequenceDescriptor sequence) {
    return fallbacks.stream().filter(entry -> !entry.definition().hasSameValuesAs(sequence));
  }

  private <T> T changeCounter(
      SequenceDescriptor sequence, BiFunction<Counter, Consumer<Counter>, T> change) {
    Bytes key = SystemKeys.createCounterKey(sequence.counterId());
    return Transactions.runWithRetries(
            client,
            KvClient.ANY_SCHEMA_VERSION,
            transaction ->
                change.apply(
                    readCounter(sequence, transaction::readForUpdate),
                    counter -> transaction.put(key, COUNTER_CODEC.encode(counter))))
        .value();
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

  static long getFirstBound(SequenceDescriptor sequence) {
    return sequence.increment() > 0 ? sequence.minValue() : sequence.maxValue();
  }

  /** Returns how often the increment can be added to {@code value} within the bounds. */
  static long countSteps(SequenceDescriptor sequence, long value) {
    return BigInteger.valueOf(sequence.increment() > 0 ? sequence.maxValue() : sequence.minValue())
        .subtract(BigInteger.valueOf(value))
        .divide(BigInteger.valueOf(sequence.increment()))
        .max(BigInteger.ZERO)
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValue();
  }
}
