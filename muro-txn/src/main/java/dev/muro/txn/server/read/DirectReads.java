package dev.muro.txn.server.read;

import dev.muro.common.EventLoop;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.common.resource.Event;
import dev.muro.storage.Store;
import dev.muro.storage.StoreReader;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.clock.HybridClock;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.NodeServices;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's permits by key, and the reads that run under them. */
public final class DirectReads {
  /** Keys that {@code permit} covered in {@code epoch}. */
  record PermittedSpan(Span span, DirectReadPermit permit, long epoch) {
    /** Returns the present terms, or null if the epoch is over. */
    DirectReadPermit.@Nullable Terms findTerms() {
      DirectReadPermit.Terms terms = permit.getTerms();
      return terms != null && terms.epoch() == epoch ? terms : null;
    }

    boolean containsRange(KeyRange range) {
      return range.end() == null
          ? span.contains(range.start())
          : span.start().compareTo(range.start()) <= 0 && range.end().compareTo(span.end()) <= 0;
    }
  }

  private final SpanIndex localSpans = new SpanIndex();

  /** Separate, because the mirror of a former leader may overlap a permit of this node. */
  private final SpanIndex mirroredSpans = new SpanIndex();

  private final CacheLoads cacheLoads;
  private final Store blockingStore;
  private final EventLoop loop;

  private final HybridClock clock;
  private final NodeServices node;

  /** The clock was here between two appends, so every write at or below it has been appended. */
  private volatile long reachedTimestamp;

  private long lastEpoch;

  public DirectReads(NodeServices node, Store store, CacheLoads cacheLoads) {
    this.node = node;
    clock = node.getClock();
    loop = node.getLoop();
    blockingStore = store;
    this.cacheLoads = cacheLoads;
  }

  NodeServices getNode() {
    return node;
  }

  public CacheLoads getCacheLoads() {
    return cacheLoads;
  }

  /** Raises the clock to {@code timestamp}, and lets other threads read up to the clock. */
  void observeTimestamp(long timestamp) {
    clock.observeTimestamp(timestamp);
    reachedTimestamp = clock.getTimestamp();
  }

  /** Thread-safe. */
  boolean hasReached(long timestamp) {
    return timestamp <= reachedTimestamp;
  }

  /**
   * Reads on the calling thread. Returns false, without a callback, unless the read is admitted.
   */
  boolean startRead(
      List<ReadRequest> reads,
      long schemaVersion,
      long timestamp,
      Consumer<Response.@Nullable SnapshotRows> callback) {
    DirectRead read = new DirectRead(this, reads, schemaVersion, timestamp);
    if (!read.admitReads(/* usesMirrors= */ true)) {
      return false;
    }
    loop.runOnCaller(
        () -> {
          read.readStore(null);
          read.reportToMirrors();
          if (read.needsLocalDisk()) {
            readOnPool(read, callback);
          } else {
            loop.runOnCaller(() -> callback.accept(read.validateResults()));
          }
        });
    return true;
  }

  /**
   * Answers a fresh read from a gateway, with the rows that its index scans name. It waits for the
   * disk on a pool, which also fills the row cache. The callback gets null if the read needs the
   * general path. Confined to the node loop.
   */
  public void serveRequest(
      Request.SnapshotRead request, Consumer<Response.@Nullable SnapshotRows> callback) {
    if (!hasReached(request.timestamp())) {
      observeTimestamp(request.timestamp());
    }
    DirectRead read = attemptRead(request.reads(), request.schemaVersion(), request.timestamp());
    if (read.needsLocalDisk()) {
      readOnPool(read, callback);
    } else {
      callback.accept(read.validateResults());
    }
  }

  /** The callback runs on the node loop. */
  private void readOnPool(DirectRead read, Consumer<Response.@Nullable SnapshotRows> callback) {
    loop.onComplete(
        loop.offload(
            WorkClass.READ,
            () -> {
              read.readStore(blockingStore);
              read.prefetchRows(blockingStore);
              return read;
            }),
        (_, failure) -> callback.accept(failure == null ? read.validateResults() : null));
  }

  /**
   * Reads this node's store without waiting, with the rows that the index scans name. Thread-safe.
   */
  DirectRead attemptRead(List<ReadRequest> reads, long schemaVersion, long timestamp) {
    DirectRead read = new DirectRead(this, reads, schemaVersion, timestamp);
    if (read.admitReads(/* usesMirrors= */ false)) {
      read.readStore(null);
      read.prefetchRows(null);
    }
    return read;
  }

  /**
   * Returns the reader of this node's store for the calling thread. The node loop reads no file.
   */
  StoreReader getLocalReader() {
    return loop.isInLoop() ? blockingStore.getMemoryReader() : blockingStore.getNonBlockingReader();
  }

  /** Thread-safe. */
  void countEvent(Event event) {
    node.getControls().metrics().countEvent(event);
  }

  long nextEpoch() {
    return ++lastEpoch;
  }

  void addPermit(DirectReadPermit permit, long epoch, List<Span> spans) {
    selectIndex(permit)
        .addSpans(spans.stream().map(span -> new PermittedSpan(span, permit, epoch)).toList());
  }

  void removePermit(DirectReadPermit permit) {
    selectIndex(permit).removeSpans(permit);
  }

  private SpanIndex selectIndex(DirectReadPermit permit) {
    return permit.getMirror() == null ? localSpans : mirroredSpans;
  }

  /** Returns the span that covers all of {@code range}, or null. */
  @Nullable PermittedSpan findSpan(KeyRange range, boolean usesMirrors) {
    PermittedSpan local = localSpans.findSpan(range);
    return local == null && usesMirrors ? mirroredSpans.findSpan(range) : local;
  }
}
