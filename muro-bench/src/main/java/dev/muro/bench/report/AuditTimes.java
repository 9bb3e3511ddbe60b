package dev.muro.bench.report;

import dev.muro.bench.bank.Audit;
import dev.muro.bench.driver.AuditRunner.Execution;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The executions of one audit that ended during the measurement. One that outlasted the tellers
 * counts only in {@code maxSeconds} or {@code failureCount}.
 *
 * @param medianSeconds 0 without an answer
 * @param firstSeconds the first answer of the run, also in the warm-up; null if there was none
 * @param idleSeconds the fastest execution without other traffic; null if there was none
 * @param wideAreaBytes a median; null unless nothing else ran meanwhile
 */
public record AuditTimes(
    String name,
    long answerCount,
    long failureCount,
    double medianSeconds,
    double maxSeconds,
    @Nullable Double firstSeconds,
    @Nullable Double idleSeconds,
    @Nullable Long wideAreaBytes,
    long shippingBytes) {
  /** Returns an entry for each of {@code audits}, by name, even if it never had its turn. */
  public static List<AuditTimes> summarize(
      List<Audit> audits, List<Execution> executions, long startNanos, long endNanos) {

    return audits.stream()
        .sorted(Comparator.comparing(Audit::name))
        .map(
            audit ->
                summarizeAudit(
                    audit, selectExecutions(executions, audit.name()), startNanos, endNanos))
        .toList();
  }

  /** Returns these times with the idle time from {@code idleExecutions} of any audits. */
  public AuditTimes withIdleTime(List<Execution> idleExecutions) {
    List<Double> seconds = listAnswerSeconds(selectExecutions(idleExecutions, name));
    return new AuditTimes(
        name,
        answerCount,
        failureCount,
        medianSeconds,
        maxSeconds,
        firstSeconds,
        seconds.isEmpty() ? null : seconds.getFirst(),
        wideAreaBytes,
        shippingBytes);
  }

  private static AuditTimes summarizeAudit(
      Audit audit, List<Execution> allExecutions, long startNanos, long endNanos) {
    List<Execution> executions =
        allExecutions.stream()
            .filter(execution -> execution.getEndNanos() - startNanos >= 0)
            .toList();
    List<Double> allSeconds = listAnswerSeconds(executions);
    List<Double> seconds =
        listAnswerSeconds(
            executions.stream()
                .filter(execution -> execution.getEndNanos() - endNanos <= 0)
                .toList());
    List<Long> bytes =
        executions.stream()
            .map(Execution::wideAreaBytes)
            .filter(Objects::nonNull)
            .sorted()
            .toList();
    return new AuditTimes(
        audit.name(),
        seconds.size(),
        executions.size() - allSeconds.size(),
        seconds.isEmpty() ? 0 : seconds.get(seconds.size() / 2),
        allSeconds.isEmpty() ? 0 : allSeconds.getLast(),
        allExecutions.stream()
            .filter(Execution::answered)
            .min(Comparator.comparingLong(Execution::getEndNanos))
            .map(execution -> execution.durationNanos() / 1e9)
            .orElse(null),
        null,
        bytes.isEmpty() ? null : bytes.get(bytes.size() / 2),
        audit.shippingBytes());
  }

  private static List<Execution> selectExecutions(List<Execution> executions, String auditName) {
    return executions.stream()
        .filter(execution -> execution.audit().name().equals(auditName))
        .toList();
  }

  /** Returns the durations of the answered executions, in ascending order. */
  private static List<Double> listAnswerSeconds(List<Execution> executions) {
    return executions.stream()
        .filter(Execution::answered)
        .map(execution -> execution.durationNanos() / 1e9)
        .sorted()
        .toList();
  }
}
