package dev.muro.planner.workload;

/**
 * How often the statements with one fingerprint ran, with one of them to plan again.
 *
 * @param rowCount the rows that they returned or changed
 * @param isAnalytic whether they are queries whose latest plan is not short
 */
public record StatementCount(
    long fingerprint,
    RecordedStatement statement,
    boolean isAnalytic,
    long executionCount,
    long rowCount) {
  /** Returns this statement with other counts. */
  public StatementCount withCounts(long executions, long rows) {
    return new StatementCount(fingerprint, statement, isAnalytic, executions, rows);
  }
}
