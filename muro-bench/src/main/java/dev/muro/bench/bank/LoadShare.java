package dev.muro.bench.bank;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * The regions that one process loads, through the nodes of {@code siteIndex}. The process at the
 * head office also creates the schema and loads the reference tables.
 */
public record LoadShare(int siteIndex, int firstRegion, int endRegion, Barrier barrier) {
  /** Synchronizes the loading processes. */
  @FunctionalInterface
  public interface Barrier {
    /** Waits until all have reached {@code step}, and returns the highest {@code value}. */
    long awaitStep(String step, long value) throws SQLException, InterruptedException;
  }

  /** Returns one share for each of {@code regionCount} sites, for threads of this process. */
  public static List<LoadShare> createPerSite(int regionCount) {
    AtomicLong pendingValue = new AtomicLong();
    AtomicLong highestValue = new AtomicLong();
    CyclicBarrier threads =
        new CyclicBarrier(regionCount, () -> highestValue.set(pendingValue.getAndSet(0)));
    Barrier barrier =
        (_, value) -> {
          pendingValue.accumulateAndGet(value, Math::max);
          try {
            threads.await();
          } catch (BrokenBarrierException e) {
            throw new IllegalStateException("the load of another site failed", e);
          }
          return highestValue.get();
        };
    return IntStream.range(0, regionCount)
        .mapToObj(site -> new LoadShare(site, site, site + 1, barrier))
        .toList();
  }

  /** Returns the share of a process that loads alone. */
  public static LoadShare createWhole(int regionCount) {
    return new LoadShare(0, 0, regionCount, (_, value) -> value);
  }
}
