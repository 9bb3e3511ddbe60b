package dev.muro.bench.outage;

import dev.muro.bench.driver.Completion;
import dev.muro.bench.driver.OperationClass;
import dev.muro.bench.report.ConvergenceDetector;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts operations by their intended time, and derives the {@link OutageReport}. Thread-safe. */
public final class OutageTimeline {
  private static final long BUCKET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Home latency must hold in each of this many seconds in a row. */
  private static final int REQUIRED_LOCAL_SECONDS = 3;

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int lostSiteIndex;
  private final long originNanos;

  /** By start time. This and all other times count from {@link #originNanos}. */
  private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();

  private @Nullable Long faultNanos;
  private @Nullable Long failoverNanos;
  private @Nullable Long returnNanos;
  private @Nullable Long failbackNanos;

  public OutageTimeline(int lostSiteIndex, long originNanos) {
    this.lostSiteIndex = lostSiteIndex;
    this.originNanos = originNanos;
  }

  /** The times of the events from the timeline's origin; null if one did not occur. */
  public record Events(
      @Nullable Long faultNanos,
      @Nullable Long failoverNanos,
      @Nullable Long returnNanos,
      @Nullable Long failbackNanos) {}

  public synchronized Events getEvents() {
    return new Events(faultNanos, failoverNanos, returnNanos, failbackNanos);
  }

  /** Adopts the events that another process recorded. */
  public synchronized void setEvents(Events events) {
    faultNanos = events.faultNanos();
    failoverNanos = events.failoverNanos();
    returnNanos = events.returnNanos();
    failbackNanos = events.failbackNanos();
  }

  /** Of each kind of event, the first one after the fault counts. */
  public synchronized void recordFault(long nowNanos) {
    if (faultNanos == null) {
      faultNanos = nowNanos - originNanos;
    }
  }

  synchronized void recordFailover(long nowNanos) {
    if (faultNanos != null && failoverNanos == null) {
      failoverNanos = nowNanos - originNanos;
    }
  }

  synchronized void recordReturn(long nowNanos) {
    if (faultNanos != null && returnNanos == null) {
      returnNanos = nowNanos - originNanos;
    }
  }

  synchronized void recordFailback(long nowNanos) {
    if (returnNanos != null && failbackNanos == null) {
      failbackNanos = nowNanos - originNanos;
    }
  }

  public synchronized void add(Completion completion) {
    long intendedNanos = completion.intendedNanos() - originNanos;
    if (intendedNanos < 0 || completion.operationClass().isSalary()) {
      return;
    }
    Bucket bucket =
        buckets.computeIfAbsent(intendedNanos / BUCKET_NANOS * BUCKET_NANOS, _ -> new Bucket());
    if (completion.siteIndex() != lostSiteIndex) {
      bucket.otherSites.add(completion, intendedNanos);
      return;
    }
    bucket.ownClients.add(completion, intendedNanos);
    if (completion.operationClass() == OperationClass.HOME_READ) {
      bucket.reads.add(completion);
    } else if (completion.operationClass() == OperationClass.HOME_TRANSFER) {
      bucket.transfers.add(completion);
    }
  }

  /** Returns null if there was no fault. */
  public synchronized @Nullable OutageReport summarize(
      String lostSite, String substituteSite, String fault) {
    if (faultNanos == null || buckets.isEmpty()) {
      return null;
    }
    long endNanos = buckets.lastKey() + BUCKET_NANOS;
    long lossEndNanos = returnNanos == null ? endNanos : Math.min(returnNanos, endNanos);
    // An operation that was in flight at the fault belongs to the loss.
    OutageReport.Phase loss =
        summarizePhase(faultNanos - STALL_NANOS, faultNanos, lossEndNanos, failoverNanos);
    return new OutageReport(
        lostSite,
        substituteSite,
        fault,
        loss,
        failbackNanos == null
            ? null
            : summarizePhase(lossEndNanos, lossEndNanos, endNanos, failbackNanos));
  }

