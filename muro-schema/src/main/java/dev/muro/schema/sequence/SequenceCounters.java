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
import dev.muro.schema.sequence.SequenceAllocator.Lease;
import dev.muro.schema.sequence.SequenceProtocol.Position;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.Transactions;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stored counters of sequences. Thread-safe; every method blocks. */
record SequenceCounters(KvClient client, NodeId self, LeaseReleaser releaser) {
  static final Codec<Counter> COUNTER_CODEC = Codec.ofStored(Counter.class);

  /** Asks the holder of a lease to end it. */
  @FunctionalInterface
  interface LeaseReleaser {
    /** Returns the final position of {@code lease}, or null if its holder does not report it. */
    @Nullable Position releaseLease(long counterId, Lease lease);
  }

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
    return changeUnleasedCounter(
        sequence,
        (counter, writer) -> {
          long firstValue =
              computeNextValue(new Position(sequence, counter.value(), counter.isCalled()));
          long size = 1 + Math.clamp(countSteps(sequence, firstValue), 0, maxSize - 1);
          Block block =
              new Block(
                  firstValue,
                  size,
                  sequence.increment(),
                  counter.epoch(),
                  counter.value() + sequence.increment() == firstValue);
          Position end = new Position(sequence, block.getValue(size - 1), true);
          writer.accept(
              new Counter(
                  end.value(),
                  true,
                  counter.epoch(),
                  Stream.concat(counter.holders().stream(), Stream.of(self)).distinct().toList(),
                  updateFallback(counter, end),
                  null));
          return block;
        });
  }

  /**
   * Gives this node the lease, with {@code valueCount} reserved values.
   *
   * @param rangeFactory creates the range that follows a position, once for each attempt
   */
  LeasedRange acquireLease(
      SequenceDescriptor sequence, long valueCount, Function<Position, LeasedRange> rangeFactory) {
    LeasedRange acquired =
        changeUnleasedCounter(
            sequence,
            (counter, writer) -> {
              LeasedRange range =
                  rangeFactory.apply(new Position(sequence, counter.value(), counter.isCalled()));
              writer.accept(setCeiling(counter, range, range.computeReservedCount(valueCount)));
              return range;
            });
    acquired.setReservedCount(acquired.computeReservedCount(valueCount));
    return acquired;
  }

  /**
   * Reserves {@code reservedCount} values for {@code range}, or releases it if its lease has ended.
   */
  void raiseCeiling(LeasedRange range, long reservedCount) {
    boolean isRaised =
        changeReservation(
            range.getSequence(),
            (counter, writer) -> {
              if (!counter.hasLease(range.getLeaseId())) {
                return false;
              }
              writer.accept(setCeiling(counter, range, reservedCount));
              return true;
            });
    if (isRaised) {
      range.setReservedCount(reservedCount);
    } else {
      range.releaseLease();
    }
  }

  /**
   * Starts a new epoch at {@code value}. Fails with 40003 if the outcome is unknown, and with 40001
   * if one of {@code fenceKeys} is absent.
   */
  Counter setValue(
      SequenceDescriptor sequence,
      long catalogVersion,
      long value,
      boolean isCalled,
      Set<Bytes> fenceKeys) {
    return changeCounter(
        sequence,
        catalogVersion,
        fenceKeys,
        (counter, writer) -> startEpoch(counter, new Position(sequence, value, isCalled), writer));
  }

  /** Starts a new epoch after {@code value} or the counter's own value, whichever is further. */
  Counter raiseValue(SequenceDescriptor sequence, long value) {
    return changeUnleasedCounter(
        sequence,
        (counter, writer) ->
            startEpoch(
                counter,
                Long.compare(counter.value(), value) == Long.signum(sequence.increment())
                    ? new Position(sequence, counter.value(), counter.isCalled())
                    : new Position(
                        sequence,
                        Math.clamp(value, sequence.minValue(), sequence.maxValue()),
                        true),
                writer));
  }

  private static Counter startEpoch(Counter counter, Position position, Consumer<Counter> writer) {
    Counter changed =
        new Counter(
            position.value(),
            position.isCalled(),
            counter.epoch() + 1,
            counter.holders(),
            updateFallback(counter, position),
            null);
    writer.accept(changed);
    return changed;
  }

  /**
   * Moves the counter back over those of {@code unusedBlocks} that no issued value follows.
   *
   * @param isCommitted whether no rollback can restore a definition before {@code sequence}
   * @param transactionId see {@link Fallback#transactionId}
   */
  Counter releaseBlocks(
      SequenceDescriptor sequence,
      List<Block> unusedBlocks,
      boolean isCommitted,
      long transactionId) {
    return changeUnleasedCounter(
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
                      new Fallback(sequence, value, !isCalled, transactionId)),
                  null);
          writer.accept(changed);
          return changed;
        });
  }

  /**
   * Moves the counter to the last value of {@code restored}, after the rollback of its alteration
   * in {@code transactionId}. It does nothing if another transaction has used or altered the
   * sequence since its first alteration. A new epoch voids the transaction's blocks, whose values
   * can be reserved again.
   *
   * @param committed the definition that other transactions have for this counter, if any
   */
  void undoAlteration(
      SequenceDescriptor restored, @Nullable SequenceDescriptor committed, long transactionId) {
    changeUnleasedCounter(
        restored,
        (counter, writer) -> {
          Position position =
              findFallback(counter, committed == null ? restored : committed)
                  .filter(fallback -> fallback.transactionId() == transactionId)
                  .flatMap(_ -> findFallback(counter, restored))
                  .filter(fallback -> fallback.transactionId() == transactionId)
                  .map(fallback -> new Position(restored, fallback.value(), !fallback.isUnused()))
                  .orElse(null);
          writer.accept(
              position == null
                  ? removeLease(counter)
                  : new Counter(
                      position.value(),
                      position.isCalled(),
                      counter.epoch() + 1,
                      counter.holders(),
                      updateFallback(counter, position),
                      null));
          return true;
        });
  }

  /** Replaces the ceiling of a lease that was released at {@code position}, if it still applies. */
  void storePosition(long leaseId, Position position) {
    changeReservation(
        position.definition(),
        (counter, writer) -> {
          if (counter.hasLease(leaseId)) {
            writer.accept(moveCounter(counter, position, null));
          }
          return true;
        });
  }

  private static Counter removeLease(Counter counter) {
    return new Counter(
        counter.value(),
        counter.isCalled(),
        counter.epoch(),
        counter.holders(),
        counter.fallbacks(),
        null);
  }

  /** Returns the counter with every change that was acknowledged before this call. */
  Counter readCounter(SequenceDescriptor sequence) {
    return readCounter(sequence, KvClient.ANY_SCHEMA_VERSION);
  }

  /** As above, but fails with 40001 if the counter is fenced above {@code catalogVersion}. */
  Counter readCounter(SequenceDescriptor sequence, long catalogVersion) {
    return decodeCounter(sequence, readValue(sequence.getCounterKey(), catalogVersion));
  }

  /** Reads the counters of {@code sequences} in one round. */
  List<Counter> readCounters(List<SequenceDescriptor> sequences) {
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      List<ReadResult> results =
          Futures.await(
              snapshot.read(
                  sequences.stream()
                      .<ReadRequest>map(sequence -> new ReadRequest.Get(sequence.getCounterKey()))
                      .toList()));
      return IntStream.range(0, sequences.size())
          .mapToObj(index -> decodeCounter(sequences.get(index), results.get(index).getValue()))
          .toList();
    }
  }

  private @Nullable Bytes readValue(Bytes key, long catalogVersion) {
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(catalogVersion)) {
      return readValue(key, snapshot);
    }
  }

  private static @Nullable Bytes readValue(Bytes key, KvReader reader) {
    return Futures.await(reader.read(List.of(new ReadRequest.Get(key)))).getFirst().getValue();
  }

  /**
   * A counter that was never written continues after all blocks that stored formats 1 to 3 reserved
   * in the system group. No running node holds one of those.
   */
  private Counter decodeCounter(SequenceDescriptor sequence, @Nullable Bytes stored) {
    if (stored != null) {
      return COUNTER_CODEC.decode(stored);
    }
    Bytes legacyValue =
        readValue(
            SystemKeys.createLegacyCounterKey(sequence.counterId()), KvClient.ANY_SCHEMA_VERSION);
    if (legacyValue == null) {
      return new Counter(sequence.firstValue(), false, 0, List.of(), List.of(), null);
    }
    Counter legacy = COUNTER_CODEC.decode(legacyValue);
    return new Counter(
        legacy.value(), legacy.isCalled(), legacy.epoch(), List.of(), legacy.fallbacks(), null);
  }

  private Counter setCeiling(Counter counter, LeasedRange range, long reservedCount) {
    return moveCounter(
        counter,
        new Position(range.getSequence(), range.getValue(reservedCount - 1), true),
        new Lease(self, range.getLeaseId()));
  }

  private static Counter moveCounter(Counter counter, Position position, @Nullable Lease lease) {
    return new Counter(
        position.value(),
        position.isCalled(),
        counter.epoch(),
        counter.holders(),
        updateFallback(counter, position),
        lease);
  }

  /** Returns the fallbacks of {@code counter}, with that of the position's definition updated. */
  private static List<Fallback> updateFallback(Counter counter, Position position) {
    return findFallback(counter, position.definition())
        .map(
            _ ->
                replaceFallback(
                    counter.fallbacks(),
                    new Fallback(position.definition(), position.value(), !position.isCalled(), 0)))
        .orElse(counter.fallbacks());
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
                    counter.fallbacks(),
                    counter.lease()))
        .orElse(counter);
  }

  private static Optional<Fallback> findFallback(Counter counter, SequenceDescriptor sequence) {
    return counter.fallbacks().stream()
        .filter(entry -> entry.definition().hasSameValuesAs(sequence))
        .findFirst();
  }

  private static List<Fallback> replaceFallback(List<Fallback> fallbacks, Fallback replacement) {
    return Stream.concat(
            fallbacks.stream()
                .filter(entry -> !entry.definition().hasSameValuesAs(replacement.definition())),
            Stream.of(replacement))
        .toList();
  }

  /** Returns the counter at its exact position, which only the end of its lease reveals. */
  Counter endLease(SequenceDescriptor sequence) {
    return changeUnleasedCounter(
        sequence,
        (counter, writer) -> {
          writer.accept(removeLease(counter));
          return counter;
        });
  }

  /**
   * Applies {@code change} to the counter at the final position of its lease, or at the ceiling if
   * the holder does not answer. {@code change} must replace or remove the lease.
   */
  private <T> T changeUnleasedCounter(
      SequenceDescriptor sequence, BiFunction<Counter, Consumer<Counter>, T> change) {
    return changeReservation(
        sequence,
        (counter, writer) -> {
          Position position =
              counter.lease() == null
                  ? null
                  : releaser.releaseLease(sequence.counterId(), counter.lease());
          return change.apply(
              applyFallback(
                  position == null ? counter : moveCounter(counter, position, null), sequence),
              writer);
        });
  }

  /** As {@link #changeCounter}, but an unknown outcome is 57P03, since it can only leave a gap. */
  private <T> T changeReservation(
      SequenceDescriptor sequence, BiFunction<Counter, Consumer<Counter>, T> change) {
    try {
      return changeCounter(sequence, KvClient.ANY_SCHEMA_VERSION, change);
    } catch (MuroException e) {
      throw CatalogStore.toNotApplied(e, "the counter of sequence " + sequence.name());
    }
  }

  private <T> T changeCounter(
      SequenceDescriptor sequence,
      long catalogVersion,
      BiFunction<Counter, Consumer<Counter>, T> change) {
    return changeCounter(sequence, catalogVersion, Set.of(), change);
  }

  private <T> T changeCounter(
      SequenceDescriptor sequence,
      long catalogVersion,
      Set<Bytes> fenceKeys,
      BiFunction<Counter, Consumer<Counter>, T> change) {
    Bytes key = sequence.getCounterKey();
    return Transactions.runWithRetries(
            client,
            catalogVersion,
            transaction -> {
              fenceKeys.forEach(transaction::requirePresent);
              return change.apply(
                  decodeCounter(sequence, readValue(key, transaction::readForUpdate)),
                  counter -> transaction.put(key, COUNTER_CODEC.encode(counter)));
            })
        .value();
  }

  /** Returns the value after {@code position}, or fails with 2200H. */
  static long computeNextValue(Position position) {
    SequenceDescriptor sequence = position.definition();
    if (!position.isCalled()) {
      return position.value();
    }
    if (countSteps(sequence, position.value()) > 0) {
      return Math.clamp(
          position.value() + sequence.increment(), sequence.minValue(), sequence.maxValue());
    }
    if (!sequence.cycles()) {
      throw createLimitError(sequence);
    }
    return getFirstBound(sequence);
  }

  static MuroException createLimitError(SequenceDescriptor sequence) {
    return new MuroException(
        SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
        "nextval: reached %s value of sequence \"%s\""
            .formatted(sequence.increment() > 0 ? "maximum" : "minimum", sequence.name()));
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
