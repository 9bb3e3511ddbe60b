package dev.muro.bench.driver;

import dev.muro.bench.bank.Audit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The head office's work beside the tellers: trial balances and audits. */
public final class HeadOffice implements AutoCloseable {
  private static final Duration TRIAL_BALANCE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MIN_ALTERNATION_DELAY = Duration.ofSeconds(1);

  private final AuditRunner trialBalances;
  private final List<AuditRunner> auditRunners = new ArrayList<>();

  /**
   * Creates the runners without starting them.
   *
   * @param concurrency how many audits run at a time
   * @param alternate whether each audit is followed by as much time without one
   */
  public HeadOffice(RunContext context, List<Audit> audits, int concurrency, boolean alternate) {
    trialBalances =
        new AuditRunner(
            context,
            List.of(Audit.createTrialBalance(context.bank())),
            TRIAL_BALANCE_INTERVAL::minus,
            0);
    for (int index = 0; index < concurrency; index++) {
      List<Audit> rotation = new ArrayList<>(audits);
      Collections.rotate(rotation, index);
      auditRunners.add(
          new AuditRunner(
              context,
              rotation,
              duration ->
                  alternate
                      ? Collections.max(List.of(duration, MIN_ALTERNATION_DELAY))
                      : Duration.ZERO,
              index + 1));
    }
  }

  public void start() {
    trialBalances.start();
    auditRunners.forEach(AuditRunner::start);
  }

  /** Returns whether an audit other than a trial balance has run since {@code nanos}. */
  public boolean hasAuditedSince(long nanos) {
    return auditRunners.getFirst().hasRunSince(nanos);
  }

  /** Starts no further audit. */
  public void requestStop() {
    trialBalances.requestStop();
    auditRunners.forEach(AuditRunner::requestStop);
  }

  /** After {@link #requestStop}, waits for the running audits and returns all executions. */
  public List<AuditRunner.Execution> awaitExecutions() throws InterruptedException {
    List<AuditRunner.Execution> executions = new ArrayList<>(trialBalances.awaitExecutions());
    for (AuditRunner runner : auditRunners) {
      executions.addAll(runner.awaitExecutions());
    }
    return executions;
  }

  @Override
  public void close() {
    requestStop();
  }
}
