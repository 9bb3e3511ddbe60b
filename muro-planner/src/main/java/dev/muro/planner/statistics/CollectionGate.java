package dev.muro.planner.statistics;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the heap of concurrent collections, at the coordinator and so at each leader. They are
 * admitted in order. Thread-safe.
 */
final class CollectionGate {
  /** Leaves room beside a background collection of any table, which can take minutes. */
  private static final int MAX_WEIGHT = 2 * TableSketch.MAX_PRECISE_COLUMN_COUNT;

  /** Stands for the sample and the rows of one read. */
  private static final int MIN_WEIGHT = 20;

  private record Waiter(int weight, CompletableFuture<Boolean> admission) {}

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private int admittedWeight;

  /** Completes once a collection of a table with {@code columnCount} columns may start. */
  synchronized CompletableFuture<Boolean> requestAdmission(int columnCount) {
    Waiter waiter = new Waiter(computeWeight(columnCount), new CompletableFuture<>());
    waiters.add(waiter);
    admitWaiters();
    return waiter.admission();
  }

  /** Ends an admitted collection of a table with {@code columnCount} columns. */
  synchronized void releaseAdmission(int columnCount) {
    admittedWeight -= computeWeight(columnCount);
    admitWaiters();
  }

  private void admitWaiters() {
    while (!waiters.isEmpty() && admittedWeight + waiters.element().weight() <= MAX_WEIGHT) {
      Waiter waiter = waiters.remove();
      admittedWeight += waiter.weight();
      waiter.admission().complete(true);
    }
  }

  private static int computeWeight(int columnCount) {
    return Math.clamp(columnCount, MIN_WEIGHT, TableSketch.MAX_PRECISE_COLUMN_COUNT);
  }
}
