package dev.muro.txn.server.mirror;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.resource.Event;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.storage.Store;
import dev.muro.storage.cache.CacheChunk;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.MirrorBatch;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.commit.PendingKeys;
import dev.muro.txn.server.read.CacheTarget;
import dev.muro.txn.server.read.DirectRead;
import dev.muro.txn.server.read.DirectReadPermit;
import dev.muro.txn.server.read.DirectReads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the rows and short scans of a group whose lease another node of the site holds. That
 * node's {@link MirrorFeeds} keep it coherent, so a {@link DirectRead} can run against it under a
 * lease. Only the node loop changes it, in the order of the batches.
 */
public final class Mirror implements CacheTarget {

  private static final int MAX_QUEUED_MISS_COUNT = 256;

  /** Approximate CPU time of both nodes; see journal/mirrors.md. */
  private static final long CALL_COST_NANOS = 60_000;

  private static final long BATCH_COST_NANOS = 60_000;
  private static final long STORE_READ_COST_NANOS = 15_000;
  private static final long KEY_COST_NANOS = 3_000;

  private final NodeServices node;
  private final GroupId groupId;
  private final NodeId source;
  private final long id;

  /** Whether it has started before its source led the group. */
  private final boolean isStandby;

  private final Store store;
  private final DirectReads permits;
  private final PendingKeys pendingKeys = new PendingKeys();
  private final Map<Long, MirrorBatch.PendingWrite> pendingWritesById = new HashMap<>();
  private final Queue<ReadRequest> misses = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedMissCount = new AtomicInteger();
  private final LongAdder readCount = new LongAdder();
  private final LongAdder roundCount = new LongAdder();

  private RowCache cache;
  private DirectReadPermit permit;
  private MirrorBatch.@Nullable Scope scope;
  private long receivedCount;
  private long costNanos;
  private @Nullable Span unsentLoad;
  private @Nullable TailShape unsentTailShape;
  private @Nullable Consumer<@Nullable CacheChunk> loadCallback;
  private boolean isClosed;

  Mirror(
      NodeServices node,
      GroupId groupId,
      NodeId source,
      long id,
      boolean isStandby,
      Store store,
      DirectReads permits) {
    this.node = node;
    this.groupId = groupId;
    this.source = source;
    this.id = id;
    this.isStandby = isStandby;
    this.store = store;
    this.permits = permits;
    cache = store.createRemoteCache();
    permit = new DirectReadPermit(permits, pendingKeys, this);
    permits.getCacheLoads().addTarget(this);
  }

  /** Counts a round that was admitted here, and queues its reads if they missed. Thread-safe. */
  public void recordRound(List<ReadRequest> reads, boolean isMiss) {
    node.getControls().metrics().countEvent(isMiss ? Event.MIRROR_MISSES : Event.MIRROR_HITS);
    roundCount.increment();
    if (!isMiss) {
      readCount.increment();
      return;
    }
    for (ReadRequest read : reads) {
      ReadRequest cacheable = limitToCacheable(read);
      if (cacheable != null && queuedMissCount.get() < MAX_QUEUED_MISS_COUNT) {
        queuedMissCount.incrementAndGet();
        misses.add(cacheable);
      }
    }
  }

  /** Returns {@code read} within the limits of a cached result, or null if none can serve it. */
  private static @Nullable ReadRequest limitToCacheable(ReadRequest read) {
    if (!(read instanceof ReadRequest.Scan scan)) {
      return read;
    }
    int maxRows = Math.min(scan.maxRows(), RowCache.MAX_SCAN_ENTRY_COUNT);
    return scan.span().end().equals(scan.span().start().prefixEnd())
        ? new ReadRequest.Scan(
                scan.span(), scan.reverse(), maxRows, scan.maxBytes(), scan.rowKeySpaceId())
            .withTail(scan.tail())
        : null;
  }

  @Override
  public RowCache getCache() {
    return cache;
  }

  @Override
  public int getMissCost() {
    return (int) (CALL_COST_NANOS / STORE_READ_COST_NANOS);
  }

  @Override
  public @Nullable GroupDescriptor findGroup(Bytes userKey) {
    GroupRoute route = isStandby ? node.getLayout().findGroup(groupId) : null;
    if (scope == null && route != null) {
      return route.descriptor();
    }
    return scope == null ? null : scope.descriptor();
  }