  private OutageReport.Phase summarizePhase(
      long firstIntendedNanos, long eventNanos, long endNanos, @Nullable Long reroutedNanos) {
    Stalls otherSites = new Stalls();
    Stalls ownClients = new Stalls();
    for (Bucket bucket : listBuckets(firstIntendedNanos, endNanos)) {
      otherSites.merge(bucket.otherSites);
      ownClients.merge(bucket.ownClients);
    }
    return new OutageReport.Phase(
        (endNanos - eventNanos) / 1e9,
        otherSites.summarize(eventNanos),
        ownClients.summarize(eventNanos),
        reroutedNanos == null ? null : (reroutedNanos - eventNanos) / 1e9,
        findHomeLatencySeconds(eventNanos, endNanos, false),
        findHomeLatencySeconds(eventNanos, endNanos, true));
  }

  /**
   * Returns the end of the last stretch of seconds without home latency. A single slow second among
   * local ones is noise and is skipped.
   */
  private @Nullable Double findHomeLatencySeconds(
      long eventNanos, long endNanos, boolean transfers) {
    double minShare =
        transfers
            ? ConvergenceDetector.MIN_LOCAL_TRANSFER_SHARE
            : ConvergenceDetector.MIN_LOCAL_READ_SHARE;
    long localSinceNanos = eventNanos;
    int localSecondCount = 0;
    boolean previousLocal = false;
    for (long start = eventNanos; start + SECOND_NANOS <= endNanos; start += SECOND_NANOS) {
      LocalCounts counts = new LocalCounts();
      for (Bucket bucket : listBuckets(start, start + SECOND_NANOS)) {
        counts.merge(transfers ? bucket.transfers : bucket.reads);
      }
      boolean local = counts.localCount >= minShare * counts.totalCount;
      if (local) {
        localSecondCount++;
      } else if (!previousLocal || localSecondCount < REQUIRED_LOCAL_SECONDS) {
        localSinceNanos = start + SECOND_NANOS;
        localSecondCount = 0;
      }
      previousLocal = local;
    }
    return localSecondCount < REQUIRED_LOCAL_SECONDS ? null : (localSinceNanos - eventNanos) / 1e9;
  }

  private Collection<Bucket> listBuckets(long startNanos, long endNanos) {
    return buckets.subMap(startNanos, Math.max(startNanos, endNanos)).values();
  }

  private static final class Bucket {
    private final Stalls otherSites = new Stalls();
    private final Stalls ownClients = new Stalls();
    private final LocalCounts reads = new LocalCounts();
    private final LocalCounts transfers = new LocalCounts();
  }

  private static final class LocalCounts {
    private long totalCount;
    private long localCount;

    void add(Completion completion) {
      totalCount++;
      localCount += ConvergenceDetector.isLocal(completion) ? 1 : 0;
    }

    void merge(LocalCounts other) {
      totalCount += other.totalCount;
      localCount += other.localCount;
    }
  }

  private static final class Stalls {
    private long stalledCount;
    private long missCount;
    private long lastStallEndNanos;
    private long maxLatencyNanos;

    void add(Completion completion, long intendedNanos) {
      maxLatencyNanos = Math.max(maxLatencyNanos, completion.latencyNanos());
      if (completion.missed() || completion.getExcessNanos() >= STALL_NANOS) {
        stalledCount++;
        missCount += completion.missed() ? 1 : 0;
        lastStallEndNanos = Math.max(lastStallEndNanos, intendedNanos + completion.latencyNanos());
      }
    }

    void merge(Stalls other) {
      stalledCount += other.stalledCount;
      missCount += other.missCount;
      lastStallEndNanos = Math.max(lastStallEndNanos, other.lastStallEndNanos);
      maxLatencyNanos = Math.max(maxLatencyNanos, other.maxLatencyNanos);
    }

    OutageReport.Interruption summarize(long eventNanos) {
      return new OutageReport.Interruption(
          stalledCount,
          missCount,
          Math.max(0, lastStallEndNanos - eventNanos) / 1e9,
          maxLatencyNanos / 1e9);
    }
  }
}
