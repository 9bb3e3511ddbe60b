package dev.muro.planner.workload;

import dev.muro.cost.Cost;
import org.jspecify.annotations.Nullable;

/**
 * The executions of the statements with one fingerprint. Counts and sums only grow, until the node
 * restarts or evicts the fingerprint.
 *
 * @param fingerprint a hash of {@code normalizedText}
 * @param predicted the cost of one execution of the latest plan
 * @param measuredCount the executions whose wide-area bytes were measured: the distributed ones
 * @param analyticQuery null unless the statement is a query whose latest plan is not short
 */
public record StatementSummary(
    long fingerprint,
    String normalizedText,
    long executionCount,
    long rowCount,
    long elapsedNanos,
    long measuredCount,
    long wideAreaBytes,
    Cost predicted,
    @Nullable RecordedStatement analyticQuery) {

  /** Returns the sums of both, with the mean prediction per execution and no recorded query. */
  public StatementSummary merge(StatementSummary other) {
    long totalCount = executionCount + other.executionCount;
    double share = (double) executionCount / Math.max(1, totalCount);
    return new StatementSummary(
        fingerprint,
        normalizedText,
        totalCount,
        rowCount + other.rowCount,
        elapsedNanos + other.elapsedNanos,
        measuredCount + other.measuredCount,
        wideAreaBytes + other.wideAreaBytes,
        predicted.times(share).then(other.predicted.times(1 - share)),
        null);
  }

  /** Returns this summary without the constants and parameters of any execution. */
  public StatementSummary withoutQuery() {
    return new StatementSummary(
        fingerprint,
        normalizedText,
        executionCount,
        rowCount,
        elapsedNanos,
        measuredCount,
        wideAreaBytes,
        predicted,
        null);
  }
}
