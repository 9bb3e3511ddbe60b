package dev.muro.txn.server;

import dev.muro.common.Bytes;
import dev.muro.common.EventLoop;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.storage.Store;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.clock.HybridClock;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's permits by key, and the reads that run under them. */
final class DirectReads {
  /** Keys up to {@code end} that {@code permit} covered in {@code epoch}. */
  record PermittedSpan(Bytes end, DirectReadPermit permit, long epoch) {
    /** Returns the present terms, or null if the epoch is over. */
    DirectReadPermit.@Nullable Terms findTerms() {
      DirectReadPermit.Terms terms = permit.getTerms();
      return terms != null && terms.epoch() == epoch ? terms : null;
    }
  }

  private final ConcurrentSkipListMap<Bytes, PermittedSpan> spansByStart =
      new ConcurrentSkipListMap<>();

  /** Separate, because the mirror of a former leader may overlap a permit of this node. */
  private final ConcurrentSkipListMap<Bytes, PermittedSpan> mirroredSpansByStart =
      new ConcurrentSkipListMap<>();

  private final Store blockingStore;
  private final EventLoop loop;

  private final HybridClock clock;

  /** The clock was here between two appends, so every write at or below it has been appended. */
  private volatile long reachedTimestamp;

  private long lastEpoch;

  DirectReads(Store store, EventLoop loop, HybridClock clock) {
    this.clock = clock;
    this.blockingStore = store;

    this.loop = loop;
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
          loop.runOnCaller(() -> callback.accept(read.validateResults()));
        });
    return true;
  }

  /**
   * Answers a fresh read from a gateway, on the node loop, with the rows that its index scans name.
   * Returns null if it needs the general path.
   */
  Response.@Nullable SnapshotRows readOnLoop(
      List<ReadRequest> reads, long schemaVersion, long timestamp) {
    return attemptRead(reads, schemaVersion, timestamp).validateResults();
  }

  /** Like {@link #readOnLoop}, but waits for the disk on a pool, which also fills the row cache. */
  void serveRequest(
      Request.SnapshotRead request, Consumer<Response.@Nullable SnapshotRows> callback) {
    DirectRead read = attemptRead(request.reads(), request.schemaVersion(), request.timestamp());
    if (!read.needsDisk()) {
      callback.accept(read.validateResults());
      return;
    }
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

  private DirectRead attemptRead(List<ReadRequest> reads, long schemaVersion, long timestamp) {
    if (!hasReached(timestamp)) {
      observeTimestamp(timestamp);
    }
    DirectRead read = new DirectRead(this, reads, schemaVersion, timestamp);
    if (read.admitReads(/* usesMirrors= */ false)) {
      read.readStore(null);
      read.prefetchRows(null);
    }
    return read;
  }

  long nextEpoch() {
    return ++lastEpoch;
  }

  void addPermit(DirectReadPermit permit, long epoch, List<Span> spans) {
    spans.forEach(
        span ->
            selectSpans(permit).put(span.start(), new PermittedSpan(span.end(), permit, epoch)));
  }

  void removePermit(DirectReadPermit permit, long epoch, List<Span> spans) {
    spans.forEach(
        span ->
            selectSpans(permit).remove(span.start(), new PermittedSpan(span.end(), permit, epoch)));
  }

  private Map<Bytes, PermittedSpan> selectSpans(DirectReadPermit permit) {
    return permit.getMirror() == null ? spansByStart : mirroredSpansByStart;
  }

  /** Returns the span that covers all of {@code range}, or null. */
  @Nullable PermittedSpan findSpan(KeyRange range, boolean usesMirrors) {
    PermittedSpan local = findSpan(spansByStart, range);
    return local == null && usesMirrors ? findSpan(mirroredSpansByStart, range) : local;
  }

  private static @Nullable PermittedSpan findSpan(
      NavigableMap<Bytes, PermittedSpan> spans, KeyRange range) {
    Map.Entry<Bytes, PermittedSpan> entry = spans.floorEntry(range.start());
    if (entry == null) {
      return null;
    }
    Bytes end = entry.getValue().end();
    boolean isCovered =
        range.end() == null ? range.start().compareTo(end) < 0 : range.end().compareTo(end) <= 0;
    return isCovered ? entry.getValue() : null;
  }
}
