package dev.muro.schema.sequence;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.AddedField;
import dev.muro.common.CancellationScope;
import dev.muro.common.Clock;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.schema.sequence.SequenceCounters.Block;
import dev.muro.txn.api.KvClient;
import dev.muro.types.AttemptAccess;
import dev.muro.types.SequenceAccess;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the values of sequences from blocks that this node has reserved in the system group. The
 * next block is reserved in the background, so only a node's first value waits for that group.
 * Thread-safe.
 */
public final class SequenceAllocator {
  private static final long INVALIDATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Outlasts the lease of a node whose clock is 5% slower. */
  private static final long LEASE_EXPIRY_NANOS = SequenceBlockCache.LEASE_NANOS / 10 * 11;

  /**
   * The stored state of a sequence: {@code value} was reserved last if {@code isCalled}, and is the
   * next one otherwise.
   *
   * @param epoch the number of calls of {@code setval}, each of which voids the earlier blocks
   * @param holders the nodes that have reserved a block
   * @param fallbacks for the definitions that a rollback of the last alterations can restore
   */
  record Counter(
      long value,
      boolean isCalled,
      @AddedField long epoch,
      @AddedField List<NodeId> holders,
      @AddedField List<Fallback> fallbacks) {}

  /**
   * The last {@code value} of {@code definition}, or its next one if {@code isUnused}. Another
   * definition can move the counter back.
   */
  record Fallback(SequenceDescriptor definition, long value, @AddedField boolean isUnused) {}

  /** Asks a node to discard its blocks from before {@code epoch}, or all if that is null. */
  record Invalidation(long counterId, @Nullable Long epoch) {}

  /** The answer to an {@link Invalidation}. */
  record UnusedBlocks(List<Block> blocks) {}

  private final SequenceCounters counters;
  private final Clock clock;
  private final Executor executor;
  private final EventLoop loop;
  private final Rpc<Invalidation, UnusedBlocks> rpc;

  /** By counter. A cache of another descriptor is replaced. */
  private final Map<Long, SequenceBlockCache> caches = new ConcurrentHashMap<>();

  /** Creates an allocator whose reservations block threads of {@code executor}. */
  public SequenceAllocator(
      Environment environment, Transport transport, KvClient client, Executor executor) {

    this.counters = new SequenceCounters(client.withoutSampling(), environment.nodeId());
    this.clock = environment.clock();
    this.executor = executor;
    this.loop = environment.loop();
    this.rpc =
        new Rpc<>(
            environment,
            transport,
            Service.SEQUENCES,
            Codec.of(Invalidation.class),
            Codec.of(UnusedBlocks.class));
    rpc.serve(
        (_, request) -> {
          SequenceBlockCache cache = caches.get(request.counterId());
          if (cache != null && request.epoch() != null) {
            cache.raiseEpoch(request.epoch());
          }
          return cache == null || request.epoch() != null
              ? CompletableFuture.completedFuture(new UnusedBlocks(List.of()))
              : cache.releaseBlocks().thenApplyAsync(UnusedBlocks::new, loop);
        });
  }

  /** Returns the sequences of the catalog that {@code catalogs} supplies at each call. */
  public SequenceAccess createAccess(Supplier<Catalog> catalogs) {
    return new SequenceAccess() {
      @Override
      public long getNextValue(String sequenceName, @Nullable AttemptAccess attempt) {
        Catalog catalog = catalogs.get();
        SequenceDescriptor sequence = catalog.getSequence(sequenceName);
        SequenceBlockCache cache = caches.get(sequence.counterId());
        if (cache == null || !cache.isUsableFor(sequence, catalog)) {
          caches
              .values()
              .removeIf(
                  other ->
                      other.getSequence().name().equals(sequenceName)
                          && other.getSequence().counterId() != sequence.counterId());
          cache =
              caches.compute(
                  sequence.counterId(),
                  (_, current) ->
                      current != null && current.isUsableFor(sequence, catalog)
                          ? current
                          : new SequenceBlockCache(sequence, catalog, counters, clock, executor));
        }
        return cache.takeValue(attempt);
      }

      @Override
      public long getSequenceId(String sequenceName) {
        return catalogs.get().getSequence(sequenceName).getId();
      }

      @Override
      public boolean containsSequence(long sequenceId) {
        return catalogs.get().listObjects(SequenceDescriptor.class).stream()
            .anyMatch(sequence -> sequence.getId() == sequenceId);
      }

      @Override
      public void setValue(String sequenceName, long value, boolean isCalled) {
        setCounter(catalogs.get().getSequence(sequenceName), value, isCalled);
      }

      @Override
      public @Nullable String findOwnedSequence(String tableName, String columnName) {
        Catalog catalog = catalogs.get();
        LongNames names = new LongNames(catalog);
        String table = names.resolveIdentifier(tableName);
        return catalog
            .findOwnedSequence(
                table, catalog.getTable(table).getColumnIndex(names.resolveIdentifier(columnName)))
            .map(SequenceDescriptor::name)
            .orElse(null);
      }
    };
  }

