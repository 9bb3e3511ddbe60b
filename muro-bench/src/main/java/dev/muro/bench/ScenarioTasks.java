package dev.muro.bench;

import static java.util.Objects.requireNonNull;

import dev.muro.bench.driver.InterestRunner;
import dev.muro.bench.driver.MonthRemover;
import dev.muro.bench.driver.PayrollRunner;
import dev.muro.bench.driver.TrafficPlan;
import dev.muro.bench.outage.FaultInjector;
import dev.muro.bench.report.ScenarioReport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The work that some scenarios do beside the tellers: a month's end, payrolls or a restart. */
final class ScenarioTasks {
  private final RunSetup setup;
  private final TrafficPlan plan;
  private final LongSupplier updateIds;
  private final @Nullable FaultInjector injector;
  private final long startNanos;
  private final FutureTask<ScenarioReport.Tasks> result = new FutureTask<>(this::runTasks);

  /** {@code startNanos} is the start of the measurement. */
  ScenarioTasks(
      RunSetup setup, LongSupplier updateIds, @Nullable FaultInjector injector, long startNanos) {
    this.setup = setup;
    this.plan = setup.plan();
    this.updateIds = updateIds;
    this.injector = injector;
    this.startNanos = startNanos;
  }

  void start() {
    Thread.ofPlatform().name("bench-scenario").daemon().start(result);
  }

  ScenarioReport.Tasks awaitResult() throws InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(
          "the tasks of the scenario " + plan.scenario() + " failed", e);
    }
  }

  private ScenarioReport.Tasks runTasks() throws InterruptedException {
    return switch (plan.scenario()) {
      case MONTH_END ->
          plan.hasClientsAt(0)
              ? new ScenarioReport.Tasks(removeOldestMonth(), postInterest(), List.of(), null)
              : ScenarioReport.Tasks.NONE;
      case PAYROLL ->
          new ScenarioReport.Tasks(
              null,
              null,
              plan.hasClientsAt(plan.schedule().hotSiteIndex())
                  ? new PayrollRunner(setup.context(), plan, updateIds).sendPayrolls(startNanos)
                  : List.of(),
              null);
      case RESTART -> new ScenarioReport.Tasks(null, null, List.of(), restartNodes());
      default -> ScenarioReport.Tasks.NONE;
    };
  }

  /** The removal begins after a sixth of the measurement. */
  private MonthRemover.Result removeOldestMonth() throws InterruptedException {
    sleepUntil(plan.duration().toNanos() / 6);
    return MonthRemover.removeOldestMonth(setup.context(), startNanos);
  }

  /** The interest run begins after a third of the measurement, or when the removal has ended. */
  private InterestRunner.Result postInterest() throws InterruptedException {
    sleepUntil(plan.duration().toNanos() / 3);
    return InterestRunner.postInterest(setup.context(), updateIds);
  }

  /** The restart begins a twelfth of the measurement into the peak. */
  private ScenarioReport.Restart restartNodes() throws InterruptedException {
    long elapsedNanos = plan.schedule().peakStartNanos() + plan.duration().toNanos() / 12;
    sleepUntil(elapsedNanos);
    String failure = null;
    try {
      requireNonNull(injector)
          .restartNodes(message -> setup.output().println("restart  " + message));
    } catch (IOException e) {
      failure = e.toString();
    }
    return new ScenarioReport.Restart(
        elapsedNanos / 1e9, (System.nanoTime() - startNanos) / 1e9, failure);
  }

  private void sleepUntil(long elapsedNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(startNanos + elapsedNanos - System.nanoTime());
  }
}
