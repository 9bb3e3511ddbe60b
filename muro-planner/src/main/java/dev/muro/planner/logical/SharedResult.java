package dev.muro.planner.logical;

import static java.util.Objects.requireNonNull;

import dev.muro.sql.plan.LogicalPlan;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link LogicalPlan.Shared} node, and what the planner learns about them. */
public final class SharedResult {
  private static final double DEFAULT_RETURNED_ROW_COUNT = 10;

  private final @Nullable Projection definition;
  private final int parameterIndex;
  private final BitSet readColumns = new BitSet();
  private double expectedRowCount;

  SharedResult(@Nullable Projection definition, int parameterIndex) {
    this.definition = definition;
    this.parameterIndex = parameterIndex;
  }

  /**
   * Returns the result of a data-modifying WITH item, which has all its columns before the plan
   * runs.
   */
  static SharedResult ofReturnedRows(LogicalPlan.ReturnedRows rows) {
    SharedResult result = new SharedResult(null, rows.parameterIndex());
    result.readColumns.set(0, rows.outputTypes().size());
    result.expectedRowCount = DEFAULT_RETURNED_ROW_COUNT;
    return result;
  }

  public int getParameterIndex() {
    return parameterIndex;
  }

  public double getExpectedRowCount() {
    return expectedRowCount;
  }

  public void setExpectedRowCount(double expectedRowCount) {
    this.expectedRowCount = expectedRowCount;
  }

  /** Records that a scan reads the output at {@code columnIndex}. */
  public void addReadColumn(int columnIndex) {
    readColumns.set(columnIndex);
  }

  /** Returns the definition with only the outputs that a scan reads. */
  public Projection getStoredProjection() {
    Projection query = requireNonNull(definition, "definition");
    return new Projection(
        query.relation(), readColumns.stream().mapToObj(query.outputs()::get).toList());
  }

  /** Returns the index in {@link #getStoredProjection} of the output at {@code columnIndex}. */
  public int getStoredIndex(int columnIndex) {
    return readColumns.get(0, columnIndex).cardinality();
  }
}
