package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.Span;
import dev.muro.common.ThreadClass;
import dev.muro.common.resource.BackgroundBudget;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.mvcc.VersionCodec;
import java.io.File;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a store seals, and when. It seals the closed spans that it is told of, once they are
 * hardly written, and rewrites segments whose entries have changed. See journal/column-segments.md.
 */
public final class SealScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SealScheduler.class);
  private static final long POLL_INTERVAL_MILLIS = 1000;

  /** A key space that gets this much within {@link #QUIET_NANOS} is being loaded or changed. */
  static final long BUSY_BYTES = 128 << 10;

  static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A smaller range stays in RocksDB, where it needs no file of its own. */
  static final long MIN_SEALED_BYTES = 256 << 10;

  /** A segment with few changes is rewritten after this long, which also removes deleted values. */
  static final long MIN_REWRITE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The mean rate of those rewrites, which is that of RocksDB's full compactions. */
  private static final long REWRITE_BYTES_PER_SECOND = 512 << 10;

  /** A compaction also rewrites level 0's overlap, so sealed ranges gather up to this size. */
  private static final long MAX_UNCOMPACTED_BYTES = 256 << 20;

  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final SegmentSealer sealer;
  private final SegmentManifest manifest;
  private final SegmentLimits limits;
  private final Supplier<List<Span>> closedSpans;
  private final BackgroundBudget budget;
  private final LongSupplier monotonicNanos;
  private final PacedWorker worker = new PacedWorker();

  /** Takes the store's locks, and so has ordinary priority. */
  private final ScheduledExecutorService coordinator =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("segment-scheduler").daemon().factory());

  private final ExecutorService builder =
      Executors.newSingleThreadExecutor(ThreadClass.BACKGROUND.createFactory("segment-sealer-"));

  /** The bytes written in the last complete period and since, by the prefix of the key space. */
  private Map<Bytes, Long> previousWrites = Map.of();

  private Map<Bytes, Long> recentWrites = new HashMap<>();
  private long periodStartNanos;
  private boolean hasCompletePeriod;

  /** When each extent was first seen to differ from its file. */
  private final Map<Extent, Long> changedSinceNanos = new LinkedHashMap<>();

  private long nextRewriteNanos;
  private final List<Span> uncompactedRanges = new ArrayList<>();
  private long uncompactedBytes;

  /**
   * Creates a scheduler that is idle until {@link #startPolling}.
   *
   * @param closedSpans returns the spans of user keys that should be sealed, the most urgent first.
   *     Each lies in one key space.
   */
  public SealScheduler(
      SegmentSealer sealer,
      SegmentLimits limits,
      Supplier<List<Span>> closedSpans,
      BackgroundBudget budget,
      LongSupplier monotonicNanos) {
    this.sealer = sealer;
    this.limits = limits;
    this.closedSpans = closedSpans;
    this.budget = budget;
    this.monotonicNanos = monotonicNanos;
    manifest = sealer.getManifest();
    periodStartNanos = monotonicNanos.getAsLong();
    nextRewriteNanos = periodStartNanos;
    var _ = sealer.getWriter().takeWrittenBytes();
  }

  public SealScheduler startPolling() {
    var _ =
        coordinator.scheduleWithFixedDelay(
            () -> {
              try {
                runPass();
              } catch (RuntimeException e) {
                if (!coordinator.isShutdown()) {
                  LOG.warn("Cannot seal a segment", e);
                }
              }
            },
            POLL_INTERVAL_MILLIS,
            POLL_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    return this;
  }

  /** Seals what is due. Blocking, and for one thread. */
  public void runPass() {
    updateWrites();
    if (!hasCompletePeriod) {
      return;
    }
    try {
      for (Span span : closedSpans.get()) {
        for (Span gap : manifest.getSet().listGaps(VersionCodec.getNewestRange(span))) {
          if (isQuiet(gap) && sealer.getHost().estimateDatabaseBytes(gap) >= MIN_SEALED_BYTES) {
            sealRange(gap);
          }
        }
      }
      rewriteChangedExtents();
    } finally {
      compactSealedRanges();
    }
  }

  private void rewriteChangedExtents() {
    Set<Extent> changed =
        manifest.getSet().getExtents().stream()
            .filter(extent -> !extent.isExact())
            .collect(Collectors.toCollection(LinkedHashSet::new));
    changedSinceNanos.keySet().retainAll(changed);
    changed.forEach(extent -> changedSinceNanos.putIfAbsent(extent, monotonicNanos.getAsLong()));
    changedSinceNanos.forEach(
        (extent, sinceNanos) -> {
          long nowNanos = monotonicNanos.getAsLong();
          LiveSegment segment = extent.segment();
          if (segment.getOverlayWriteCount() * SegmentManifest.ROWS_PER_OVERLAY_ENTRY
                  > segment.getFile().getRowCount()
              && isQuiet(extent.range())) {
            sealRange(extent.range());
          } else if (nowNanos - sinceNanos >= MIN_REWRITE_DELAY_NANOS
              && nowNanos - nextRewriteNanos >= 0) {
            // It does not wait for a quiet period, which a deleted value could await for ever.
            long writtenBytes = Math.max(MIN_SEALED_BYTES, rewriteExtent(extent.range()));
            nextRewriteNanos =
                nowNanos + TimeUnit.SECONDS.toNanos(writtenBytes) / REWRITE_BYTES_PER_SECOND;
          }
        });
  }

  private void sealRange(Span range) {
    for (Span rest = range; !rest.isEmpty() && isQuiet(rest); ) {
      SegmentSealer.Result result = trySealPrefix(rest);
      if (result == null) {
        return;
      }
      rest = new Span(result.range().end(), rest.end());
    }
  }

  /** Returns the bytes that it has written, or may have written in vain. */
  private long rewriteExtent(Span range) {
    SegmentSealer.Result result = trySealPrefix(range);
    return result == null ? limits.maxBytes() : result.sizeBytes();
  }

  private SegmentSealer.@Nullable Result trySealPrefix(Span range) {
    if (coordinator.isShutdown() || !hasDiskSpace()) {
      return null;
    }
    SegmentSealer.Result result = sealer.trySealPrefix(range, limits, worker);
    updateWrites();
    if (result != null) {
      uncompactedRanges.add(result.range());
      uncompactedBytes += result.sizeBytes();
      if (uncompactedBytes >= MAX_UNCOMPACTED_BYTES) {
        compactSealedRanges();
      }
    }
    return result;
  }

  private void compactSealedRanges() {
    sealer.getHost().compactRanges(List.copyOf(uncompactedRanges));
    uncompactedRanges.clear();
    uncompactedBytes = 0;
  }

  private boolean hasDiskSpace() {
    File store = manifest.getDirectory().toFile().getAbsoluteFile().getParentFile();
    return DiskSpace.classify(store.getUsableSpace() - limits.maxBytes(), store.getTotalSpace())
        == DiskSpace.AVAILABLE;
  }

  private void updateWrites() {
    sealer.getWriter().takeWrittenBytes().forEach((k, v) -> recentWrites.merge(k, v, Long::sum));
    long nowNanos = monotonicNanos.getAsLong();
    if (nowNanos - periodStartNanos >= QUIET_NANOS) {
      previousWrites = recentWrites;
      recentWrites = new HashMap<>();
      periodStartNanos = nowNanos;
      hasCompletePeriod = true;
    }
  }

  private boolean isQuiet(Span range) {
    Bytes prefix = StoreKeys.getKeySpaceRange(range.start()).start();
    return Math.max(previousWrites.getOrDefault(prefix, 0L), recentWrites.getOrDefault(prefix, 0L))
        < BUSY_BYTES;
  }

  /** Builds files at background priority, within the node's budget. */
  private final class PacedWorker implements SegmentSealer.Worker {
    private long stepStartNanos;

    @Override
    public void runWork(Runnable work) {
      stepStartNanos = System.nanoTime();
      CompletableFuture.runAsync(work, builder).join();
    }

    @Override
    public boolean finishStep() {
      long workNanos = System.nanoTime() - stepStartNanos;
      if (workNanos >= MAX_STEP_NANOS) {
        LockSupport.parkNanos(budget.chargeWork(BackgroundClass.SEGMENTS, workNanos));
        stepStartNanos = System.nanoTime();
      }
      return !coordinator.isShutdown();
    }
  }

  /** Cancels the running seal, and waits for its end. */
  @Override
  public void close() {
    coordinator.close();
    builder.close();
  }
}
