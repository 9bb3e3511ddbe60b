package dev.muro.common.resource;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class BackgroundBudgetTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int TICKS_PER_SECOND = 50;

  private long nowNanos = -7_000 * MILLISECOND;
  private final BackgroundBudget budget = new BackgroundBudget(() -> nowNanos);

  @Test
  void workDoesNotPauseWithoutBacklog() {
    runTicks(5, index -> index % TICKS_PER_SECOND == 0 ? 100 * MILLISECOND : MILLISECOND);

    assertThat(budget.isConstrained()).isFalse();
    assertThat(budget.chargeWork(BackgroundClass.STATISTICS, 500 * MILLISECOND)).isZero();
  }

  @Test
  void eachClassKeepsItsMinimumDuringBacklog() {
    runTicks(3, _ -> 5 * MILLISECOND);
    List<BackgroundClass> classes = List.of(BackgroundClass.values());

    double[] cores = measureCores(classes);

    assertThat(budget.isConstrained()).isTrue();
    for (int index = 0; index < cores.length; index++) {
      double minCores = classes.get(index).getMinCores();
      assertThat(cores[index]).isBetween(0.9 * minCores, minCores + 0.02);
    }
  }

  @Test
  void workersOfOneClassShareItsMinimum() {
    runTicks(3, _ -> 5 * MILLISECOND);

    double[] cores =
        measureCores(List.of(BackgroundClass.CACHE_LOADS, BackgroundClass.CACHE_LOADS));

    assertThat(cores[0] + cores[1]).isBetween(0.19, 0.22);
  }

  @Test
  void classesShareReducedBudget() {
    while (!budget.isConstrained()) {
      runTick(5 * MILLISECOND);
    }

    double[] cores = measureCores(List.of(BackgroundClass.HINTS, BackgroundClass.JOBS));

    assertThat(cores[0] + cores[1]).isBetween(0.49, 0.6);
  }

  @Test
  void sessionBacklogConstrainsBudgetUntilItEnds() {
    for (int index = 0; index < 3 * TICKS_PER_SECOND; index++) {
      budget.recordRequestDelay(5 * MILLISECOND);
      runTick(0);
    }
    assertThat(budget.isConstrained()).isTrue();
    assertThat(budget.chargeWork(BackgroundClass.JOBS, 60_000 * MILLISECOND))
        .isEqualTo(2_000 * MILLISECOND);

    runTicks(6, _ -> 0);

    assertThat(budget.chargeWork(BackgroundClass.JOBS, 10 * MILLISECOND)).isZero();
  }

  private void runTicks(int seconds, IntToLongFunction delayNanos) {
    for (int index = 0; index < seconds * TICKS_PER_SECOND; index++) {
      runTick(delayNanos.applyAsLong(index));
    }
  }

  private void runTick(long delayNanos) {
    nowNanos += 1_000 * MILLISECOND / TICKS_PER_SECOND;
    budget.runTick(delayNanos);
  }

  /** Returns the cores that one worker for each of {@code classes} gets, in steps of 1 ms. */
  private double[] measureCores(List<BackgroundClass> classes) {
    int millisecondCount = 10_000;
    double[] cores = new double[classes.size()];
    long[] remainingNanos = new long[classes.size()];
    for (int step = 0; step < millisecondCount; step++) {
      nowNanos += MILLISECOND;
      for (int index = 0; index < cores.length; index++) {
        remainingNanos[index] -= MILLISECOND;
        if (remainingNanos[index] <= 0) {
          cores[index] += 1.0 / millisecondCount;
          remainingNanos[index] = budget.chargeWork(classes.get(index), MILLISECOND) + MILLISECOND;
        }
      }
    }
    return cores;
  }
}
