package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.DiskSpace;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.ThreadClass;
import dev.muro.common.resource.BackgroundBudget;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.mvcc.VersionCodec;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Comparator;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a store seals, and when. It seals the closed spans that it is told of, once they are
 * hardly written or a load in key order has passed them, and rewrites segments whose entries have
 * changed. See journal/column-segments.md.
 */
public final class SealScheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SealScheduler.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long POLL_INTERVAL_MILLIS = 1000;

  /**
   * A key space that gets this much within one or two {@link #QUIET_NANOS} is being loaded or
   * changed.
   */
  static final long BUSY_BYTES = 128 << 10;

  static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A smaller range stays in RocksDB, where it needs no file of its own. */
  static final long MIN_SEALED_BYTES = 256 << 10;

  /** RocksDB estimates up to this size for a range without entries, by the blocks around it. */
  private static final long MAX_EMPTY_BYTES = 16 << 10;

  /** During a load, a range waits for this size in RocksDB, which is about half a segment. */
  static final long MIN_LOADED_BYTES = 12 << 20;

  /** A segment with few changes is rewritten after this long, which also removes deleted values. */
  static final long MIN_REWRITE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The mean rate of those rewrites, which is that of RocksDB's full compactions. */
  private static final long REWRITE_BYTES_PER_SECOND = 512 << 10;

  /** A compaction also rewrites level 0's overlap, so sealed ranges gather up to this size. */
  private static final long MAX_UNCOMPACTED_BYTES = 1 << 30;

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

  /** The writes of the last complete period and since, by the prefix of the key space. */
  private Map<Bytes, WriteActivity> previousWrites = Map.of();

  private Map<Bytes, WriteActivity> recentWrites = new HashMap<>();
  private long periodStartNanos;
  private boolean hasCompletePeriod;

  /** When each extent was first seen to differ from its file. */
  private final Map<Extent, Long> changedSinceNanos = new LinkedHashMap<>();

  private long nextRewriteNanos;
  private final List<Span> uncompactedRanges = new ArrayList<>();

  /** The store keys of the closed spans, as of the start of the pass. */
  private List<Span> closedRanges = List.of();

  /** True from the start of a load until its rows are sealed. */
  private boolean followsLoad;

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
    var _ = sealer.getWriter().takeActivities();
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
    boolean isLoading = sealer.getHost().isLoading();
    closedRanges = closedSpans.get().stream().map(VersionCodec::getNewestRange).toList();
    // The store notices a load only after several seconds.
    sealer.setLoadedRanges(
        isLoading ? closedRanges : closedRanges.stream().filter(r -> !isQuiet(r)).toList());
    followsLoad |= isLoading || manifest.getSet().getRunHeapBytes() > 0;
    sealRunChains();
    if (!hasCompletePeriod) {
      return;
    }
    for (Span range : isLoading ? closedRanges : listRangesToSeal()) {
      for (Span gap : manifest.getSet().listGaps(range)) {
        sealGap(gap);
      }
    }
    rewriteChangedExtents();
    if (!isLoading) {
      followsLoad = false;
      compactSealedRanges();
    }
  }

  /** Adds the runs of spans that are no longer closed, which must leave the heap too. */
  private List<Span> listRangesToSeal() {
    List<Span> keySpaces =
        manifest.getSet().getExtents().stream()
            .filter(Extent::isRun)
            .map(extent -> StoreKeys.getKeySpaceRange(extent.range().start()))
            .distinct()
            .toList();
    List<Span> ranges = new ArrayList<>(closedRanges);
    for (Span keySpace : keySpaces) {
      SpanSets.subtract(List.of(keySpace), SpanSets.normalize(closedRanges)).stream()
          .filter(range -> manifest.getSet().listExtents(range).stream().anyMatch(Extent::isRun))
          .forEach(ranges::add);
    }
    return ranges;
  }

  /**
   * Seals the chains that fill a file, and the largest others while the runs take over three
   * quarters of their memory. Waiting that long makes the files as large as possible.
   */
  private void sealRunChains() {
    SegmentSet set = manifest.getSet();
    if (set.getRunHeapBytes() == 0) {
      return;
    }
    List<RunChain> chains = new ArrayList<>();
    for (Span range : closedRanges) {
      for (Span gap : set.listGaps(range)) {
        chains.addAll(RunChain.findChains(gap, set.listExtents(gap)));
      }
    }
    chains.sort(Comparator.comparingLong(RunChain::heapBytes).reversed());
    long targetBytes = sealer.getWriter().getMaxInlineBytes() / 4 * 3;
    for (RunChain chain : chains) {
      sealRange(
          chain.range(),
          rest -> manifest.getSet().getRunHeapBytes() > targetBytes || fillsFile(rest));
    }
  }

  private boolean fillsFile(Span range) {
    List<Extent> runs = manifest.getSet().listExtents(range);
    return runs.stream().mapToLong(Extent::sizeBytes).sum() >= limits.maxBytes()
        || runs.stream().mapToLong(run -> run.segment().getFile().getRowCount()).sum()
            >= limits.maxRowCount();
  }

  /**
   * Rows that are sealed behind a load are still in level 0, whose compaction then drops them. A
   * load's documents are in the last level already, and wait for its end.
   */
  private void sealGap(Span gap) {
    if (manifest.getEmptyKeySpaces().containsKey(gap.start())) {
      return;
    }
    WriteActivity writes = getRecentWrites(gap);
    if (writes.getSizeBytes() < BUSY_BYTES) {
      long sizeBytes = sealer.getHost().estimateDatabaseBytes(gap);
      if (sizeBytes >= MIN_SEALED_BYTES || manifest.overlapsExtent(gap)) {
        sealRange(gap, this::isQuiet);
      } else if (sizeBytes < MAX_EMPTY_BYTES
          && writes.getSizeBytes() == 0
          && !manifest.overlapsExtent(StoreKeys.getKeySpaceRange(gap.start()))) {
        sealer.markIfEmpty(gap.start());
      }
    } else if (!writes.isWide()) {
      Predicate<Span> isDue =
          rest -> sealer.getHost().estimateDatabaseBytes(rest) >= MIN_LOADED_BYTES;
      sealRange(new Span(gap.start(), writes.findFirstWrite(gap)), isDue);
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
            sealRange(extent.range(), this::isQuiet);
          } else if (nowNanos - sinceNanos >= MIN_REWRITE_DELAY_NANOS
              && nowNanos - nextRewriteNanos >= 0) {
            // It does not wait for a quiet period, which a deleted value could await for ever.
            long writtenBytes = Math.max(MIN_SEALED_BYTES, rewriteExtent(extent.range()));
            nextRewriteNanos =
                nowNanos + TimeUnit.SECONDS.toNanos(writtenBytes) / REWRITE_BYTES_PER_SECOND;
          }
        });
  }

  private void sealRange(Span range, Predicate<Span> isDue) {
    for (Span rest = range; !rest.isEmpty() && isDue.test(rest); ) {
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
      if (SpanSets.normalize(uncompactedRanges).stream()
              .mapToLong(sealer.getHost()::estimateDatabaseBytes)
              .sum()
          >= MAX_UNCOMPACTED_BYTES) {
        compactSealedRanges();
      }
    }
    return result;
  }

  private void compactSealedRanges() {
    sealer.getHost().compactRanges(List.copyOf(uncompactedRanges));
    uncompactedRanges.clear();
  }

  private boolean hasDiskSpace() {
    File store = manifest.getDirectory().toFile().getAbsoluteFile().getParentFile();
    return DiskSpace.classify(store.getUsableSpace() - limits.maxBytes(), store.getTotalSpace())
        == DiskSpace.AVAILABLE;
  }

  private void updateWrites() {
    sealer
        .getWriter()
        .takeActivities()
        .forEach(
            (prefix, writes) -> recentWrites.merge(prefix, writes, WriteActivity::addActivity));
    long nowNanos = monotonicNanos.getAsLong();
    if (nowNanos - periodStartNanos >= QUIET_NANOS) {
      previousWrites = recentWrites;
      recentWrites = new HashMap<>();
      periodStartNanos = nowNanos;
      hasCompletePeriod = true;
    }
  }

  private boolean isQuiet(Span range) {
    return getRecentWrites(range).getSizeBytes() < BUSY_BYTES;
  }

  /** Returns the writes to the whole key space of {@code range}. */
  private WriteActivity getRecentWrites(Span range) {
    Bytes prefix = StoreKeys.getKeySpaceRange(range.start()).start();
    WriteActivity none = new WriteActivity();
    return new WriteActivity()
        .addActivity(previousWrites.getOrDefault(prefix, none))
        .addActivity(recentWrites.getOrDefault(prefix, none));
  }

  /**
   * Builds files within the node's budget. For a load it keeps ordinary priority, since unsealed
   * rows can overload a node, which then leaves no time for background threads.
   */
  private final class PacedWorker implements SegmentSealer.Worker {
    private long stepStartNanos = System.nanoTime();
    private long chargedCpuNanos;

    @Override
    public void runWork(Runnable work) {
      Runnable measuredWork =
          () -> {
            chargedCpuNanos = THREADS.getCurrentThreadCpuTime();
            work.run();
          };
      CompletableFuture.runAsync(measuredWork, followsLoad ? Runnable::run : builder).join();
    }

    @Override
    public boolean finishStep() {
      if (System.nanoTime() - stepStartNanos >= MAX_STEP_NANOS) {
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        LockSupport.parkNanos(
            budget.chargeWork(
                followsLoad ? BackgroundClass.LOADED_SEGMENTS : BackgroundClass.SEGMENTS,
                cpuNanos - chargedCpuNanos));
        chargedCpuNanos = cpuNanos;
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
