package dev.muro.schema.sequence;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.Clock;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.Layout;
import dev.muro.schema.sequence.SequenceCounters.Block;
import dev.muro.schema.sequence.SequenceProtocol.Invalidation;
import dev.muro.schema.sequence.SequenceProtocol.NotLeader;
import dev.muro.schema.sequence.SequenceProtocol.Position;
import dev.muro.schema.sequence.SequenceProtocol.ReleaseLease;
import dev.muro.schema.sequence.SequenceProtocol.Released;
import dev.muro.schema.sequence.SequenceProtocol.Request;
import dev.muro.schema.sequence.SequenceProtocol.Response;
import dev.muro.schema.sequence.SequenceProtocol.TakeValues;
import dev.muro.schema.sequence.SequenceProtocol.UnusedBlocks;
import dev.muro.txn.api.KvClient;
import dev.muro.types.SequenceAccess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's sequence service. An ordered sequence is served by one {@link SequenceLeaseholder} in
 * the cluster, and a cached one from each node's {@link SequenceBlockCache}. Thread-safe.
 */
public final class SequenceAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(SequenceAllocator.class);

  /** One commit. Without a majority, a stopping node leaves its ceilings. */
  private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long INVALIDATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Several round trips. A failover of an ordered sequence can wait this long. */
  private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A counter outside the catalog may belong to a transaction that has not committed yet. */
  private static final long UNLISTED_COUNTER_RETENTION_NANOS = TimeUnit.HOURS.toNanos(1);

  /** Outlasts the lease of a node whose clock is 5% slower. */
  private static final long LEASE_EXPIRY_NANOS = SequenceBlockCache.LEASE_NANOS / 10 * 11;

  /**
   * The stored state of a sequence: {@code value} was reserved last if {@code isCalled}, and is the
   * next one otherwise.
   *
   * @param epoch rises with each {@code setval} and undone alteration, which void the earlier
   *     blocks
   * @param holders the nodes that have reserved a block
   * @param fallbacks for the definitions that a rollback of the last alterations can restore
   * @param lease if present, its holder issues the values up to {@code value}, which is the ceiling
   */
  record Counter(
      long value,
      boolean isCalled,
      @AddedField long epoch,
      @AddedField List<NodeId> holders,
      @AddedField List<Fallback> fallbacks,
      @AddedField @Nullable Lease lease) {
    boolean hasLease(long leaseId) {
      return lease != null && lease.id() == leaseId;
    }
  }

  /**
   * The right of {@code holder} to issue ordered values. Any other write of the counter ends it.
   */
  record Lease(NodeId holder, long id) {}

  /**
   * The last {@code value} of {@code definition}, or its next one if {@code isUnused}. Another
   * definition can move the counter back.
   *
   * @param transactionId a random identifier of the transaction that has replaced the definition; 0
   *     once that definition is used again
   */
  record Fallback(
      SequenceDescriptor definition,
      long value,
      @AddedField boolean isUnused,
      @AddedField long transactionId) {}

  private final SequenceCounters counters;
  private final Clock clock;
  private final Executor executor;
  private final EventLoop loop;
  private final Environment environment;
  private final ClusterTopology topology;
  private final Transport transport;
  private final GroupDirectory directory;
  private final Rpc<Request, Response> rpc;
  private final LeaseholderClient leaseholderClient;

  /** By counter. A cache of another descriptor is replaced. */
  private final Map<Long, SequenceBlockCache> caches = new ConcurrentHashMap<>();

  /** By counter: the ordered sequences that this node serves or has served. */
  private final Map<Long, SequenceLeaseholder> leaseholders = new ConcurrentHashMap<>();

  /** Creates an allocator whose reservations block threads of {@code executor}. */
  public SequenceAllocator(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      KvClient client,
      GroupDirectory directory,
      Executor executor) {
    this.counters =
        new SequenceCounters(client.withoutSampling(), environment.nodeId(), this::requestRelease);
    this.environment = environment;
    this.topology = topology;
    this.transport = transport;
    this.directory = directory;
    this.clock = environment.clock();
    this.executor = executor;
    this.loop = environment.loop();
    this.rpc =
        new Rpc<>(
            environment,
            transport,
            Service.SEQUENCES,
            Codec.of(Request.class),
            Codec.of(Response.class));
    this.leaseholderClient =
        new LeaseholderClient(environment, transport, rpc, directory, client, counters);
    rpc.serve((_, request) -> handleRequest(request));
  }

  /** Returns one statement's access to the catalog that {@code catalogs} supplies at each call. */
  public SequenceAccess createAccess(Supplier<Catalog> catalogs) {
    return createBulkAccess(catalogs, 1);
  }

  /**
   * As {@link #createAccess}, but fetches {@code fetchCount} ordered values at a time. The caller
   * must return the unused ones.
   */
  public StatementSequences createBulkAccess(Supplier<Catalog> catalogs, long fetchCount) {
    return new StatementSequences(this, leaseholderClient, catalogs, fetchCount);
  }

  /** Makes all later values of {@code sequence} follow {@code value}. Blocks, and is idempotent. */
  public void raiseCounter(SequenceDescriptor sequence, long value) {
    invalidateBlocks(sequence, counters.raiseValue(sequence, value));
  }

  /** Frees the memory of the counters that were dropped from {@code catalog} or restarted. */
  public void retainCounters(Catalog catalog) {
    Set<Long> counterIds =
        catalog.listObjects(SequenceDescriptor.class).stream()
            .map(SequenceDescriptor::counterId)
            .collect(Collectors.toSet());
    leaseholders
        .entrySet()
        .removeIf(
            entry ->
                !counterIds.contains(entry.getKey())
                    && entry.getValue().getIdleNanos() > UNLISTED_COUNTER_RETENTION_NANOS);
  }

  /**
   * Renews the leases of the idle blocks of the sequences in {@code catalog}, with one read per
   * group. It must run every few seconds, so that no value waits for another site.
   */
  public void renewLeases(Catalog catalog) {
    Layout layout = directory.getLayout();
    Map<GroupId, List<SequenceBlockCache>> cachesByGroup = new LinkedHashMap<>();
    for (SequenceDescriptor sequence : catalog.listObjects(SequenceDescriptor.class)) {
      SequenceBlockCache cache = caches.get(sequence.counterId());
      if (cache != null && cache.needsRenewal()) {
        cachesByGroup
            .computeIfAbsent(
                layout.locateKey(sequence.getCounterKey()).getGroupId(), _ -> new ArrayList<>())
            .add(cache);
      }
    }
    cachesByGroup.values().forEach(group -> executor.execute(() -> renewLeases(group)));
  }

  private void renewLeases(List<SequenceBlockCache> idleCaches) {
    long startNanos = clock.getMonotonicNanos();
    try {
      List<Counter> current =
          counters.readCounters(idleCaches.stream().map(SequenceBlockCache::getSequence).toList());
      for (int index = 0; index < current.size(); index++) {
        idleCaches.get(index).recordEpoch(current.get(index).epoch(), startNanos);
      }
    } catch (MuroException error) {
      LOG.debug("the leases of {} idle sequences were not renewed", idleCaches.size(), error);
    }
  }

  /**
   * Makes each sequence that {@code target} alters continue after its last issued value. Fails with
   * 22023 if that is out of its new bounds.
   *
   * @return the replaced definitions
   */
  public List<SequenceDescriptor> applyAlterations(
      Catalog committed, Catalog current, Catalog target, long transactionId) {
    List<SequenceDescriptor> replacedDefinitions = new ArrayList<>();
    for (SequenceDescriptor altered : target.listObjects(SequenceDescriptor.class)) {
      if (current
          .findSequence(altered.name())
          .filter(old -> old.counterId() == altered.counterId())
          .filter(old -> !old.hasSameValuesAs(altered) || old.cacheSize() != altered.cacheSize())
          .isPresent()) {
        SequenceDescriptor replaced = current.getSequence(altered.name());
        continueFromLastValue(
            altered,
            replaced,
            committed.findSequence(altered.name()).filter(replaced::hasSameValuesAs).isPresent(),
            transactionId);
        replacedDefinitions.add(replaced);
      }
    }
    return replacedDefinitions;
  }

  /**
   * Discards the values that the transaction {@code transactionId} has taken or set since it
   * altered {@code restored}. Blocks. A failure only leaves a gap.
   */
  public void undoAlteration(SequenceDescriptor restored, Catalog committed, long transactionId) {
    try {
      counters.undoAlteration(
          restored,
          committed.listObjects(SequenceDescriptor.class).stream()
              .filter(sequence -> sequence.counterId() == restored.counterId())
              .findFirst()
              .orElse(null),
          transactionId);
    } catch (MuroException error) {
      LOG.debug("sequence {} keeps the values of an undone transaction", restored.name(), error);
    }
  }

  /** Lets the sequences that this stopping node serves continue without a gap. Blocks. */
  public void storePositions() {
    CompletableFuture.allOf(
            leaseholders.values().stream()
                .map(
                    holder ->
                        CompletableFuture.runAsync(
                            holder::storePosition, Thread::startVirtualThread))
                .toArray(CompletableFuture[]::new))
        .orTimeout(STOP_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
        .exceptionally(_ -> null)
        .join();
  }

  SequenceBlockCache getBlockCache(SequenceDescriptor sequence, Catalog catalog) {
    SequenceBlockCache cache = caches.get(sequence.counterId());
    if (cache != null && cache.isUsableFor(sequence)) {
      return cache;
    }
    caches
        .values()
        .removeIf(
            other ->
                other.getSequence().name().equals(sequence.name())
                    && other.getSequence().counterId() != sequence.counterId());
    return caches.compute(
        sequence.counterId(),
        (_, current) ->
            current != null && current.isUsableFor(sequence)
                ? current
                : new SequenceBlockCache(sequence, catalog, counters, clock, executor));
  }

  Map.Entry<Long, Boolean> readPosition(SequenceDescriptor sequence) {
    Counter counter = counters.endLease(sequence);
    return Map.entry(counter.value(), counter.isCalled());
  }

  void setCounter(
      SequenceDescriptor sequence,
      long catalogVersion,
      long value,
      boolean isCalled,
      Set<Bytes> fenceKeys) {
    checkBounds(sequence, value, SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "setval: value");
    invalidateBlocks(
        sequence, counters.setValue(sequence, catalogVersion, value, isCalled, fenceKeys));
  }

  private CompletableFuture<Response> handleRequest(Request request) {
    return switch (request) {
      case TakeValues take -> serveValues(take);
      case ReleaseLease(long counterId, long leaseId) -> {
        SequenceLeaseholder holder = leaseholders.get(counterId);
        yield CompletableFuture.completedFuture(
            new Released(holder == null ? null : holder.releaseLease(leaseId)));
      }
      case Invalidation invalidation -> {
        SequenceBlockCache cache = caches.get(invalidation.counterId());
        if (cache != null && invalidation.epoch() != null) {
          cache.raiseEpoch(invalidation.epoch());
        }
        yield cache == null || invalidation.epoch() != null
            ? CompletableFuture.completedFuture(new UnusedBlocks(List.of()))
            : cache.releaseBlocks().thenApplyAsync(UnusedBlocks::new, loop);
      }
    };
  }

  private CompletableFuture<Response> serveValues(TakeValues request) {
    Bytes key = request.sequence().getCounterKey();
    BooleanSupplier isLeader =
        () -> directory.getLayout().locateKey(key).leader().equals(environment.nodeId());
    if (!isLeader.getAsBoolean()) {
      return CompletableFuture.completedFuture(new NotLeader(directory.getLayout().locateKey(key)));
    }
    return leaseholders
        .computeIfAbsent(
            request.sequence().counterId(),
            _ ->
                new SequenceLeaseholder(
                    counters, clock, executor, isLeader, environment.random().nextLong()))
        .submitRequest(request);
  }

  private @Nullable Position requestRelease(long counterId, Lease lease) {
    if (!transport.isReachable(lease.holder())) {
      return null;
    }
    return Futures.await(
            rpc.call(
                    lease.holder(),
                    new ReleaseLease(counterId, lease.id()),
                    TrafficClass.FOREGROUND,
                    RELEASE_TIMEOUT_NANOS)
                .exceptionally(_ -> new Released(null))
                .thenApply(Released.class::cast))
        .position();
  }

  /** Returns once no node issues values from a block that precedes the epoch of {@code counter}. */
  private void invalidateBlocks(SequenceDescriptor sequence, Counter counter) {
    List<NodeId> holders = listHolders(counter);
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
      SequenceDescriptor sequence,
      SequenceDescriptor replaced,
      boolean isCommitted,
      long transactionId) {
    List<Block> unusedBlocks =
        Futures.await(
                discardBlocks(
                    new Invalidation(sequence.counterId(), null),
                    listHolders(counters.readCounter(sequence))))
            .stream()
            .flatMap(answer -> answer.blocks().stream())
            .toList();
    checkBounds(
        sequence,
        counters.releaseBlocks(replaced, unusedBlocks, isCommitted, transactionId).value(),
        SqlState.INVALID_PARAMETER_VALUE,
        "current value");
  }

  /** Omits the removed members, which have stopped or have been cut off for longer than a lease. */
  private List<NodeId> listHolders(Counter counter) {
    return counter.holders().stream().filter(node -> !topology.isRemoved(node)).toList();
  }

  /** Asks {@code holders} to discard their blocks, and returns the answers that arrive in time. */
  private CompletableFuture<List<UnusedBlocks>> discardBlocks(
      Invalidation request, List<NodeId> holders) {
    return Futures.collectAll(
            holders.stream()
                .map(
                    node ->
                        rpc.call(node, request, TrafficClass.QUERY, INVALIDATION_TIMEOUT_NANOS)
                            .handle((answer, _) -> Optional.ofNullable((UnusedBlocks) answer)))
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