  /**
   * Makes each sequence that {@code target} alters continue after its last issued value. Fails with
   * 22023 if that is out of its new bounds.
   */
  public void applyAlterations(Catalog committed, Catalog current, Catalog target) {
    for (SequenceDescriptor altered : target.listObjects(SequenceDescriptor.class)) {
      if (current
          .findSequence(altered.name())
          .filter(old -> old.counterId() == altered.counterId() && !old.hasSameValuesAs(altered))
          .isPresent()) {
        SequenceDescriptor replaced = current.getSequence(altered.name());
        continueFromLastValue(
            altered,
            replaced,
            committed.findSequence(altered.name()).filter(replaced::hasSameValuesAs).isPresent());
      }
    }
  }

  private void setCounter(SequenceDescriptor sequence, long value, boolean isCalled) {
    checkBounds(sequence, value, SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "setval: value");
    Counter counter = counters.setValue(sequence, value, isCalled);
    List<NodeId> holders = counter.holders();
    long expiryNanos = clock.getMonotonicNanos() + LEASE_EXPIRY_NANOS;
    CompletableFuture<List<UnusedBlocks>> answers =
        discardBlocks(new Invalidation(sequence.counterId(), counter.epoch()), holders);
    CancellationScope.runUncancellable(() -> Futures.await(answers));
    if (answers.join().size() < holders.size()) {
      CompletableFuture<Void> expiry = new CompletableFuture<>();
      loop.schedule(
          Math.max(0, expiryNanos - clock.getMonotonicNanos()), () -> expiry.complete(null));
      try {
        Futures.await(expiry);
      } catch (MuroException cancellation) {
        throw new MuroException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            cancellation.getMessage()
                + "; sequence "
                + sequence.name()
                + " is set, but an unreachable node may still issue earlier values",
            cancellation);
      }
    }
  }

  private void continueFromLastValue(
      SequenceDescriptor sequence, SequenceDescriptor replaced, boolean isCommitted) {
    List<Block> unusedBlocks =
        Futures.await(
                discardBlocks(
                    new Invalidation(sequence.counterId(), null),
                    counters.readCounter(sequence).holders()))
            .stream()
            .flatMap(answer -> answer.blocks().stream())
            .toList();
    checkBounds(
        sequence,
        counters.releaseBlocks(replaced, unusedBlocks, isCommitted).value(),
        SqlState.INVALID_PARAMETER_VALUE,
        "current value");
  }

  /** Asks {@code holders} to discard their blocks, and returns the answers that arrive in time. */
  private CompletableFuture<List<UnusedBlocks>> discardBlocks(
      Invalidation request, List<NodeId> holders) {
    return Futures.collectAll(
            holders.stream()
                .map(
                    node ->
                        rpc.call(node, request, TrafficClass.QUERY, INVALIDATION_TIMEOUT_NANOS)
                            .handle((answer, _) -> Optional.ofNullable(answer)))
                .toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  private static void checkBounds(
      SequenceDescriptor sequence, long value, SqlState sqlState, String subject) {
    if (value < sequence.minValue() || value > sequence.maxValue()) {
      throw new MuroException(
          sqlState,
          "%s %d is out of bounds for sequence \"%s\" (%d..%d)"
              .formatted(
                  subject, value, sequence.name(), sequence.minValue(), sequence.maxValue()));
    }
  }
}