  @Override
  public void readChunk(
      Span range, @Nullable TailShape tailShape, Consumer<@Nullable CacheChunk> callback) {
    unsentLoad = range;
    unsentTailShape = tailShape;
    loadCallback = callback;
  }

  private void finishLoad(@Nullable CacheChunk chunk) {
    Consumer<@Nullable CacheChunk> callback = loadCallback;
    loadCallback = null;
    if (callback != null) {
      callback.accept(chunk);
    }
  }

  /** Returns the CPU time that was saved since the last call, over the time that was spent. */
  double takeSavingRatio() {
    double ratio = (double) readCount.sumThenReset() * CALL_COST_NANOS / Math.max(1, costNanos);
    costNanos = 0;
    return ratio;
  }

  /** Returns the rounds since the last call, hits and misses alike. */
  long takeRoundCount() {
    return roundCount.sumThenReset();
  }

  NodeId getSource() {
    return source;
  }

  boolean isStandby() {
    return isStandby;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Stops serving at once. The source waits for the lease to expire unless it is told. */
  void close() {
    if (!isClosed) {
      isClosed = true;
      permit.revokeTerms();
      permits.getCacheLoads().removeTarget(this);
      finishLoad(null);
      node.sendNotification(source, new Request.CloseMirror(groupId, id));
    }
  }

  /** Polls the source until the mirror is closed. A batch that may have been lost closes it. */
  void sendPoll() {
    List<ReadRequest> reads = new ArrayList<>(0);
    for (ReadRequest read; (read = misses.poll()) != null; ) {
      reads.add(read);
    }
    queuedMissCount.addAndGet(-reads.size());
    Span load = unsentLoad;
    unsentLoad = null;
    long sentNanos = node.getMonotonicNanos();
    node.sendRequest(
        source,
        new Request.PollMirror(
            groupId,
            id,
            receivedCount,
            reads,
            load,
            load == null ? null : unsentTailShape,
            isStandby),
        response -> {
          if (!isClosed && response instanceof Response.Mirrored(MirrorBatch batch)) {
            receivedCount++;
            applyBatch(batch, sentNanos);
            sendPoll();
          } else {
            close();
          }
        });
  }

  private void applyBatch(MirrorBatch batch, long sentNanos) {
    if (batch.clearsCache()) {
      permit.revokeTerms();
      permits.getCacheLoads().removeTarget(this);
      cache = store.createRemoteCache();
      permits.getCacheLoads().addTarget(this);
      permit = new DirectReadPermit(permits, pendingKeys, this);
    }
    for (MirrorBatch.PendingWrite write : batch.addedWrites()) {
      pendingWritesById.put(write.id(), write);
      pendingKeys.addWrite(write);
    }
    Map<Bytes, Bytes> versionsByKey = LinkedHashMap.newLinkedHashMap(batch.versions().size());
    batch.versions().forEach(version -> versionsByKey.put(version.key(), version.value()));
    cache.recordWrites(versionsByKey);
    scope = batch.scope() == null ? scope : batch.scope();
    renewLease(batch.lease(), sentNanos);
    for (Long writeId : batch.removedWriteIds()) {
      pendingKeys.removeWrite(Objects.requireNonNull(pendingWritesById.remove(writeId)));
    }
    // After the lease, whose minTimestamp covers the deletions that were collected before them.
    batch.entries().forEach(cache::putEntry);
    if (batch.load() != null) {
      finishLoad(batch.load().chunk());
    }
    costNanos +=
        BATCH_COST_NANOS + KEY_COST_NANOS * (batch.versions().size() + batch.entries().size());
  }

  private void renewLease(MirrorBatch.@Nullable Lease lease, long sentNanos) {
    DirectReadPermit.Terms previous = permit.getTerms();
    // A read that was admitted between two leases may have missed a pending write.
    if (lease == null || (previous != null && !previous.lease().getAsBoolean())) {
      permit.revokeTerms();
    }
    if (lease != null) {
      MirrorBatch.Scope covered = Objects.requireNonNull(scope, "the first lease has no scope");
      permit.publishTerms(
          covered.descriptor(),
          covered.fences(),
          lease.minTimestamp(),
          lease.readTimestamp(),
          lease.maxTimestamp(),
          () ->
              node.getMonotonicUpperBoundNanos(sentNanos)
                  < sentNanos + Timeouts.MIRROR_LEASE_NANOS);
    }
  }
}
